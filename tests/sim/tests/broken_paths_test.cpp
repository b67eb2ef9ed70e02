// Jobs while paths between live machines are broken. All times are simulated.
#include <gtest/gtest.h>

#include "sim/scenarios/all_to_all.hpp"
#include "sim/scenarios/cluster.hpp"
#include "sim/scenarios/night.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

class MidNight : public testing::TestWithParam<PathFaults> {};

TEST_P(MidNight, PathsThatBreakInMidRunFailNothingAndNoStepTakesASecond) {
  ScenarioOptions scenario{.topology = {.nodes_per_host = 2, .path_faults = GetParam()}};
  scenario.topology.path_faults.after = 5ms;
  const Figures figures = run_night(scenario, {.steps = 20, .step_bytes = 200'000}, 16);
  ASSERT_TRUE(figures.all_right());
  EXPECT_GT(figures["paths_changed"], 0);
  EXPECT_LT(figures["slowest_step_ms"], 1000);
}

INSTANTIATE_TEST_SUITE_P(Broken, MidNight,
                         testing::Values(PathFaults{.broken_flows = 0.1}, PathFaults{.broken_flows = 0.3},
                                         PathFaults{.cut_pairs = 0.25},
                                         PathFaults{.cut_pairs = 0.25, .one_way = true}));

Figures night_on_rails(std::uint32_t rails, const PathFaults& faults = {}) {
  return run_night({.topology = {.nodes_per_host = 2, .link_gbit = 1, .rails = rails, .path_faults = faults}},
                   {.steps = 20, .warmup_steps = 10}, 8);
}

TEST(TwoAdapters, TheNightIsNearlyTwiceAsFastAndRetransmitsLittle) {
  const Figures two = night_on_rails(2);
  EXPECT_GE(night_on_rails(1)["time_ms"] / two["time_ms"], 1.7);
  EXPECT_LT(two["retransmitted_percent"], 1.5);
}

TEST(TwoAdapters, UnpluggingEitherStallsNoStepFor200ms) {
  for (const std::uint8_t rail : {0, 1}) {
    const Figures figures = night_on_rails(2, {.unplugged_rail = rail, .after = 170ms});
    ASSERT_TRUE(figures.all_right());
    EXPECT_LT(figures["slowest_step_ms"], 200);
  }
}

TEST(TwoAdapters, UnpluggingEitherInTheFirstStepsCausesNoLongStall) {
  for (const std::uint8_t rail : {0, 1}) {
    const PathFaults faults{.unplugged_rail = rail, .after = 70ms};
    const Figures figures = run_night(
        {.topology = {.nodes_per_host = 2, .link_gbit = 1, .rails = 2, .path_faults = faults}}, {.steps = 20}, 8);
    ASSERT_TRUE(figures.all_right());
    EXPECT_LT(figures["slowest_step_ms"], 200);
  }
}

TEST(OverloadedNetwork, TakesNoDetourWhereNoPathIsBroken) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 16, .round_trip = 1ms, .queue_bytes = 256 << 10},
                                 .loss = 0.03,
                                 .core_wait = 100ms};
  const Figures figures = run_night(scenario, {.steps = 4, .step_bytes = 200'000}, 128);
  ASSERT_TRUE(figures.all_right());
  EXPECT_EQ(figures["detours_taken"], 0);
  EXPECT_LT(figures["paths_changed"], 10);
}

TEST(OverloadedNetwork, CausesHardlyAnyPathProbes) {
  ScenarioOptions scenario{.topology = {.nodes_per_host = 16}};
  scenario.imitate_real_machines();
  scenario.topology.tunnel_time = 10us;
  scenario.core_wait = 300ms;
  const Figures figures = run_night(scenario, {.steps = 6, .step_bytes = 200'000}, 128);
  ASSERT_TRUE(figures.all_right());
  EXPECT_EQ(figures["paths_changed"], 0);
  EXPECT_LT(figures["path_trials"], figures["packets_per_process_and_step"] * 128 * 6 / 1000);
}

// Alone, a session needs a guess and three races, and has first tried other flows in vain.
TEST(CutBetweenMachines, IsFoundOnceAndNotByEachOfTheirSessions) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 16, .path_faults = {.cut_pairs = 0.25}}};
  const Figures figures = run_night(scenario, {.steps = 6, .step_bytes = 50'000}, 128);
  ASSERT_TRUE(figures.all_right());
  EXPECT_GT(figures["detours_taken"], 100);
  EXPECT_LT(figures["path_trials"], 1.5 * figures["detours_taken"]);
}

TEST(CutBetweenMachines, FailsNothingWhereTheirSessionsCrowdTheRelay) {
  const ScenarioOptions scenario{
      .topology = {.nodes_per_host = 8, .path_faults = {.cut_pairs = 0.1}, .tunnel_time = 200us}};
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 64, .message_bytes = 4096}).all_right());
}

// Each message draws an ACK that shows the loss at once, so no timer of the sender runs out.
TEST(BlackHole, IsFoundWithinASecondWhileMessagesKeepLeaving) {
  std::vector<std::byte> sent(1300), received(sent.size());
  Cluster cluster({.settings = {.detours = false}}, 2);
  const auto send_for = [&](Duration span) {
    for (; span > 0s; span -= 5ms) {
      cluster[0].start(cluster.now(), [&] { return cluster[0].send(1, 1, sent); });
      cluster[1].start(cluster.now(), [&] { return cluster[1].receive(0, 1, received); });
      cluster.run_for(5ms);
    }
  };
  send_for(200ms);
  cluster.world_of(0).network.network_faults().add_cut({0, 1, cluster.now(), cluster.now() + 1h, 1200});
  send_for(1s);
  EXPECT_EQ(cluster.total(&Statistics::mtu_reductions), 1U);
  send_for(10s);
  EXPECT_EQ(cluster.failures(), 0U);
}

TEST(ColdStart, TheNightFinishesWherePathsTakeLongerThanTheDeadlineToOpenOrNeverDo) {
  const ScenarioOptions scenario{
      .topology = {.path_faults = {.cut_pairs = 0.28, .longest_opening = 10s, .idle_close = 30s}}};
  EXPECT_TRUE(run_night(scenario, {.steps = 3, .step_bytes = 50'000}, 100).all_right());
}

}  // namespace
}  // namespace sennit::sim
