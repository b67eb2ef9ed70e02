#include "job/membership/flood_pace.hpp"

#include <gtest/gtest.h>

namespace sennit::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 2125ms;

/// Floods as often as `pace` allows for so long, from `now` on. Returns how often that was.
int floods_within(Duration time, FloodPace& pace, Time& now, std::size_t members, Duration patience = kPatience) {
  int floods = 0;
  for (const Time end = now + time; now < end; ++floods) now = pace.note_flood(now, members, patience);
  return floods;
}

TEST(FloodPace, OneFailureIsFloodedAtFullSpeedAndEndlessNewsIsNot) {
  FloodPace pace(65536);
  Time now{1h};
  EXPECT_EQ(floods_within(1s, pace, now, 256), 20);
  EXPECT_LE(floods_within(10s, pace, now, 256), 41);
  now += 5s;
  EXPECT_EQ(floods_within(1s, pace, now, 256), 20);
}

TEST(FloodPace, MachinesWithFewMembersAreNeverSlowed) {
  FloodPace pace(8000);
  Time now{1h};
  EXPECT_EQ(floods_within(100s, pace, now, 16), 2000);
}

TEST(FloodPace, NoReportWaitsForMoreThanAnEighthOfThePatience) {
  FloodPace pace(65536);
  Time now{1h};
  floods_within(100s, pace, now, 1024, 800ms);
  EXPECT_EQ(floods_within(10s, pace, now, 1024, 800ms), 100);
}

}  // namespace
}  // namespace sennit::membership
