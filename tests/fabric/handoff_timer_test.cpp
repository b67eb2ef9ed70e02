#include "fabric/progress/handoff_timer.hpp"

#include <gtest/gtest.h>

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

TEST(HandoffTimer, ProgressThreadChecksLessOftenWhileTheCallerIsPreempted) {
  HandoffTimer timer;
  Time now{1s};
  timer.served(now);
  int looks = 0;
  for (; now < Time(2s); ++looks) now = timer.next_look_after_preemption(now);
  EXPECT_LT(looks, 30);
  EXPECT_LT(now, Time(2s + 100ms));
  for (int look = 0; look < 8; ++look) {
    timer.served(now);
    now = timer.next_look(now);
  }
  timer.served(now);
  EXPECT_EQ(timer.next_look(now), now + 1ms);
}

TEST(HandoffTimer, LooksAreAsRareAsTheCallersTurnsButDoNotPutOffStandingIn) {
  HandoffTimer timer;
  const Time start{1s};
  timer.served(start);
  timer.waited_for_core(200ms);
  EXPECT_EQ(timer.next_look_after_preemption(start + 2ms), start + 202ms);
  EXPECT_EQ(timer.next_look_after_preemption(start + 202ms), timer.due() + HandoffTimer::kLongestPreemption);
  timer.served(start + 1s);
  EXPECT_EQ(timer.next_look(start + 1s), start + 1s + 100ms);
}

/// Visits every 100 µs for so long, and returns the time of the last visit.
Time keep_coming_back(HandoffTimer& timer, Time now, Duration how_long) {
  timer.served(now);
  for (const Time end = now + how_long; now < end;) timer.served(now += 100us);
  return now;
}

TEST(HandoffTimer, LooksGrowRarerByASixteenthOfTheTimeThatTheCallerStays) {
  HandoffTimer timer;
  Time now = keep_coming_back(timer, Time(1s), 32ms);
  EXPECT_EQ(timer.next_look(now), now + 2ms);
  now = keep_coming_back(timer, now, 1s);
  EXPECT_EQ(timer.next_look(now), now + 10ms);
  EXPECT_EQ(timer.due(), now + 1ms);
}

TEST(HandoffTimer, EachAbsenceTakesItsLengthFromTheSlack) {
  HandoffTimer timer;
  Time now = keep_coming_back(timer, Time(1s), 1s);
  timer.served(now += 2ms);
  EXPECT_EQ(timer.next_look(now), now + 8ms);
  timer.served(now += 7ms);
  EXPECT_EQ(timer.next_look(now), now + 1ms);
}

TEST(HandoffTimer, WithoutItsSlackTheNextLookComesWhenTheCallerIsDue) {
  HandoffTimer timer;
  const Time now = keep_coming_back(timer, Time(1s), 1s);
  EXPECT_EQ(timer.next_look(now, false), now + 1ms);
}

TEST(HandoffTimer, OnlyACallerWhoseAbsencesAreShortIsExpectedBackSoon) {
  HandoffTimer timer;
  Time now{1s};
  timer.served(now);
  EXPECT_FALSE(timer.caller_back_soon(now + 1ms));
  timer.served(now += 2ms);
  EXPECT_TRUE(timer.caller_back_soon(now + 1ms));
  EXPECT_FALSE(timer.caller_back_soon(now + 5ms));
  timer.hand_over(now);
  EXPECT_FALSE(timer.caller_back_soon(now));
}

}  // namespace
}  // namespace sennit::fabric
