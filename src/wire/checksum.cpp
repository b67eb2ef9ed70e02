#include "wire/checksum.hpp"

#include <isa-l/crc.h>

#include <cstring>

#include "wire/folding.hpp"

namespace sennit::wire {

Checksum& Checksum::add(ConstBytes bytes) {
#ifdef __x86_64__
  if (folding::supported()) {
    state_ = folding::sum(state_, bytes.data(), bytes.size());
    return *this;
  }
#endif
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  state_ = crc32_iscsi(data, static_cast<int>(bytes.size()), state_);
  return *this;
}

Checksum& Checksum::add_copy(ConstBytes bytes, std::byte* to) {
#ifdef __x86_64__
  if (folding::supported()) {
    state_ = folding::sum_and_copy(state_, bytes.data(), bytes.size(), to);
    return *this;
  }
#endif
  std::memcpy(to, bytes.data(), bytes.size());
  return add({to, bytes.size()});
}

}  // namespace sennit::wire
