#include <gtest/gtest.h>

#include "faults/seed_sweep.hpp"
#include "survival/survival_run.hpp"

namespace sennit::sim {
namespace {

TEST(Survival, SurvivorsNeitherDisagreeNorHangUnderAnyFault) {
  const SeedSweepResult result = run_seed_sweep({.runs = 150, .run = run_survival});
  for (const Finding& finding : result.findings) ADD_FAILURE() << "seed " << finding.seed << ": " << finding.violation;
  result.marks.for_each_of_survival([](const char* name, std::uint64_t count) { EXPECT_NE(count, 0U) << name; });
}

TEST(Survival, SeedsThatOnceFailedPass) {
  for (const std::uint64_t seed : {9909, 15875, 18539, 19353, 25404, 32600, 67648, 75857}) {
    EXPECT_EQ(run_survival(seed).violation, "") << "seed " << seed;
  }
}

TEST(Survival, ARunReplaysFromItsSeed) { EXPECT_EQ(run_survival(7).trace_hash, run_survival(7).trace_hash); }

}  // namespace
}  // namespace sennit::sim
