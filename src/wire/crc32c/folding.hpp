// CRC-32C by folding (Gopal et al., "Fast CRC Computation for Generic Polynomials Using PCLMULQDQ"), for any width of
// register. A register's worth of message, multiplied by x^distance modulo the polynomial, can be added to the bytes
// that far on without changing the remainder. So the message is folded onto its end, and only that is divided.
//
// The file that includes this defines SENNIT_CRC_TARGET, the attribute that enables its instructions, and supplies
// `Lanes`: the operations on a register of several 16-byte lanes.
#pragma once

#include <immintrin.h>

#include "base/byte_order.hpp"
#include "wire/crc32c/crc32c.hpp"

#ifndef SENNIT_CRC_TARGET
#define SENNIT_CRC_TARGET [[gnu::target("avx2,vpclmulqdq,pclmul,sse4.2")]]
#endif

namespace sennit::wire {

template <class Lanes>
class Folding {
 public:
  static Crc32c functions() {
    return {[](std::uint32_t state, const std::byte* from, std::size_t size) {
              return sum<false>(state, from, size, nullptr);
            },
            sum<true>};
  }

 private:
  using Vector = decltype(Lanes::load(nullptr));
  static constexpr int kWidth = sizeof(Vector);
  static constexpr std::size_t kLeastFoldedBytes = 192;

  /// x^power modulo the polynomial, with its bits reflected as the CRC's are.
  static consteval long long x_to_the(int power) {
    std::uint32_t remainder = 0x80000000;
    for (int i = 0; i < power; ++i) remainder = (remainder >> 1) ^ ((remainder & 1) != 0 ? 0x82f63b78 : 0);
    return remainder;
  }

  /// Moves each lane of `sum` on by `Bytes`, and adds it to what lies there.
  template <int Bytes>
  SENNIT_CRC_TARGET static Vector fold(Vector sum, Vector there) {
    return Lanes::multiply(sum, x_to_the(Bytes * 8 + 31), x_to_the(Bytes * 8 - 33)) ^ there;
  }

  /// Walks the source, reading each byte once.
  template <bool Copy>
  struct Source {
    const std::byte* from;
    std::byte* to;
    std::size_t left;

    SENNIT_CRC_TARGET Vector block() {
      Vector value = Lanes::load(from);
      if constexpr (Copy) {
        asm("" : "+v"(value));  // The compiler must not read the source a second time.
        Lanes::store(to, value);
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
  SENNIT_CRC_TARGET static std::uint32_t sum_blocks(std::uint32_t state, Source<Copy>& source) {
    Vector sum = source.block() ^ Vector { state };
    if (source.left >= 3 * kWidth) {
      Vector second = source.block(), third = source.block(), fourth = source.block();
      while (source.left >= 4 * kWidth) {
        sum = fold<4 * kWidth>(sum, source.block());
        second = fold<4 * kWidth>(second, source.block());
        third = fold<4 * kWidth>(third, source.block());
        fourth = fold<4 * kWidth>(fourth, source.block());
      }
      sum = fold<3 * kWidth>(sum, fold<2 * kWidth>(second, fold<kWidth>(third, fourth)));
    }
    while (source.left >= kWidth) sum = fold<kWidth>(sum, source.block());
    if constexpr (kWidth == 64) sum = fold<32>(sum, Lanes::template shift_down<32>(sum));
    sum = fold<16>(sum, Lanes::template shift_down<16>(sum));
    return _mm_crc32_u64(_mm_crc32_u64(0, sum[0]), sum[1]);
  }

  /// The odd bytes go first: a full packet ends on a cache line, and so then do all its blocks.
  template <bool Copy>
  [[gnu::flatten]] SENNIT_CRC_TARGET static std::uint32_t sum(std::uint32_t state, const std::byte* from,
                                                              std::size_t size, std::byte* to) {
    Source<Copy> source{from, to, size};
    const std::size_t folded = source.left >= kLeastFoldedBytes ? source.left / kWidth * kWidth : 0;
    if ((source.left & 1) != 0) state = _mm_crc32_u8(state, source.template word<std::uint8_t>());
    if ((source.left & 2) != 0) state = _mm_crc32_u16(state, source.template word<std::uint16_t>());
    if ((source.left & 4) != 0) state = _mm_crc32_u32(state, source.template word<std::uint32_t>());
    while (source.left != folded) state = _mm_crc32_u64(state, source.template word<std::uint64_t>());
    return folded != 0 ? sum_blocks(state, source) : state;
  }
};

}  // namespace sennit::wire
