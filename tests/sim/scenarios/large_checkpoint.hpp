#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct LargeCheckpointOptions {
  std::uint32_t ranks = 512;
  std::size_t part_bytes = 1000;
  /// Whether to go on with a write to the machines' own disks, and a restore by a new job in which each machine has
  /// another's disk. The disks take no time, so their calls are counted.
  bool on_disk = false;
};

/// Saves twice, makes the ranks of the first machine forget everything as replacements would have, and restores. For
/// the second save and the restore it reports the time, and the packets that the busiest machine sent and received.
Figures run_large_checkpoint(const ScenarioOptions& scenario, const LargeCheckpointOptions& options);

}  // namespace sennit::sim
