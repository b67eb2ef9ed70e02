#include "reliable/send/coalescing.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using Plan = Coalescing::Plan;
using Plans = std::vector<Plan>;

/// Plays an application, each of whose calls is followed by an absence.
class CoalescingOfCalls : public ::testing::Test {
 protected:
  Plan post(Duration absence) {
    ++state.posts;
    return leave(Moment::posting, absence);
  }
  Plan complete(Duration absence) {
    coalescing.polling(now);
    return leave(Moment::returning, absence);
  }
  void poll() {
    coalescing.polling(now);
    coalescing.waiting(false);
  }
  /// The plans of the program's last round, once it has run for a while.
  Plans settled(auto round) {
    for (int i = 0; i < 50; ++i) round();
    return round();
  }

  CallerState state;

 private:
  Plan leave(Moment moment, Duration absence) {
    const Plan plan = coalescing.leaving(state, moment, 1, now);
    coalescing.caller_left(now);
    now += absence;
    return plan;
  }

  Coalescing coalescing;
  Time now{1s};
};

TEST_F(CoalescingOfCalls, NothingIsHeldUntilThePatternOfCallsHasBeenLearned) {
  EXPECT_EQ(post(1us), Plan::send_all);
  EXPECT_EQ(complete(1us), Plan::send_all);
}

TEST_F(CoalescingOfCalls, InPingPongTheAckIsHeldForTheReplyWhichLeavesAtOnce) {
  const Plans plans = settled([&] { return Plans{complete(1us), post(1us)}; });
  EXPECT_EQ(plans, (Plans{Plan::hold_acks, Plan::hold_acks}));
}

TEST_F(CoalescingOfCalls, ARunOfPostsIsHeldUntilTheLastBeforeComputing) {
  const Plans plans = settled([&] {
    poll();
    return Plans{post(2us), post(2us), post(150us)};
  });
  EXPECT_EQ(plans, (Plans{Plan::hold_everything, Plan::hold_everything, Plan::send_all}));
}

TEST_F(CoalescingOfCalls, PostsWithComputingBetweenThemLeaveAtOnce) {
  const Plans plans = settled([&] {
    poll();
    return Plans{post(40us), post(40us), post(40us)};
  });
  EXPECT_EQ(plans, Plans(3, Plan::send_all));
}

TEST_F(CoalescingOfCalls, AcksAreHeldWithinAWaitButNotAtItsEnd) {
  const Plans plans = settled([&] {
    Plans round;
    for (state.receives = 3; state.receives-- > 0;) round.push_back(complete(state.receives == 0 ? 100us : 1us));
    return round;
  });
  EXPECT_EQ(plans, (Plans{Plan::hold_acks, Plan::hold_acks, Plan::send_all}));
}

TEST_F(CoalescingOfCalls, NothingIsHeldIfTheCallerStaysAwayLongOneTimeInTen) {
  const Plans plans = settled([&] {
    for (int i = 0; i < 9; ++i) complete(1us);
    return Plans{complete(200us)};
  });
  EXPECT_EQ(plans, Plans{Plan::send_all});
}

TEST_F(CoalescingOfCalls, AnEndlessRunOfPostsStillLeaves) {
  int longest_held = 0;
  for (int i = 0, held = 0; i < 10'000; ++i) {
    held = post(1us) == Plan::hold_everything ? held + 1 : 0;
    longest_held = std::max(longest_held, held);
  }
  EXPECT_GT(longest_held, 1);
  EXPECT_LE(longest_held * 1us, Coalescing::kLongestHold);
}

}  // namespace
}  // namespace sennit::reliable
