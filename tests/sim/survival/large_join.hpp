// What joining costs, in a job of any size.
//
// The server, the messages and the tree of ranks are the shipped ones, over the shipped transport. A rank's own part is
// a model of `Registration` without its repeats. Within a machine the table is not cut into packets, since it goes
// through shared memory: each side is only charged for a copy.
#pragma once

#include "sim/scenarios/scenario.hpp"

namespace sennit::sim {

struct JoinScenario {
  std::uint32_t ranks = 1000;
  /// What a rank spends on each entry of the table: before it can pass the table on, and afterwards. The defaults are
  /// about twice what a real process takes. See journal/tables.md.
  Duration reading = std::chrono::nanoseconds(200), adopting = std::chrono::nanoseconds(2000);
};

/// All ranks start at the same moment.
Figures run_join(const ScenarioOptions& scenario, const JoinScenario& options);

}  // namespace sennit::sim
