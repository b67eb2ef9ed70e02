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

}  // namespace
}  // namespace sennit::fabric
