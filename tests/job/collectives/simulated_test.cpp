// Every collective against the reference, over the shipped messaging and reliability layers in the simulator.
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "sim/scenarios/collectives.hpp"

namespace sennit::sim {
namespace {

using Kind = Collective::Kind;

CollectivesOptions every_kind(std::uint32_t ranks, std::initializer_list<std::size_t> sizes, std::uint64_t seed) {
  CollectivesOptions options{.ranks = ranks, .uneven_machines = true};
  for (const std::size_t bytes : sizes) {
    for (int kind = 0; kind <= static_cast<int>(Kind::all_to_all); ++kind) {
      const std::size_t share = static_cast<Kind>(kind) <= Kind::all_reduce || bytes < 1000 ? bytes : bytes / ranks;
      options.plans.push_back(
          CollectivePlan::draw(static_cast<Kind>(kind), share, ranks, mix(seed) + options.plans.size()));
    }
  }
  return options;
}

ScenarioOptions lossy(std::uint32_t per_host, std::uint64_t seed) {
  return {.topology = {.nodes_per_host = per_host}, .loss = 0.05, .seed = seed};
}

class RankCount : public testing::TestWithParam<std::uint32_t> {};

TEST_P(RankCount, EveryCollectiveIsRightOnUnevenMachinesAtFivePercentLoss) {
  for (std::uint32_t ranks = GetParam(); ranks <= 65; ranks += 8) {
    const std::uint32_t per_host = std::array{1, 3, 8, 16, 48}[ranks % 5];
    EXPECT_TRUE(run_collectives(lossy(per_host, ranks), every_kind(ranks, {0, 9, 300, 70'001}, ranks)).all_right())
        << ranks;
  }
}

INSTANTIATE_TEST_SUITE_P(SimulatedCollectives, RankCount, testing::Range(1U, 9U));

TEST(SimulatedCollectives, ArraysOfMoreSegmentsThanLanesAreRight) {
  EXPECT_TRUE(run_collectives(lossy(3, 2), every_kind(5, {9'000'001}, 1)).all_right());
}

TEST(SimulatedCollectives, AnEndpointWithTinyQueuesStillFinishes) {
  ScenarioOptions scenario = lossy(4, 3);
  scenario.settings.send_queue = 16;
  EXPECT_TRUE(run_collectives(scenario, every_kind(20, {8, 1'000'000}, 2)).all_right());
}

TEST(SimulatedCollectives, NoRankOfALargeGroupTalksToMostOthers) {
  for (const std::uint32_t per_host : {1, 16}) {
    const Figures figures = run_collectives(lossy(per_host, 4), every_kind(300, {8}, per_host));
    EXPECT_TRUE(figures.all_right());
    EXPECT_LT(figures["most_peers_of_a_rank"], 100);
  }
}

}  // namespace
}  // namespace sennit::sim
