#include "reliable/congestion/read_lag.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

using namespace std::chrono_literals;

struct Reading : ::testing::Test {
  ReadLag lag{8500ms};
  const Time start{100h};
};

TEST_F(Reading, TwoLateReadsInARowShowALagUntilItIsForgotten) {
  lag.read(start, start + 200ms);
  lag.read(start + 210ms, start + 410ms);
  EXPECT_EQ(lag.at(start + 1s), 200ms);
  EXPECT_EQ(lag.at(start + 10s), 0s);
}

TEST_F(Reading, AProcessThatWasPausedOnceIsNotBehind) {
  for (Time arrived = start; arrived < start + 4s; arrived += 10ms) lag.read(arrived, start + 4s);
  lag.read(start + 4001ms, start + 4002ms);
  EXPECT_EQ(lag.at(start + 4002ms), 0s);
}

TEST_F(Reading, AProcessThatKeepsUpBetweenItsPausesIsNotBehind) {
  for (Time paused = start; paused < start + 6s; paused += 2s) {
    lag.read(paused, paused + 1500ms);
    EXPECT_EQ(lag.at(paused + 1500ms), 0s);
  }
}

TEST_F(Reading, OnlyABacklogMakesTheSocketABottleneck) {
  Time now = start;
  const auto is_bottleneck_after = [&](Duration wait) {
    const Time arrived = now + 1ms;
    now = arrived + wait;
    lag.read(arrived, now);
    return lag.is_bottleneck(arrived, now);
  };
  for (const Duration wait : {300ms, 300ms, 700ms, 300ms, 700ms}) EXPECT_FALSE(is_bottleneck_after(wait));
  EXPECT_TRUE(is_bottleneck_after(700ms));
  lag.caught_up();
  EXPECT_FALSE(is_bottleneck_after(700ms));
}

}  // namespace
}  // namespace sennit
