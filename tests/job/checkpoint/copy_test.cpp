#include "job/checkpoint/copy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "job/checkpoint/crc64.hpp"
#include "job/checkpoint/spare_cores.hpp"

namespace sennit::checkpoint {
namespace {

Copy copy_of(const NamedBuffers& buffers, std::size_t stretch_bytes) {
  CopyWriter writer(buffers);
  Copy copy(writer.size_bytes());
  writer.label(7, 3, 5);
  for (std::size_t end = 0; end < copy.bytes().size();) writer.write_until(copy.bytes(), end += stretch_bytes);
  return copy;
}

TEST(Copy, GivesBackItsBuffersAlignedHoweverItWasWritten) {
  const std::string text = "odd", nothing;
  const std::vector<double> large(100'000, 0.5);
  for (const std::size_t stretch_bytes : {1, 1000, 1 << 30}) {
    const Copy copy = copy_of({{"text", text}, {"", nothing}, {"large", large}}, stretch_bytes);
    ASSERT_TRUE(is_intact(copy.bytes(), 7, 3));
    EXPECT_EQ(saver_of(copy.bytes()), 5U);
    const std::vector<SavedBuffer> saved = buffers_in(copy.bytes()).value();
    const ConstBytes found = BufferIndex(saved).find("large").value();
    EXPECT_TRUE(std::ranges::equal(found, std::as_bytes(std::span(large))));
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(found.data()) % 64, 0U);
    EXPECT_EQ(BufferIndex(saved).find("text").value().size(), 3U);
    EXPECT_EQ(BufferIndex(saved).find("").value().size(), 0U);
    EXPECT_FALSE(BufferIndex(saved).find("other"));
  }
}

TEST(Copy, IsTheSameWhenWrittenAtOnceAndItsDigestsDependOnlyOnTheBuffers) {
  std::vector<std::uint32_t> large(1'500'001);
  std::iota(large.begin(), large.end(), 0);
  std::vector<std::uint32_t> changed = large;
  changed[700'000] ^= 1;
  const std::string text = "odd", nothing, zero(1, 0);
  const NamedBuffers buffers{{"a", large}, {"b", text}, {"c", nothing}, {"d", large}, {"e", changed}, {"f", zero}};
  CopyWriter writer(buffers);
  const Copy copy(writer.size_bytes());
  writer.label(7, 3, 5);
  const std::vector<std::uint64_t> digests = writer.write_at_once(copy.bytes(), on_spare_cores(1));
  EXPECT_TRUE(std::ranges::equal(copy.bytes(), copy_of(buffers, 1000).bytes()));
  EXPECT_EQ(digests[0], digests[3]);
  EXPECT_EQ(std::set(digests.begin(), digests.end()).size(), 5U);
}

TEST(Copy, BuffersThatEndInTheirOwnChecksumsHaveDifferentDigests) {
  std::array<std::uint64_t, 2> one{1}, other{2};
  for (auto* record : {&one, &other}) (*record)[1] = extend_checksum(0, bytes_of((*record)[0]));
  ASSERT_EQ(extend_checksum(0, bytes_of(one)), extend_checksum(0, bytes_of(other)));
  CopyWriter writer({{"one", one}, {"other", other}});
  const std::vector<std::uint64_t> digests = writer.write_at_once(Copy(writer.size_bytes()).bytes(), one_by_one);
  EXPECT_NE(digests[0], digests[1]);
}

TEST(Copy, IsNotIntactWithAnyBitFlippedOrAsAnotherPartOrVersion) {
  const int value = 5;
  const Copy copy = copy_of({{"value", value}}, 1000);
  EXPECT_FALSE(is_intact(copy.bytes(), 6, 3) || is_intact(copy.bytes(), 7, 2));
  for (std::size_t bit = 0; bit < 8 * copy.bytes().size(); ++bit) {
    copy.bytes()[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_FALSE(is_intact(copy.bytes(), 7, 3)) << bit;
    copy.bytes()[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

}  // namespace
}  // namespace sennit::checkpoint
