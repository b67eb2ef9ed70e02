#include "fabric/progress/spin_policy.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

struct Waiter {
  /// Waits so long on a virtual clock, and returns how much of that was spent spinning.
  Duration wait(Duration length, bool oversubscribed) {
    const Time start = now;
    policy.wait_began(now);
    Duration spun{};
    for (; now < start + length && policy.next_step(now) != SpinPolicy::Step::sleep; now += 1us, spun += 1us) {
      if (policy.next_step(now) != SpinPolicy::Step::offer_core) continue;
      const Time offered = now;
      policy.offered_core(offered, now += oversubscribed ? 20us : 0us);
    }
    policy.wait_ended(now = start + length, true);
    return spun;
  }

  Duration wait_often(int times, Duration length, bool oversubscribed) {
    Duration spun{};
    for (int i = 0; i < times; ++i) spun += wait(length, oversubscribed);
    return spun;
  }

  SpinPolicy policy;
  Time now{1s};
};

TEST(SpinPolicy, ARankWithItsOwnCoreNeverSleepsThroughShortGaps) {
  EXPECT_EQ(Waiter().wait_often(20, 2ms, false), 40ms);
}

TEST(SpinPolicy, LongWaitsSoonCostNothingAndShortOnesBringTheSpinBack) {
  Waiter waiter;
  EXPECT_LT(waiter.wait_often(100, 100ms, false), 25ms);
  EXPECT_EQ(waiter.wait_often(100, 100ms, false), 0ms);
  waiter.wait(1ms, false);
  EXPECT_EQ(waiter.wait(1ms, false), 1ms);
}

TEST(SpinPolicy, OnASharedCoreItHardlySpinsUntilTheOtherThreadsLeave) {
  Waiter waiter;
  EXPECT_LT(waiter.wait_often(1'000, 1ms, true), 20ms);
  waiter.wait(100ms, false);
  waiter.wait(1ms, false);
  EXPECT_EQ(waiter.wait(1ms, false), 1ms);
}

TEST(SpinPolicy, OnlyACallerThatPollsInATightLoopYieldsItsCore) {
  for (const Duration between_polls : {Duration(200ns), Duration(3us)}) {
    SpinPolicy policy;
    bool rested = false;
    for (Time now{1s}; now < Time(1s + 100us); now += between_polls) {
      rested |= policy.polled_in_vain(now) != SpinPolicy::Step::spin;
      policy.poll_ended(now);
    }
    EXPECT_EQ(rested, between_polls < 1us);
  }
}

TEST(SpinPolicy, NapsCountOnlyAfterALongQuietAndOnceInAMillisecond) {
  SpinPolicy policy;
  const auto naps = [&](Duration quiet) {
    std::this_thread::sleep_for(1ms);
    return policy.naps_in_vain(Time(1s + quiet), Time(1s));
  };
  EXPECT_FALSE(naps(19ms));
  EXPECT_TRUE(naps(20ms));
  EXPECT_FALSE(naps(20'500us));
  EXPECT_TRUE(naps(21ms));
  policy.offered_core(Time(1s + 21ms), Time(1s + 25ms));
  EXPECT_FALSE(naps(25'500us));
  EXPECT_TRUE(naps(26ms));
}

TEST(SpinPolicy, ACallerThatComputesBetweenItsPollsKeepsItsCore) {
  SpinPolicy policy;
  int offers = 0;
  for (Time now{1s}; now < Time(2s); now += 2ms) offers += policy.naps_in_vain(now, Time{}) ? 1 : 0;
  EXPECT_LT(offers, 10);  // It slept before it began, and a page fault may block it.
}

TEST(SpinPolicy, ACallerThatPollsNeverPausesWhileMessagesKeepComing) {
  SpinPolicy policy;
  for (Time now{1s}; now < Time(1s + 100us); now += 500ns) {
    EXPECT_EQ(policy.polled_in_vain(now), SpinPolicy::Step::spin);
    policy.poll_ended(now);
    policy.poll_found_work();
  }
}

}  // namespace
}  // namespace sennit::fabric
