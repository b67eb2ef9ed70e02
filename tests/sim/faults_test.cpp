#include <gtest/gtest.h>

#include "faults/campaign.hpp"

namespace sennit::sim {
namespace {

TEST(Faults, TheSameSeedGivesTheSameTrace) {
  const CampaignResult alone = run_campaign({.runs = 100, .jobs = 1, .most_violations = 100});
  const CampaignResult shared = run_campaign({.runs = 100, .jobs = 3, .most_violations = 100});
  EXPECT_EQ(alone.trace_hash, shared.trace_hash);
  EXPECT_EQ(run_faults(7).trace_hash, run_faults(7).trace_hash);
  EXPECT_NE(run_faults(7).trace_hash, run_faults(8).trace_hash);
}

}  // namespace
}  // namespace sennit::sim
