#include "reliable/congestion/standing_queue.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

class DeepQueue : public ::testing::Test {
 protected:
  static constexpr double kLinkRate = 1e9;
  static constexpr Duration kBaseRtt = 100us;

  /// Lets a tenth of a window arrive, through a link on which `others` keep so many bytes in flight.
  void step(double others) {
    const double ours = StandingQueue::bound(state_, window_);
    const Duration round_trip = std::max(kBaseRtt, std::chrono::ceil<Duration>(Seconds((ours + others) / kLinkRate)));
    now_ += round_trip / 10;
    const auto bytes = static_cast<std::size_t>(ours / 10);
    window_ = StandingQueue(state_).on_arrival(bytes, kBaseRtt, round_trip - kBaseRtt, now_).value_or(window_);
  }
  double settled_window(double others) {
    for (int i = 0; i < 10'000; ++i) step(others);
    return window_;
  }

  link::StandingQueueState state_{};
  double window_ = 20e6;
  Time now_{1s};
};

TEST_F(DeepQueue, AloneAMachineKeepsItShortAndTheLinkFull) {
  const double window = settled_window(0);
  EXPECT_LT(window, 1.2e6);
  EXPECT_GT(window, 0.7e6);
}

TEST_F(DeepQueue, BesideAnotherFlowAMachineGivesUpWhatExceedsHalf) {
  const double window = settled_window(3e6), share = window / (window + 3e6);
  EXPECT_LE(share, 0.5);
  EXPECT_GT(share, 0.4);
}

TEST_F(DeepQueue, ASmallerShareIsKeptWhileTheOthersRiseAndFall) {
  for (int i = 0; i < 50'000; ++i) step(40e6 + 30e3 * (i % 777));
  EXPECT_EQ(window_, 20e6);
}

TEST_F(DeepQueue, ASilenceEndsTheCut) {
  while (StandingQueue::bound(state_, window_) == window_) step(0);
  now_ += 1s;
  step(0);
  EXPECT_EQ(StandingQueue::bound(state_, window_), 20e6);
}

}  // namespace
}  // namespace sennit::reliable
