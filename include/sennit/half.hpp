// The two 16-bit floating-point types that collectives can reduce. They only store values: compute with `float`.
#pragma once

#include <bit>
#include <cstdint>

namespace sennit {

/// IEEE 754's binary16, which NumPy and PyTorch call float16. Its largest value is 65,504.
struct Float16 {
  Float16() = default;
  /// Rounds to the nearest value, and to the even one of two.
  explicit constexpr Float16(float value) {
    const auto single = std::bit_cast<std::uint32_t>(value);
    const std::uint32_t magnitude = single & 0x7fffffff;
    std::uint32_t result = 0x7c00;  // infinity
    if (magnitude > 0x7f800000) {
      result = 0x7e00 | (magnitude >> 13 & 0x3ff);  // a quiet NaN
    } else if (magnitude < 0x38800000) {
      // A subnormal number. The last place of 0.5 is worth 2^-24, as its own is, so the addition does the rounding.
      result = std::bit_cast<std::uint32_t>(std::bit_cast<float>(magnitude) + 0.5F) & 0x7ff;
    } else if (magnitude < 0x47800000) {
      result = (magnitude - kExponentGap + 0xfff + (magnitude >> 13 & 1)) >> 13;
    }
    bits = static_cast<std::uint16_t>((single >> 16 & 0x8000) | result);
  }

  constexpr operator float() const {
    const std::uint32_t magnitude = bits & 0x7fffU;
    std::uint32_t result = (magnitude << 13) + kExponentGap;
    if (magnitude >= 0x7c00) result += kExponentGap;  // infinity or NaN
    if (magnitude < 0x400) result = std::bit_cast<std::uint32_t>(static_cast<float>(magnitude) * 0x1p-24F);
    return std::bit_cast<float>((bits & 0x8000U) << 16 | result);
  }

  std::uint16_t bits;

 private:
  static constexpr std::uint32_t kExponentGap = (127 - 15) << 23;  ///< Between the two formats' biases.
};

/// bfloat16: the upper half of a `float`, with its range and 8 bits of precision.
struct BFloat16 {
  BFloat16() = default;
  /// Rounds to the nearest value, and to the even one of two.
  explicit constexpr BFloat16(float value) {
    const auto single = std::bit_cast<std::uint32_t>(value);
    const bool is_nan = (single & 0x7fffffff) > 0x7f800000;
    bits = static_cast<std::uint16_t>((is_nan ? single | 0x400000 : single + 0x7fff + (single >> 16 & 1)) >> 16);
  }

  constexpr operator float() const { return std::bit_cast<float>(std::uint32_t{bits} << 16); }

  std::uint16_t bits;
};

}  // namespace sennit
