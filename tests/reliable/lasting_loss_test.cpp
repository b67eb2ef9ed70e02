#include <gtest/gtest.h>

#include "base/random.hpp"
#include "reliable/congestion/congestion_control.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPacket = 1400;

/// The mean window in packets over 400 windows, each of which takes a `round`. Every packet is late by `delay`, and 30%
/// are lost.
double mean_window(Duration round, Duration delay) {
  constexpr int kRounds = 400;
  CongestionControl control(kPacket, 1 << 20);
  Random random(1);
  CongestionSample sample{
      .packets = 1, .new_bytes = kPacket, .leading = 1, .queueing_delay = delay, .filled_gap = true};
  bool suspects_overflow = false;
  double sent = 0;
  for (int i = 0; i < kRounds; ++i) {
    for (std::size_t left = control.cwnd().window() / kPacket; left != 0; --left, ++sent) {
      if (random.chance(0.3)) {
        sample.longest_gap = ++sample.missing;
        continue;
      }
      control.cwnd().on_limited();
      control.on_arrival(sample, false, suspects_overflow, Time{1s} + i * round);
      sample.longest_gap = sample.missing = 0;
    }
  }
  return sent / kRounds;
}

TEST(LastingLoss, JitterOnOverloadedCoresDoesNotHoldTheWindowAtItsLeast) { EXPECT_GT(mean_window(25ms, 300us), 30); }

TEST(LastingLoss, AFullQueueAtAHigherRateDoes) { EXPECT_LT(mean_window(1ms, 300us), 10); }

TEST(LastingLoss, ALongQueueDoesAtAnyRate) { EXPECT_LT(mean_window(25ms, 20ms), 10); }

}  // namespace
}  // namespace sennit::reliable
