#include "providers/shm/protocol_selector.hpp"

#include <gtest/gtest.h>

namespace sennit::shm {
namespace {

// The share of 4 GiB that is fetched, when a chunk takes so long in either way.
double share_fetched(ProtocolSelector& selector, int fetch_ns, int copy_ns) {
  constexpr int kChunks = 16384;
  int by_single_copy = 0;
  for (int chunk = 0; chunk < kChunks; ++chunk) {
    by_single_copy += selector.single_copy();
    selector.observe(selector.single_copy(), 256 << 10, Duration(selector.single_copy() ? fetch_ns : copy_ns));
  }
  return static_cast<double>(by_single_copy) / kChunks;
}

TEST(ProtocolSelector, FollowsTheFasterWayAsItChanges) {
  ProtocolSelector selector;
  EXPECT_GT(share_fetched(selector, 100, 150), 0.95);
  EXPECT_LT(share_fetched(selector, 200, 100), 0.1);
  EXPECT_GT(share_fetched(selector, 100, 150), 0.9);
}

TEST(ProtocolSelector, ATieSparesTheSender) {
  ProtocolSelector selector;
  EXPECT_GT(share_fetched(selector, 110, 100), 0.95);
}

}  // namespace
}  // namespace sennit::shm
