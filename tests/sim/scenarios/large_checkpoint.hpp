#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct LargeCheckpointOptions {
  std::uint32_t ranks = 512;
  std::size_t part_bytes = 1000;
};

/// Saves twice, makes the ranks of the first machine forget everything as replacements would have, and restores. For
/// the second save and the restore it reports the time, and the packets that the busiest machine sent and received.
Figures run_large_checkpoint(const ScenarioOptions& scenario, const LargeCheckpointOptions& options);

}  // namespace sennit::sim
