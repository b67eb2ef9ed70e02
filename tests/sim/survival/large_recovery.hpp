// What one recovery costs: the shipped membership protocol alone, in a job of any size.
#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct RecoveryScenario {
  std::uint32_t ranks = 1000;
  std::uint32_t lost_machines = 1;  ///< If 0, a single rank is lost.
  bool adjacent = false;            ///< The lost machines are consecutive. Otherwise each is drawn at random.
  bool leader = false;              ///< The loss begins with rank 0.
  bool second_leader = false;       ///< The machine of the first survivor is lost too, as soon as anybody has halted.
  bool silent = false;              ///< What is lost vanishes, and is replaced on spare machines. Else it is killed.
  bool shrink = false;              ///< It is not replaced.
  bool single_packets = false;      ///< Whether the sockets send no bursts, which saves most of the address space.
  Duration calm = std::chrono::seconds(5);  ///< For how long the job runs before the loss.
  Duration outage{};  ///< If not 0, nothing is lost: those machines are cut off for so long, which must end no epoch.
  bool then_neighbour = false;  ///< The machine before the first of them is then cut off for as long.
  Duration limit = std::chrono::seconds(40);
};

/// Replacements start when the loss is detected, and applications call `recover` at once. Times and packets count from
/// that detection, or from that of the second loss. Then all ranks call `finish`.
Figures run_recovery(const ScenarioOptions& scenario, const RecoveryScenario& options);

}  // namespace sennit::sim
