#include "wire/crc32c/crc32c.hpp"

#include <isa-l/crc.h>

#include <array>
#include <cstring>

#include "base/prefetch.hpp"

namespace sennit::wire {
namespace {

std::uint32_t isal_sum(std::uint32_t state, const std::byte* from, std::size_t size) {
  return crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(from)), static_cast<int>(size), state);
}

std::uint32_t isal_sum_and_copy(std::uint32_t state, const std::byte* from, std::size_t size, std::byte* to) {
  for (std::size_t at = 0; at < size; at += kCacheLine) prefetch_next_page(from + at);
  std::memcpy(to, from, size);
  return isal_sum(state, to, size);
}

}  // namespace

std::span<const Crc32c> Crc32c::available() {
#ifdef __x86_64__
  static const std::array all{with_avx512(), with_avx2(), Crc32c{isal_sum, isal_sum_and_copy}};
  __builtin_cpu_init();
  const bool avx2 = __builtin_cpu_supports("vpclmulqdq") && __builtin_cpu_supports("avx2");
  return std::span(all).subspan(!avx2 ? 2 : __builtin_cpu_supports("avx512vl") ? 0 : 1);
#else
  static constexpr std::array all{Crc32c{isal_sum, isal_sum_and_copy}};
  return all;
#endif
}

}  // namespace sennit::wire
