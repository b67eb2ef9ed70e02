#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct AllToAllOptions {
  Node ranks = 8000;
  std::size_t message_bytes = 64;
};

/// Each process sends one message to every other.
Figures run_all_to_all(const ScenarioOptions& scenario, const AllToAllOptions& options);

}  // namespace sennit::sim
