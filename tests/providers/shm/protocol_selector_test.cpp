#include "providers/shm/protocol_selector.hpp"

#include <gtest/gtest.h>

namespace sennit::shm {
namespace {

// The share of 4 GiB that comes by a single copy, when a payload costs so long by each protocol.
double single_copy_share(ProtocolSelector& selector, int single_copy_ns, int two_copies_ns, int stall_every = 0) {
  constexpr int kPayloads = 16384;
  int by_single_copy = 0;
  for (int payload = 1; payload <= kPayloads; ++payload) {
    by_single_copy += selector.single_copy();
    const int stall_ns = stall_every != 0 && payload % stall_every == 0 ? 4'000'000 : 0;
    const Duration took((selector.single_copy() ? single_copy_ns : two_copies_ns) + stall_ns);
    selector.observe(selector.single_copy(), 256 << 10, took);
  }
  return static_cast<double>(by_single_copy) / kPayloads;
}

TEST(ProtocolSelector, FollowsTheFasterProtocolAsThatChanges) {
  ProtocolSelector selector;
  EXPECT_GT(single_copy_share(selector, 100, 150), 0.95);
  EXPECT_LT(single_copy_share(selector, 200, 100), 0.1);
  EXPECT_GT(single_copy_share(selector, 100, 150), 0.9);
}

TEST(ProtocolSelector, OccasionalPreemptionDoesNotChangeItsChoice) {
  ProtocolSelector selector;
  EXPECT_GT(single_copy_share(selector, 100, 150, 7), 0.95);
}

TEST(ProtocolSelector, EverySizeFromTheSingleCopyMinimumUpHasASizeClass) {
  EXPECT_EQ(size_class_of(kLeastSingleCopy), 0U);
  EXPECT_EQ(size_class_of(kBlockBytes - 1), kLargestSizeClass - 1);
  EXPECT_EQ(size_class_of(kBlockBytes), kLargestSizeClass);
  EXPECT_EQ(size_class_of(std::size_t{1} << 30), kLargestSizeClass);
}

}  // namespace
}  // namespace sennit::shm
