// The other tests' runs in the other mode. Their seeds mostly draw plain runs, and their scenarios of scale encrypt.
#include "sim/faults/bundle_plan.hpp"
#include "sim/faults/hub_plan.hpp"
#include "sim/faults/lane_plan.hpp"
#include "sim/faults/relay_plan.hpp"
#include "sim/scenarios/all_to_all.hpp"
#include "sim/scenarios/flood.hpp"
#include "sim/scenarios/incast.hpp"
#include "sim/scenarios/night.hpp"
#include "sim/survival/checkpointing_application.hpp"
#include "sim/survival/combined_plan.hpp"
#include "sim/survival/survival_run.hpp"
#include "sim/tests/expect_clean.hpp"

namespace sennit::sim {
namespace {

struct Twin {
  const char* name;
  Run run;
  std::uint64_t first_seed, runs;

  friend void PrintTo(const Twin& twin, std::ostream* out) { *out << twin.name; }
};

const Twin kTwins[] = {
    {"faults", run_faults, 1, 1000},
    {"more_faults", run_faults, 1001, 1000},
    {"detours", run_faults, kFirstSeedWithDetours, 500},
    {"hubs", run_faults, kFirstHubSeed, 500},
    {"accumulates", run_faults, kFirstSeedWithAccumulates, 150},
    {"lanes", run_faults, kFirstLaneSeed, 400},
    {"bundles", run_faults, kFirstSeedWithBundles, 150},
    {"fan_in", run_faults, kFirstSeedWithFanIn, 60},
    {"broken_relays", run_faults, kFirstSeedWithBrokenRelays, 150},
    {"suspensions", run_suspension, 1, 300},
    {"survival", run_survival, 1, 150},
    {"wide_survival", run_survival, kFirstWideSurvivalSeed, 4},
    {"lossy_survival", run_survival, kFirstLossySurvivalSeed, 20},
    {"combined_survival", run_survival, kFirstCombinedSeed, 100},
    {"elastic", run_elastic, 1, 150},
    {"notices", run_notices, 1, 60},
    {"checkpoints", run_checkpoints, 1, 100},
};

class Encrypted : public testing::TestWithParam<Twin> {};
INSTANTIATE_TEST_SUITE_P(, Encrypted, testing::ValuesIn(kTwins), testing::PrintToStringParamName());

TEST_P(Encrypted, SeedsBreakNoPromise) {
  const Twin& twin = GetParam();
  const SeedSweepResult result =
      expect_clean({.first_seed = twin.first_seed, .runs = twin.runs, .run = twin.run, .mode = Mode::encrypted});
  // Only encryption counts these. The network of a suspension repeats nothing.
  if (twin.run == run_suspension) return;
  EXPECT_NE(result.marks.library.dropped_replayed, 0U);
}

// A third of the seeds, since what differs is only how sessions open.
TEST_P(Encrypted, SeedsBreakNoPromiseWhereProcessesAllowDifferentCiphers) {
  const Twin& twin = GetParam();
  expect_clean({.first_seed = twin.first_seed, .runs = twin.runs / 3, .run = twin.run, .mode = Mode::mixed});
}

TEST(Wiretap, DoesNotBlameACarrierForABundleThatCameDamaged) {
  expect_clean({.first_seed = 3000672000237, .mode = Mode::encrypted});
}

// Its session has shrunk to the smallest packets, and owes a probe that is padded to their size.
TEST(Carrier, SendsNoFrameOfItsOwnInASegmentThatHasNoRoomForIt) {
  expect_clean({.first_seed = 3500731012206, .mode = Mode::encrypted});
}

TEST(Modes, ASeedDrawsOneOfTheTwoAndNothingElseDiffers) {
  for (const auto run : {run_faults, run_survival}) {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      const auto hash_in = [&](Mode mode) { return run(seed, {.mode = mode}).trace_hash; };
      const std::uint64_t drawn = hash_in(Mode::drawn);
      EXPECT_NE(drawn == hash_in(Mode::plain), drawn == hash_in(Mode::encrypted)) << seed;
    }
  }
}

TEST(Modes, AReplayNamesItsMode) {
  EXPECT_EQ(replay_command(run_notices, 7, Mode::encrypted), "sennit sim notices --seed 7 --mode encrypted --trace");
}

const ScenarioOptions kPlainAndLossy{.topology = {.nodes_per_host = 8}, .settings = {.encrypt = false}, .loss = 0.01};

TEST(Plain, AnIncastFillsTheLinkAndDropsLittle) {
  const Figures figures = run_incast({.settings = {.encrypt = false}}, {});
  EXPECT_TRUE(figures.all_right());
  EXPECT_GE(figures["goodput_percent"], 90);
  EXPECT_LT(figures["dropped_percent"], 3);
}

TEST(Plain, AnAllToAllOutlastsLoss) { EXPECT_TRUE(run_all_to_all(kPlainAndLossy, {.ranks = 96}).all_right()); }

TEST(Plain, AFloodArrivesInOrder) {
  EXPECT_TRUE(run_flood({.settings = {.encrypt = false}}, {.senders = 3, .messages = 120'000}).all_right());
}

TEST(Plain, EveryByteOfTheNightIsRightUnderLoss) {
  EXPECT_TRUE(run_night(kPlainAndLossy, {.steps = 10, .step_bytes = 200'000}, 64).all_right());
}

}  // namespace
}  // namespace sennit::sim
