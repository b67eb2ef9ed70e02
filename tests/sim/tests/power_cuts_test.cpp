#include "sim/storage/power_cuts.hpp"

#include <gtest/gtest.h>

#include "sim/faults/seed_sweep.hpp"
#include "sim/scenarios/large_checkpoint.hpp"

namespace sennit::sim {
namespace {

TEST(PowerCuts, NoDurableVersionIsLostOrMixed) {
  const SeedSweepResult result = run_seed_sweep({.runs = 400, .jobs = 4, .run = run_power_cuts});
  for (const Finding& finding : result.findings) ADD_FAILURE() << "seed " << finding.seed << ": " << finding.violation;
  result.marks.for_each_of_power_cuts([](const char* name, std::uint64_t count) { EXPECT_NE(count, 0U) << name; });
}

TEST(PowerCuts, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {239, 1288, 1299, 8552, 731009573, 731009967, 731015857})
    EXPECT_EQ(run_power_cuts(seed).violation, "") << "seed " << seed;
}

TEST(PowerCuts, AWriteAsksNoMoreOfADiskInALargerJob) {
  const auto calls_with = [](std::uint32_t ranks) {
    const Figures figures =
        run_large_checkpoint({.topology = {.nodes_per_host = 8}}, {.ranks = ranks, .on_disk = true});
    EXPECT_TRUE(figures.all_right());
    return figures["write_calls_busiest_disk"];
  };
  EXPECT_EQ(calls_with(32), calls_with(256));
}

TEST(PowerCuts, ARunReplaysFromItsSeed) { EXPECT_EQ(run_power_cuts(7).trace_hash, run_power_cuts(7).trace_hash); }

}  // namespace
}  // namespace sennit::sim
