#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "sim/scenarios/large_checkpoint.hpp"
#include "sim/survival/checkpointing_application.hpp"
#include "sim/survival/combined_plan.hpp"
#include "sim/survival/large_join.hpp"
#include "sim/survival/large_recovery.hpp"
#include "sim/survival/survival_run.hpp"
#include "sim/tests/expect_clean.hpp"

// Under the address sanitizer, recording a long stack for each allocation took a third of a run's time, and brought the
// slowest seed near to being taken for a hang. A report still has the whole stack of the faulty access.
extern "C" const char* __asan_default_options() { return "malloc_context_size=4"; }

namespace sennit::sim {
namespace {

TEST(Survival, SurvivorsNeitherDisagreeNorHangUnderAnyFault) {
  const SeedSweepResult result = expect_clean({.runs = 150, .run = run_survival});
  result.marks.for_each_of_survival([](const char* name, std::uint64_t count) { EXPECT_NE(count, 0U) << name; });
}

TEST(Survival, ElasticJobsAndTeamsKeepTheirRulesUnderAnyFault) {
  const SeedSweepResult result = expect_clean({.runs = 150, .run = run_elastic});
  result.marks.for_each_of_elastic([](const char* name, std::uint64_t count) { EXPECT_NE(count, 0U) << name; });
}

TEST(Survival, RanksWithNoticeDoNotWaitForALateReplacement) {
  const SeedSweepResult result = expect_clean({.runs = 60, .run = run_notices});
  EXPECT_NE(result.marks.ranks_left, 0U);
}

TEST(Survival, SurvivorsNeitherDisagreeNorHangInJobsOfManyMachines) {
  expect_clean({.first_seed = kFirstWideSurvivalSeed, .runs = 12, .run = run_survival});
}

TEST(Survival, SurvivorsNeitherDisagreeNorHangWithHubsDetoursAndSeveralAdapters) {
  const SeedSweepResult result = expect_clean({.first_seed = kFirstCombinedSeed, .runs = 100, .run = run_survival});
  const auto expect_reached = [](const char* name, std::uint64_t count) { EXPECT_NE(count, 0U) << name; };
  result.marks.for_each_of_survival(expect_reached);
  result.marks.for_each_of_combined(expect_reached);
}

TEST(Survival, AVeryLossyLinkCostsNoOtherMachineItsPlace) {
  const SeedSweepResult result = expect_clean({.first_seed = kFirstLossySurvivalSeed, .runs = 60, .run = run_survival});
  EXPECT_NE(result.marks.ranks_written_off, 0U);
}

TEST(Survival, AMinorityHearsOfExitsThoughFlowsAreBroken) {
  expect_clean_seeds(run_survival, {24, 347, 407, 410, 446, 603, 643, 734, 980, 982, 1005}, kFirstCombinedSeed);
}

TEST(Survival, AMinorityWhoseProofIsLostStaysSafeThoughFlowsAreBroken) {
  expect_clean_seeds(run_survival, {439, 1344}, kFirstCombinedSeed);
}

TEST(Survival, AQuorumThatIsInTouchByADetourMayWriteAMemberOff) {
  expect_clean_seeds(run_survival, {502714, 509925}, kFirstCombinedSeed);
}

TEST(Survival, AnEpochThatBeginsWithAnAccusedMemberEndsAtOnce) { expect_clean_seeds(run_checkpoints, {1009}); }

TEST(Checkpoints, AReplacementKnowsThatNothingWasSavedOnceARestoreHasReturned) {
  expect_clean_seeds(run_checkpoints, {52'005'786});
}

TEST(Survival, CollectivesThatOverloadEveryHostStillEnd) {
  expect_clean_seeds(run_survival, {8133, 23499, 26985, 27305}, kFirstCombinedSeed);
}

TEST(Survival, ExitQueriesAndNoticesCauseNoPacketStorm) {
  for (const std::uint64_t seed : {1443, 1565, 4816}) {
    expect_clean({.first_seed = kFirstCombinedSeed + seed, .run = run_survival});
  }
}

// Few runs reach the rarest mark, and any change of timing deals them anew. So further seeds follow until one has.
TEST(Checkpoints, NoVersionIsLostOrMixedUnderAnyFault) {
  constexpr std::uint64_t kBatch = 150, kMostSeeds = 5 * kBatch;
  std::map<std::string, std::uint64_t> reached;
  for (std::uint64_t seed = 1; seed <= kMostSeeds; seed += kBatch) {
    const SeedSweepResult result = expect_clean({.first_seed = seed, .runs = kBatch, .run = run_checkpoints});
    result.marks.for_each_of_checkpoints([&](const char* name, std::uint64_t count) { reached[name] += count; });
    if (std::ranges::all_of(reached, [](const auto& mark) { return mark.second != 0; })) break;
  }
  for (const auto& [name, count] : reached) EXPECT_NE(count, 0U) << name;
}

TEST(Checkpoints, NoVersionIsLostOrMixedWhenAlikeBuffersAreSkipped) {
  const SeedSweepResult result = expect_clean({.first_seed = kFirstAlikeSeed, .runs = 40, .run = run_checkpoints});
  EXPECT_NE(result.marks.restores_returned, 0U);
}

TEST(Checkpoints, NoMachineGetsAPacketFromEveryProcessOfALargeJob) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 8;
  const Figures figures = run_large_checkpoint(scenario, {.ranks = 1200});
  EXPECT_TRUE(figures.all_right());
  EXPECT_LT(figures["save_packets_busiest"], 1200);
  EXPECT_LT(figures["restore_packets_busiest"], 1200);
}

TEST(Survival, HoldsWhenReportsOnlyNameTheirTables) {
  for (const auto& [first, runs] :
       {std::pair{0UL, 150U}, {kFirstWideSurvivalSeed, 6U}, {kFirstLossySurvivalSeed, 30U}}) {
    expect_clean({.first_seed = first + kFirstSurvivalSeedWithTables, .runs = runs, .run = run_survival});
  }
}

TEST(LargeJoin, TakesAFewRoundTripsAndGivesEveryMachineTheRightTable) {
  const Figures figures = run_join({.topology = {.nodes_per_host = 70}, .loss = 0.01}, {.ranks = 1400});
  EXPECT_TRUE(figures.all_right());
  EXPECT_LT(figures["join_ms"], 1000);
}

/// The job has 80 machines that take 100 us for a packet.
void expect_quick_recovery(RecoveryScenario options) {
  ScenarioOptions scenario;
  scenario.topology = {.nodes_per_host = 4,
                       .round_trip = std::chrono::milliseconds(1),
                       .queue_bytes = 4 << 20,
                       .tunnel_time = std::chrono::microseconds(100)};
  options.ranks = 320;
  const Figures figures = run_recovery(scenario, options);
  EXPECT_TRUE(figures.all_right());
  EXPECT_LT(figures["recovery_ms"], 3000);
  EXPECT_LT(figures["packets_busiest"], options.lost_machines > 1 ? 4000 : 2000);
  EXPECT_EQ(figures["halts"], options.second_leader ? 2 : 1);
}

TEST(LargeRecovery, FloodsNoMachineWhenARankIsKilled) { expect_quick_recovery({.lost_machines = 0}); }
TEST(LargeRecovery, FloodsNoMachineWhenTheLeadersMachineIsKilled) { expect_quick_recovery({.leader = true}); }
TEST(LargeRecovery, FloodsNoMachineWhenTwoLeadersVanishInARow) {
  expect_quick_recovery({.leader = true, .second_leader = true, .silent = true});
}
TEST(LargeRecovery, FindsASilentRackInOneTimeout) {
  expect_quick_recovery({.lost_machines = 10, .adjacent = true, .leader = true, .silent = true});
}

TEST(LargeRecovery, GoesOnWithinSevenSecondsOfAMachinesSilenceAndEightOfATwentieths) {
  for (const auto& [machines, limit_ms] : {std::pair(1U, 7000), std::pair(2U, 8000)}) {
    const Figures figures =
        run_recovery({.topology = {.nodes_per_host = 4, .round_trip = std::chrono::milliseconds(2)}},
                     {.ranks = 160, .lost_machines = machines, .silent = true});
    EXPECT_TRUE(figures.all_right());
    EXPECT_LT(figures["detection_ms"] + figures["recovery_ms"], limit_ms);
  }
}

// Two machines are the worst case, since no third passes a refutation on.
TEST(LargeRecovery, AMachinesOutageOfNearlyFiveSecondsEndsNoEpochUnderHeavyLoss) {
  using std::chrono::milliseconds;
  for (std::uint32_t seed = 1; seed <= 60; ++seed) {
    const milliseconds round_trip(seed % 3 == 0 ? 300 : 1);
    const Figures figures = run_recovery(
        {.topology = {.nodes_per_host = 2, .round_trip = round_trip}, .loss = 0.3, .seed = seed},
        {.ranks = seed % 2 == 0 ? 4U : 10U, .calm = milliseconds(4000 + 37 * seed), .outage = milliseconds(4990)});
    EXPECT_TRUE(figures.all_right()) << "seed " << seed;
  }
}

// The second machine hears nothing of the first for as long as of a dark one, and for less than the peer timeout.
TEST(LargeRecovery, OutagesOfAMachineAndThenOfItsWatcherEndNoEpoch) {
  using std::chrono::milliseconds;
  for (std::uint32_t seed = 1; seed <= 12; ++seed) {
    const Figures figures = run_recovery({.topology = {.nodes_per_host = 2}, .seed = seed},
                                         {.ranks = 6 * seed,
                                          .calm = milliseconds(4000 + 57 * seed),
                                          .outage = milliseconds(seed % 2 == 0 ? 3400 : 3700),
                                          .then_neighbour = true});
    EXPECT_TRUE(figures.all_right()) << "seed " << seed;
  }
}

TEST(Survival, SeedsThatOnceFailedPass) {
  expect_clean_seeds(run_survival, {135, 675, 9909, 15875, 18539, 19353, 25404, 32600, 41797, 67648, 75857});
}

TEST(Survival, ARunReplaysFromItsSeed) { EXPECT_EQ(run_survival(7).trace_hash, run_survival(7).trace_hash); }

}  // namespace
}  // namespace sennit::sim
