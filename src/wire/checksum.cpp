#include "wire/checksum.hpp"

#include <isa-l/crc.h>

namespace sennit::wire {

Checksum& Checksum::add(ConstBytes bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  state_ = crc32_iscsi(data, static_cast<int>(bytes.size()), state_);
#ifdef __x86_64__
  // ISA-L leaves the wide registers dirty, which makes the next plain instruction cost six times the sum itself
  // (journal/checksum.md).
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return *this;
}

}  // namespace sennit::wire
