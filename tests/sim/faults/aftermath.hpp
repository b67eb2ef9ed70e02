// The second half of a fault run: the faults are over, and the programs now ask for everything that is left.
#pragma once

#include <functional>

#include "sim/faults/workload.hpp"

namespace sennit::sim {

/// Cuts two processes off from each other for so long, and tells the checkers.
using CutPair = std::function<void(Node, Node, Duration)>;

/// Throws a `Violation` unless every operation ends, every message can be had, and everyone reaches everyone.
void demand_progress(World& world, Ledger& ledger, Actors& actors, Workload& workload, const CutPair& cut);

}  // namespace sennit::sim
