#include <gtest/gtest.h>

#include <functional>

#include "base/random.hpp"
#include "reliable/congestion/congestion_control.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCountedPacket = 1400;

/// The mean window in packets over 400 windows, each of which takes a `round`. Every packet is late by `delay`, and 30%
/// are lost.
double mean_window(Duration round, Duration delay) {
  constexpr int kRounds = 400;
  CongestionControl control(kCountedPacket, 1 << 20);
  Random random(1);
  CongestionSample sample{
      .packets = 1, .new_bytes = kCountedPacket, .leading = 1, .queueing_delay = delay, .filled_gap = true};
  bool suspects_overflow = false;
  double sent = 0;
  for (int i = 0; i < kRounds; ++i) {
    for (std::size_t left = control.cwnd().window() / kCountedPacket; left != 0; --left, ++sent) {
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

/// The least and the last estimate of random loss in the second of two seconds in which a quarter is lost. Each
/// millisecond brings a run, whose wait is given by its number.
std::pair<double, double> estimates(const std::function<Duration(int)>& wait_of) {
  CongestionControl control(kCountedPacket, 1 << 20);
  bool suspects_overflow = false;
  double least = 1;
  for (int run = 0; run < 2000; ++run) {
    control.on_arrival({.packets = 3, .leading = 3, .missing = 1, .longest_gap = 1, .queueing_delay = wait_of(run)},
                       false, suspects_overflow, Time{1s} + run * 1ms);
    if (run >= 1000) least = std::min(least, control.random_loss());
  }
  return {least, control.random_loss()};
}

TEST(HeavyRandomLoss, IsNotLearntFromTheFewSendersThatHaveNeverSeenAFullQueueEmpty) {
  EXPECT_LT(estimates([](int run) { return run % 4 == 0 ? 0ms : 40ms; }).second, 0.03);
}

TEST(HeavyRandomLoss, IsNotForgottenWhenASenderLosesItsCoreAmidABurst) {
  EXPECT_GT(estimates([](int run) { return run % 200 < 150 ? 0ms : 40ms; }).first, 0.2);
}

}  // namespace
}  // namespace sennit::reliable
