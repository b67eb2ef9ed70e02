#pragma once

#include "night/options.hpp"
#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

/// The night of docs/night.md, with every byte moved and checked.
Figures run_night(const ScenarioOptions& scenario, const night::Options& options, Node ranks);

}  // namespace sennit::sim
