#include "night/timeline/timeline.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "night/timeline/core_watch.hpp"

namespace sennit::night {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(Meter, TellsTheGrowthBetweenReadingsAndNoneOutsideThem) {
  Meter<2> meter;
  EXPECT_THAT(meter.between(Time(0s), Time(1s)), ElementsAre(0, 0));
  meter.add(Time(10s), {100, 0});
  meter.add(Time(12s), {104, 0});
  meter.add(Time(16s), {104, 8});
  EXPECT_THAT(meter.between(Time(11s), Time(13s)), ElementsAre(2, 2));
  EXPECT_THAT(meter.between(Time(0s), Time(99s)), ElementsAre(4, 8));
}

TEST(Meter, StillCoversTheWholeRunOnceItHasDroppedReadings) {
  Meter<1> meter;
  const int readings = 5 * Meter<1>::kMostReadings;
  for (int second = 0; second <= readings; ++second) meter.add(Time(second * 1s), {2.0 * second});
  EXPECT_NEAR(meter.between(Time(3s), Time(readings * 1s))[0], 2.0 * (readings - 3), 1e-6);
}

TEST(Histogram, GivesTheMedianAndTheSlowestHundredth) {
  Histogram times;
  for (int count = 1; count <= 1000; ++count) times.add(count * 1ms);
  EXPECT_NEAR(times.quantile_seconds(0.5), 0.5, 0.025);
  EXPECT_NEAR(times.quantile_seconds(0.99), 0.99, 0.05);
  times.add(0s);
  times.add(24h);
  EXPECT_EQ(times.total(), 1002);
}

TEST(CoreWatch, CountsOnlyTheGivenCores) {
  std::istringstream stat(
      "cpu  900 900 900 900 900 900 900 900 0 0\n"
      "cpu0 700 700 700 700 700 700 700 700 0 0\n"
      "cpu10 100 100 100 200 300 100 100 400 77 0\n"
      "intr 5\n");
  cpu_set_t cores{};
  CPU_SET(10, &cores);
  EXPECT_THAT(read_core_use(stat, cores), ElementsAre(5, 2, 3, 4));
}

/// Twenty machines of one rank, and one step in which machine m finishes after m + 1 seconds.
Timeline twenty_machines() {
  Timeline timeline;
  for (int machine = 0; machine < 20; ++machine) {
    const auto stage = [&](Phase phase, Duration began, Duration finished) {
      timeline.marks.push_back({phase, 1, machine, 3, 100, Time(began), Time(began), Time(finished)});
      timeline.loads.emplace_back();
    };
    stage(Phase::join, 0s, 1s);
    stage(Phase::set_up, 1s, 10s);
    stage(Phase::ordinary_step, 10s + machine * 10ms, 11s + machine * 1s);
    stage(Phase::end, 32s, 33s);
    timeline.machine_of_rank.push_back(machine);
  }
  timeline.milestones = find_milestones(timeline.marks, 4);
  return timeline;
}

TEST(Timeline, SaysWhenHalfNineTenthsAndAllHadFinished) {
  const auto step = twenty_machines().json()["phases"][2];
  EXPECT_EQ(step["phase"], "ordinary step");
  EXPECT_NEAR(step["half_began_s"].get<double>(), 0.09, 1e-9);
  EXPECT_NEAR(step["all_began_s"].get<double>(), 0.19, 1e-9);
  EXPECT_EQ(step["half_s"], 10);
  EXPECT_EQ(step["p90_s"], 18);
  EXPECT_EQ(step["last_s"], 20);
  EXPECT_EQ(step["over_s"], 22);
}

TEST(Timeline, SaysWhyTheLastMachineWasLast) {
  Timeline timeline = twenty_machines();
  const std::size_t last = 19 * 4 + 2;
  const auto why = [&] { return timeline.json()["stages"][2]["last"]["why"]; };
  EXPECT_EQ(why(), "short of cores");
  timeline.marks[last].requests = 300;
  EXPECT_EQ(why(), "more work");
  timeline.loads[last].idle = 0.9F;
  EXPECT_EQ(why(), "waited");
  EXPECT_THAT(timeline.text(), testing::HasSubstr("step 0: machine 19 by 10000.00 ms, waited (90% idle, 0% stolen, "
                                                  "3.00 times the requests); rank 19's halo send, with machine 3"));
}

TEST(Timeline, DividesTheSharesWhereNineTenthsHadFinished) {
  Timeline timeline = twenty_machines();
  Record record{.stages = {timeline.marks.begin(), timeline.marks.begin() + 4}};
  Meter<kCoreUses> cores;
  Meter<kRankUses>::Reading rank_use{};
  record.use.add(Time(10s), rank_use);
  cores.add(Time(10s), {});
  rank_use[kComputing] = 4.5, rank_use[kWaitingForCore] = 13.5;
  record.use.add(Time(28s), rank_use);
  cores.add(Time(28s), {18, 0, 0, 0});
  rank_use[kAsleepInSum] = 2, rank_use[kProgressInSum] = 2;
  record.use.add(Time(32s), rank_use);
  cores.add(Time(32s), {19, 2, 1, 0});
  timeline.uses = use_by_phase(record, cores, timeline.milestones);

  const auto step = timeline.json()["phases"][2];
  EXPECT_EQ(step["up_to_p90"]["cores"]["computing"], 0.25);
  EXPECT_EQ(step["up_to_p90"]["cores"]["other_programs"], 0.75);
  EXPECT_EQ(step["up_to_p90"]["ranks"]["waiting_for_core"], 0.75);
  EXPECT_EQ(step["after_p90"]["cores"]["disk"], 0.25);
  EXPECT_EQ(step["after_p90"]["ranks"]["asleep_for_sum"], 0.5);
  EXPECT_EQ(step["after_p90"]["cores"]["progress_in_sum"], 0.25);
}

}  // namespace
}  // namespace sennit::night
