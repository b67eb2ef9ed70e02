#include "providers/shm/streaming.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

TEST(Streaming, CopiesExactlyTheBytesFromAnySource) {
  std::vector<std::byte> source(5 * kCacheLine);
  for (std::size_t at = 0; at < source.size(); ++at) source[at] = static_cast<std::byte>(mix(at) | 1);
  for (std::size_t start = 0; start < kCacheLine; ++start) {
    for (std::size_t size = 0; size <= 3 * kCacheLine; ++size) {
      alignas(kCacheLine) std::array<std::byte, 4 * kCacheLine> copy{}, expected{};
      std::copy_n(&source[start], size, expected.data());
      copy_streaming(copy.data(), {&source[start], size});
      ASSERT_EQ(copy, expected) << size << " bytes from " << start;
    }
  }
}

/// The share of 10,000 payloads that are streamed, if each kind of copy takes so long.
double share_streamed(StoreSelector& selector, Duration cached, Duration streaming) {
  constexpr int kPayloads = 10'000;
  double streamed = 0;
  for (int payload = 0; payload < kPayloads; ++payload) {
    const bool streams = selector.stores() == Stores::streaming;
    streamed += streams ? 1 : 0;
    selector.observe(kLeastStreamed, streams ? streaming : cached);
  }
  return streamed / kPayloads;
}

TEST(Streaming, IsChosenOnlyWhileItAlsoPaysForTheReader) {
  StoreSelector selector;
  EXPECT_EQ(selector.stores(), Stores::cached);
  EXPECT_LT(share_streamed(selector, 9us, 8us), 0.05);
  EXPECT_GT(share_streamed(selector, 6us, 2us), 0.95);
  EXPECT_LT(share_streamed(selector, 1us, 2us), 0.15);
}

}  // namespace
}  // namespace sennit::shm
