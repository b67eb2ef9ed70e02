#include "reliable/congestion/policer.hpp"

#include <gtest/gtest.h>

#include <functional>

#include "base/random.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

class PolicedPath : public ::testing::Test {
 protected:
  static constexpr double kFullRate = 1e9, kPolicedRate = 4e8;

  struct Outcome {
    double loss;
    double goodput;
  };

  /// Sends runs of 100 packets of 1,000 bytes as fast as the limit allows. `loss_at` is given that rate.
  Outcome send(int runs, const std::function<double(double)>& loss_at) {
    const Time start = now_;
    double lost = 0;
    for (int run = 0; run < runs; ++run) {
      const double limit = state_.limit.get(), rate = limit == 0 ? kFullRate : std::min(limit, kFullRate);
      const auto missing = static_cast<std::size_t>(100 * loss_at(rate));
      lost += static_cast<double>(missing);
      now_ += std::chrono::ceil<Duration>(Seconds(100'000 / rate));
      Policer(state_).on_arrival({.new_bytes = (100 - missing) * 1000,
                                  .leading = 100 - missing,
                                  .missing = missing,
                                  .queueing_delay = 0us,
                                  .more_to_come = true},
                                 false, now_);
    }
    return {lost / runs / 100, (100.0 * runs - lost) * 1000 / Seconds(now_ - start).count()};
  }
  /// Sends one packet of 1,000 bytes at this `rate`, whatever the limit. Returns whether a trial has begun.
  bool send_packet(double rate, double loss) {
    now_ += std::chrono::ceil<Duration>(Seconds(1000 / rate));
    const std::size_t arrived = random_.chance(loss) ? 0 : 1;
    return Policer(state_).on_arrival({.new_bytes = arrived * 1000,
                                       .leading = arrived,
                                       .missing = 1 - arrived,
                                       .queueing_delay = 0us,
                                       .more_to_come = true},
                                      false, now_);
  }
  static double police(double rate) { return std::max(1 - kPolicedRate / rate, 0.0); }

  link::PolicerState state_{};
  Time now_{1s};
  Random random_{1};
};

TEST_F(PolicedPath, IsSentAboutItsRate) {
  const Outcome outcome = send(10'000, police);
  EXPECT_LT(outcome.loss, 0.03);
  EXPECT_GT(outcome.goodput, 0.9 * kPolicedRate);
}

TEST_F(PolicedPath, GetsItsFullRateBackWhenThePolicerGoes) {
  send(1000, police);
  send(300, [](double) { return 0; });
  EXPECT_EQ(state_.limit.get(), 0);
}

TEST_F(PolicedPath, KeepsItsLimitThroughOneFailedTrialButNotTwo) {
  send(1000, police);
  while (state_.trial_left.get() == 0) send(1, police);
  const auto random_loss = [](double) { return 0.25; };
  send(30, random_loss);
  EXPECT_NE(state_.limit.get(), 0);
  send(30, random_loss);
  EXPECT_EQ(state_.limit.get(), 0);
}

TEST_F(PolicedPath, IsNotWhatRandomLossIsTakenFor) {
  EXPECT_GT(send(10'000, [](double) { return 0.25; }).goodput, 0.74 * kFullRate);
}

TEST_F(PolicedPath, IsNotWhatTheTrickleThroughAnOutageIsTakenFor) {
  for (int i = 0; i < 10'000; ++i) ASSERT_FALSE(send_packet(1e5, 0.5)) << i;
}

TEST_F(PolicedPath, LightRandomLossDoesNotKeepALimitWhoseTrialPassedByChance) {
  constexpr double kRate = 4e6;
  constexpr int kEpisodes = 200, kPacketsInInterval = 128;
  int limited_packets = 0;
  for (int episode = 0; episode < kEpisodes; ++episode) {
    while (state_.limit.get() == 0) send_packet(kRate, 0.3);
    for (; state_.limit.get() != 0; ++limited_packets) send_packet(kRate, 0.01);
  }
  // Two intervals for the trial, and two at twice the rate.
  EXPECT_LT(limited_packets / kEpisodes, 5 * kPacketsInInterval);
}

}  // namespace
}  // namespace sennit::reliable
