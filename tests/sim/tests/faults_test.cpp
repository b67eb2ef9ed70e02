#include <gtest/gtest.h>

#include "sim/faults/hub_plan.hpp"
#include "sim/faults/lane_plan.hpp"
#include "sim/faults/plan.hpp"
#include "sim/faults/relay_plan.hpp"
#include "sim/tests/expect_clean.hpp"

namespace sennit::sim {
namespace {

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, BreakNoPromise) { expect_clean({.first_seed = GetParam(), .runs = 1000}); }

INSTANTIATE_TEST_SUITE_P(Faults, Seeds, testing::Values(1, 1001, 2001, 3001));
INSTANTIATE_TEST_SUITE_P(WithDetours, Seeds, testing::Values(kFirstSeedWithDetours, kFirstSeedWithDetours + 1000));
INSTANTIATE_TEST_SUITE_P(Hubs, Seeds, testing::Values(kFirstHubSeed));

TEST(Faults, AccumulatesAndStridedAccessesBreakNoPromise) {
  expect_clean({.first_seed = kFirstSeedWithAccumulates, .runs = 150});
}

TEST(Faults, LanesBreakNoPromise) {
  expect_clean({.first_seed = kFirstLaneSeed, .runs = 400});
  const Statistics reached = run_seed_sweep({.first_seed = kFirstLaneSeed, .runs = 20}).marks.library;
  EXPECT_GT(reached.bytes_on_lanes, 0U);
  EXPECT_GT(reached.bytes_by_workers, 0U);
}

TEST(Faults, TurnsThatAreHandedToLanesBreakNoPromise) {
  const Statistics reached = expect_clean({.first_seed = kFirstTurnSeed, .runs = 200}).marks.library;
  EXPECT_GT(reached.bytes_on_lanes, 0U);
  EXPECT_GT(reached.bytes_by_workers, 0U);
}

TEST(Faults, NorDoSuchTurnsBetweenTransfersThatAreSpread) {
  expect_clean({.first_seed = kFirstMixedSeed, .runs = 200});
}

TEST(Faults, CarriersThatArePausedOrKilledFailNothingOfTheirNeighbours) {
  const SeedSweepResult result = expect_clean({.first_seed = kFirstSeedWithBundles, .runs = 300});
  const Statistics& library = result.marks.library;
  EXPECT_GT(library.packets_sent_on, 0U);
  EXPECT_GT(library.packets_handed_on, library.packets_sent_on);
}

TEST(Faults, NorDoThoseThatCarryTheirNeighboursPacketsToAHub) {
  const Statistics library = expect_clean({.first_seed = kFirstSeedWithFanIn, .runs = 200}).marks.library;
  EXPECT_GT(library.packets_fanned_in, 1000U);
  EXPECT_GT(library.carriers_missed, 0U);
}

TEST(Faults, RelaysThatBreakBeforeAPauseFailNothing) {
  expect_clean({.first_seed = kFirstSeedWithBrokenRelays, .runs = 300});
}

TEST(Faults, AJobThatIsSuspendedAndWakesRaggedlyFailsNothing) { expect_clean({.runs = 300, .run = run_suspension}); }

// Each of these once found a bug: journal/simulator.md.
TEST(Faults, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed :
       {3574, 3768, 3903, 4049, 13266, 23673, 61179, 62938, 70895, 79056, 97231, 138289, 351447, 611116, 1301089197}) {
    expect_clean({.first_seed = seed});
  }
}

// A session that waited for an answer passed for idle, and kept the only active place.
TEST(Faults, ASessionThatWaitsForAnAnswerIsNotLeftToTheMachineLink) { expect_clean({.first_seed = 1000301076}); }

// Late packets in a dormant session, and others: journal/chaos.md.
TEST(Faults, SeedsThatFailedBeforeTheReleasePass) {
  for (const std::uint64_t seed : std::initializer_list<std::uint64_t>{
           910150552, 910169941, 920079173, 920116940, 920125849, 920141107, 1303070639, 1500076342, 1730035096}) {
    expect_clean({.first_seed = seed});
  }
}

// Late answers slowed the keepalives down, and a small hello passed for a padded one: journal/late-errors.md.
TEST(Faults, PausesAmidLossOrABlackHoleBreakNoPromise) {
  for (const std::uint64_t seed : {830077701, 830540630, 830562447, 830938097, 830874176})
    expect_clean({.first_seed = seed});
}

// The peer was not asked between the two, since it said that it was behind: journal/late-errors.md.
TEST(Faults, ACutSoonAfterAPauseFailsNothing) { expect_clean({.first_seed = 850009454}); }

// The last heartbeat told of a block that had already ended: journal/late-errors.md.
TEST(Faults, ALostPingJustBeforeACutDoesNotBringTheErrorForward) { expect_clean({.first_seed = 1840301478}); }

TEST(Faults, ALaterPauseOfItsOwnDoesNotMakeAFailureNeedless) {
  for (const std::uint64_t seed : {1052006702, 52237413}) expect_clean({.first_seed = seed});
}

TEST(Faults, APeerThatRespondsToATrialAfterOurPauseIsAskedAtOnce) { expect_clean({.first_seed = 52331628}); }

TEST(Faults, TheSameSeedGivesTheSameTrace) {
  const SeedSweepResult alone = run_seed_sweep({.runs = 100, .jobs = 1, .most_violations = 100});
  const SeedSweepResult shared = run_seed_sweep({.runs = 100, .jobs = 3, .most_violations = 100});
  EXPECT_EQ(alone.trace_hash, shared.trace_hash);
  EXPECT_EQ(run_faults(7).trace_hash, run_faults(7).trace_hash);
  EXPECT_NE(run_faults(7).trace_hash, run_faults(8).trace_hash);
}

}  // namespace
}  // namespace sennit::sim
