// Every rank makes the same collective calls, one after another, and checks every byte of each result.
#pragma once

#include "sim/scenarios/checked_collective.hpp"
#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct CollectivesOptions {
  std::uint32_t ranks = 512;
  std::vector<CollectivePlan> plans;
  /// The ranks run on a random half of the cluster's places, so machines are uneven. Odd seeds shuffle them too.
  bool uneven_machines = false;
};

Figures run_collectives(const ScenarioOptions& scenario, const CollectivesOptions& options);

}  // namespace sennit::sim
