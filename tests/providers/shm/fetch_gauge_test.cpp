#include "providers/shm/fetch_gauge.hpp"

#include <gtest/gtest.h>

namespace sennit::shm {
namespace {

// The share of 4 GiB that is fetched, when a chunk takes so long in either way.
double share_fetched(FetchGauge& gauge, int fetch_ns, int copy_ns) {
  constexpr int kChunks = 16384;
  int fetched = 0;
  for (int chunk = 0; chunk < kChunks; ++chunk) {
    fetched += gauge.fetching();
    gauge.observe(gauge.fetching(), 256 << 10, Duration(gauge.fetching() ? fetch_ns : copy_ns));
  }
  return static_cast<double>(fetched) / kChunks;
}

TEST(FetchGauge, FollowsTheFasterWayAsItChanges) {
  FetchGauge gauge;
  EXPECT_GT(share_fetched(gauge, 100, 150), 0.95);
  EXPECT_LT(share_fetched(gauge, 200, 100), 0.1);
  EXPECT_GT(share_fetched(gauge, 100, 150), 0.9);
}

TEST(FetchGauge, ATieSparesTheSender) {
  FetchGauge gauge;
  EXPECT_GT(share_fetched(gauge, 110, 100), 0.95);
}

}  // namespace
}  // namespace sennit::shm
