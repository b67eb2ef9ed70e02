// CRC-32C by folding (Gopal et al., "Fast CRC Computation for Generic Polynomials Using PCLMULQDQ"), for any width of
// register. A register's worth of message, multiplied by x^distance modulo the polynomial, can be added to the bytes
// that far on without changing the remainder. So the message is folded onto its end, and only that is divided.
//
// Where the multiplier is narrow it is the limit, so the CRC instruction takes a share. Each *block* then starts with
// `Lanes::kWordBytes` that the instruction reduces to 4, which are added to the register's worth that follows them.
//
// The file that includes this defines SENNIT_CRC_TARGET, the attribute that enables its instructions, and supplies
// `Lanes`: the operations on a register of several 16-byte lanes.
#pragma once

#include <immintrin.h>

#include "base/byte_order.hpp"
#include "base/prefetch.hpp"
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
              return sum<Mode::read>(state, from, size, nullptr);
            },
            sum<Mode::copy>};
  }

 private:
  enum class Mode : std::uint8_t { read, copy };
  using Vector = decltype(Lanes::load(nullptr));
  static constexpr int kWidth = sizeof(Vector);
  static constexpr int kBlock = Lanes::kWordBytes + kWidth;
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
  template <Mode M>
  struct Source {
    const std::byte* from;
    std::byte* to;
    std::size_t left;

    /// Returns a register's worth with the same remainder as the next block, which follows bytes whose sum is `state`.
    SENNIT_CRC_TARGET Vector block(std::uint64_t state = 0) {
#pragma GCC unroll 4
      for (int at = 0; at < Lanes::kWordBytes; at += 8) state = _mm_crc32_u64(state, word<std::uint64_t>());
      Vector value = Lanes::load(from);
      if constexpr (M != Mode::read) {
        asm("" : "+v"(value));  // The compiler must not read the source a second time.
        Lanes::store(to, value);
        prefetch_next_page(from);
      }
      advance(sizeof value);
      return value ^ Vector { static_cast<long long>(state) };
    }
    template <class Word>
    Word word() {
      Word value = load<Word>(from);
      if constexpr (M != Mode::read) {
        asm("" : "+r"(value));
        store(to, value);
      }
      advance(sizeof value);
      return value;
    }
    void advance(std::size_t size) {
      from += size;
      if constexpr (M != Mode::read) to += size;
      left -= size;
    }
  };

  template <Mode M>
  SENNIT_CRC_TARGET static std::uint32_t sum_blocks(std::uint32_t state, Source<M>& source) {
    Vector sum = source.block(state);
    if (source.left >= 3 * kBlock) {
      Vector second = source.block(), third = source.block(), fourth = source.block();
      while (source.left >= 4 * kBlock) {
        sum = fold<4 * kBlock>(sum, source.block());
        second = fold<4 * kBlock>(second, source.block());
        third = fold<4 * kBlock>(third, source.block());
        fourth = fold<4 * kBlock>(fourth, source.block());
      }
      sum = fold<3 * kBlock>(sum, fold<2 * kBlock>(second, fold<kBlock>(third, fourth)));
    }
    while (source.left >= kBlock) sum = fold<kBlock>(sum, source.block());
    if constexpr (kWidth == 64) sum = fold<32>(sum, Lanes::template shift_down<32>(sum));
    sum = fold<16>(sum, Lanes::template shift_down<16>(sum));
    return _mm_crc32_u64(_mm_crc32_u64(0, sum[0]), sum[1]);
  }

  template <Mode M>
  SENNIT_CRC_TARGET static std::uint32_t sum_words(std::uint32_t state, Source<M>& source, std::size_t size) {
    if ((size & 1) != 0) state = _mm_crc32_u8(state, source.template word<std::uint8_t>());
    if ((size & 2) != 0) state = _mm_crc32_u16(state, source.template word<std::uint16_t>());
    if ((size & 4) != 0) state = _mm_crc32_u32(state, source.template word<std::uint32_t>());
    for (; size >= 8; size -= 8) state = _mm_crc32_u64(state, source.template word<std::uint64_t>());
    return state;
  }

  /// Sums the bytes, and copies them if the mode says so. Those beyond a whole number of blocks go first, since a full
  /// packet ends on a cache line.
  template <Mode M>
  [[gnu::flatten]] SENNIT_CRC_TARGET static std::uint32_t sum(std::uint32_t state, const std::byte* from,
                                                              std::size_t size, std::byte* to) {
    Source<M> source{from, to, size};
    if (size < kLeastFoldedBytes) return sum_words(state, source, size);
    return sum_blocks(sum_words(state, source, size % kBlock), source);
  }
};

}  // namespace sennit::wire
