#include "job/checkpoint/crc64.hpp"

#include <isa-l/crc64.h>

#include <array>
#include <bit>

namespace sennit::checkpoint {
namespace {

// The highest bit of a word is the coefficient of x^0.
constexpr std::uint64_t kPolynomial = 0xc96c5795d7870f42;

constexpr std::uint64_t multiply(std::uint64_t left, std::uint64_t right) {
  std::uint64_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right * (left >> 63);
    right = right >> 1 ^ kPolynomial * (right & 1);
  }
  return product;
}

/// Element k moves a checksum past 2^k bytes.
constexpr std::array<std::uint64_t, 64> kShifts = [] {
  std::array<std::uint64_t, 64> shifts{std::uint64_t{1} << (63 - 8)};
  for (std::size_t k = 1; k < shifts.size(); ++k) shifts[k] = multiply(shifts[k - 1], shifts[k - 1]);
  return shifts;
}();

}  // namespace

std::uint64_t extend_checksum(std::uint64_t checksum, ConstBytes bytes) {
  return crc64_ecma_refl(checksum, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

std::uint64_t join_checksums(std::uint64_t first, std::uint64_t second, std::uint64_t second_bytes) {
  for (; second_bytes != 0; second_bytes &= second_bytes - 1)
    first = multiply(first, kShifts[std::countr_zero(second_bytes)]);
  return first ^ second;
}

}  // namespace sennit::checkpoint
