#include "wire/checksum.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.hpp"
#include "wire/crc32c/crc32c.hpp"

namespace sennit::wire {
namespace {

std::uint32_t bit_by_bit(ConstBytes bytes) {
  std::uint32_t state = ~0U;
  for (const std::byte byte : bytes) {
    state ^= std::to_integer<std::uint32_t>(byte);
    for (int bit = 0; bit < 8; ++bit) state = (state >> 1) ^ ((state & 1) != 0 ? 0x82f63b78 : 0);
  }
  return ~state;
}

TEST(Checksum, IsTheStandardCrc32c) {
  const std::string_view digits = "123456789";
  const ConstBytes bytes = std::as_bytes(std::span(digits));
  EXPECT_EQ(Checksum().add(bytes.first(4)).add(bytes.subspan(4)).value(), 0xe3069283);
}

TEST(Checksum, SumsAndCopiesEverySizeAtEveryAlignmentAndTouchesNothingElse) {
  constexpr std::size_t kLargest = 2200, kMargin = 64, kLead = 5;
  std::vector<std::byte> source(kLargest + 2 * kMargin);
  for (std::size_t i = 0; i < source.size(); ++i) source[i] = std::byte(mix(i) | 1);

  for (std::size_t size = 0; size <= kLargest; ++size) {
    const ConstBytes whole = ConstBytes(source).subspan(size * 7 % 59, kLead + size);
    const ConstBytes lead = whole.first(kLead), bytes = whole.subspan(kLead);
    const std::size_t at = 1 + size % 61;
    std::vector<std::byte> copy(at + size + kMargin), expected = copy;
    std::ranges::copy(bytes, &expected[at]);

    ASSERT_EQ(Checksum().add(lead).add(bytes).value(), bit_by_bit(whole)) << size;
    ASSERT_EQ(Checksum().add(lead).add_copy(bytes, &copy[at]).value(), bit_by_bit(whole)) << size;
    ASSERT_EQ(copy, expected) << size;
    for (const Crc32c& way : Crc32c::available()) {
      ASSERT_EQ(~way.sum(~0U, bytes.data(), size), bit_by_bit(bytes)) << size;
      std::ranges::fill(copy, std::byte{0});
      ASSERT_EQ(~way.sum_and_copy(~0U, bytes.data(), size, &copy[at]), bit_by_bit(bytes)) << size;
      ASSERT_EQ(copy, expected) << size;
    }
  }
}

}  // namespace
}  // namespace sennit::wire
