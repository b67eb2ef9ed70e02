#include "reliable/loss/queue_watch.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

using namespace std::chrono_literals;

constexpr QueueWatch::Machine kFirst{1}, kSecond{2}, kThird{3};
constexpr Time kNow{100s};

TEST(QueueWatch, OneSlowMachineSlowsNothingDownForOthers) {
  QueueWatch queues(500ms);
  queues.saw(kSecond, 0ms, kNow);
  queues.saw(kFirst, 300ms, kNow);
  queues.saw(kFirst, 400ms, kNow);
  EXPECT_EQ(queues.wait(kFirst, kNow), 400ms);
  EXPECT_EQ(queues.wait(kSecond, kNow), 0ms);
}

TEST(QueueWatch, AWaitThatTwoMachinesShowHoldsForAllUntilNothingArrives) {
  QueueWatch queues(500ms);
  queues.saw(kFirst, 300ms, kNow);
  queues.saw(kSecond, 4s, kNow);
  EXPECT_EQ(queues.wait(kSecond, kNow), 500ms);
  EXPECT_EQ(queues.wait(kThird, kNow + 499ms), 300ms);
  EXPECT_EQ(queues.wait(kSecond, kNow + 500ms), 0ms);
}

}  // namespace
}  // namespace sennit
