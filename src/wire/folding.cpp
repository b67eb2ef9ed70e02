// A register's worth of message, multiplied by x^distance modulo the polynomial, can be added to the bytes that far
// on without changing the remainder. So the message is folded onto its end, and only that is divided.
#include "wire/folding.hpp"

#ifdef __x86_64__
#include <immintrin.h>

#include "base/byte_order.hpp"

#define SENNIT_WIDE [[gnu::target("avx512f,avx512vl,vpclmulqdq,pclmul,sse4.2")]]

namespace sennit::wire::folding {
namespace {

constexpr std::size_t kLeastFoldedBytes = 192;

/// x^power modulo the polynomial, with its bits reflected as the CRC's are.
consteval long long x_to_the(int power) {
  std::uint32_t remainder = 0x80000000;
  for (int i = 0; i < power; ++i) remainder = (remainder >> 1) ^ ((remainder & 1) != 0 ? 0x82f63b78 : 0);
  return remainder;
}

/// Moves each 16-byte lane of `sum` on by `Bytes`, and adds it to what lies there.
template <int Bytes>
SENNIT_WIDE __m512i fold(__m512i sum, __m512i there) {
  constexpr long long kLow = x_to_the(Bytes * 8 + 31), kHigh = x_to_the(Bytes * 8 - 33);
  const __m512i factors = _mm512_set_epi64(kHigh, kLow, kHigh, kLow, kHigh, kLow, kHigh, kLow);
  return _mm512_ternarylogic_epi64(_mm512_clmulepi64_epi128(sum, factors, 0x00),
                                   _mm512_clmulepi64_epi128(sum, factors, 0x11), there, 0x96);
}

/// Walks the source, reading each byte once.
template <bool Copy>
struct Source {
  const std::byte* from;
  std::byte* to;
  std::size_t left;

  SENNIT_WIDE __m512i block() {
    __m512i value = _mm512_loadu_si512(from);
    if constexpr (Copy) {
      asm("" : "+v"(value));  // The compiler must not read the source a second time.
      _mm512_storeu_si512(to, value);
    }
    advance(sizeof value);
    return value;
  }
  template <class Word>
  Word word() {
    Word value = load<Word>(from);
    if constexpr (Copy) {
      asm("" : "+r"(value));
      store(to, value);
    }
    advance(sizeof value);
    return value;
  }
  void advance(std::size_t size) {
    from += size;
    if constexpr (Copy) to += size;
    left -= size;
  }
};

template <bool Copy>
SENNIT_WIDE std::uint32_t sum_blocks(std::uint32_t state, Source<Copy>& source) {
  __m512i sum = _mm512_xor_si512(source.block(), _mm512_maskz_set1_epi32(1, static_cast<int>(state)));
  if (source.left >= 3 * 64) {
    __m512i second = source.block(), third = source.block(), fourth = source.block();
    while (source.left >= 4 * 64) {
      sum = fold<256>(sum, source.block());
      second = fold<256>(second, source.block());
      third = fold<256>(third, source.block());
      fourth = fold<256>(fourth, source.block());
    }
    sum = fold<192>(sum, fold<128>(second, fold<64>(third, fourth)));
  }
  while (source.left >= 64) sum = fold<64>(sum, source.block());
  sum = fold<32>(sum, _mm512_maskz_alignr_epi64(0xff, sum, sum, 4));
  sum = fold<16>(sum, _mm512_maskz_alignr_epi64(0xff, sum, sum, 2));
  return _mm_crc32_u64(_mm_crc32_u64(0, sum[0]), sum[1]);
}

/// The odd bytes go first: a full packet ends on a cache line, and so then do all its blocks.
template <bool Copy>
[[gnu::flatten]] SENNIT_WIDE std::uint32_t sum_all(std::uint32_t state, const std::byte* from, std::size_t size,
                                                   std::byte* to) {
  Source<Copy> source{from, to, size};
  const std::size_t folded = source.left >= kLeastFoldedBytes ? source.left / 64 * 64 : 0;
  if ((source.left & 1) != 0) state = _mm_crc32_u8(state, source.template word<std::uint8_t>());
  if ((source.left & 2) != 0) state = _mm_crc32_u16(state, source.template word<std::uint16_t>());
  if ((source.left & 4) != 0) state = _mm_crc32_u32(state, source.template word<std::uint32_t>());
  while (source.left != folded) state = _mm_crc32_u64(state, source.template word<std::uint64_t>());
  return folded != 0 ? sum_blocks(state, source) : state;
}

}  // namespace

bool supported() { return __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("vpclmulqdq"); }

std::uint32_t sum(std::uint32_t state, const std::byte* from, std::size_t size) {
  return sum_all<false>(state, from, size, nullptr);
}

std::uint32_t sum_and_copy(std::uint32_t state, const std::byte* from, std::size_t size, std::byte* to) {
  return sum_all<true>(state, from, size, to);
}

}  // namespace sennit::wire::folding
#endif
