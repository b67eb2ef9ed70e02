#include "reliable/send/phase_predictor.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

class ExchangeHabitTest : public testing::Test {
 protected:
  struct Step {
    Duration computing = 100us;
    bool bulk = true;
    Duration before_waiting = 1us;
  };

  /// Returns whether the step's first post was allowed to wait.
  bool take(Step step) {
    predictor_.posted(step.computing);
    const bool waited = predictor_.opens_exchange();
    predictor_.posted(1us);
    EXPECT_FALSE(predictor_.opens_exchange());
    predictor_.looked(step.before_waiting);
    if (step.bulk) predictor_.sent_bulk();
    predictor_.caught_up();
    return waited;
  }

  PhasePredictor predictor_;
};

TEST_F(ExchangeHabitTest, IsLearnedFromTwoExchanges) {
  EXPECT_FALSE(take({}));
  EXPECT_FALSE(take({}));
  EXPECT_TRUE(take({}));
}

TEST_F(ExchangeHabitTest, NeverHoldsAPostThatFollowsNoComputing) {
  for (int i = 0; i < 10; ++i) take({});
  EXPECT_FALSE(take({.computing = 1us, .bulk = false}));
  EXPECT_TRUE(take({}));
}

TEST_F(ExchangeHabitTest, NeverHoldsForACallerThatComputesWhileItsBulkTravels) {
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(take({.before_waiting = 1ms}));
}

TEST_F(ExchangeHabitTest, IsLostByACallerThatKeepsItOnlyEveryOtherTime) {
  for (int i = 0; i < 100; ++i) take({});
  for (int i = 0; i < 10; ++i) take({.bulk = i % 2 == 0});
  for (int i = 0; i < 10; ++i) EXPECT_FALSE(take({.bulk = i % 2 == 0}));
}

}  // namespace
}  // namespace sennit::reliable
