#include <gtest/gtest.h>

#include "faults/campaign.hpp"

namespace sennit::sim {
namespace {

void expect_clean(const CampaignOptions& campaign) {
  const CampaignResult result = run_campaign(campaign);
  EXPECT_EQ(result.runs, campaign.runs);
  for (const Finding& finding : result.findings) {
    ADD_FAILURE() << finding.checker << " " << finding.violation << "\nreplay: sennit sim faults --seed "
                  << finding.seed << " --trace";
  }
}

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, BreakNoPromise) { expect_clean({.first_seed = GetParam(), .runs = 1000}); }

INSTANTIATE_TEST_SUITE_P(Faults, Seeds, testing::Values(1, 1001, 2001, 3001));

// Each of these once found a bug: journal/simulator.md.
TEST(Faults, SeedsThatOnceFailed) {
  for (const std::uint64_t seed :
       {3574, 3768, 3903, 4049, 13266, 23673, 61179, 62938, 70895, 79056, 97231, 138289, 351447, 611116}) {
    expect_clean({.first_seed = seed});
  }
}

TEST(Faults, TheSameSeedGivesTheSameTrace) {
  const CampaignResult alone = run_campaign({.runs = 100, .jobs = 1, .most_violations = 100});
  const CampaignResult shared = run_campaign({.runs = 100, .jobs = 3, .most_violations = 100});
  EXPECT_EQ(alone.trace_hash, shared.trace_hash);
  EXPECT_EQ(run_faults(7).trace_hash, run_faults(7).trace_hash);
  EXPECT_NE(run_faults(7).trace_hash, run_faults(8).trace_hash);
}

}  // namespace
}  // namespace sennit::sim
