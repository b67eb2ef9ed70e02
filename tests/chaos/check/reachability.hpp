// When two ranks had no path, though no single fault cut them off from each other.
//
// As docs/paths.md has it, a path is the direct one or a detour by way of one process on a third machine, and it must
// carry packets both ways.
#pragma once

#include "chaos/check/history.hpp"

namespace sennit::chaos {

/// The times at which a fault of one path may have broken the direct path between the ranks, while each process on a
/// third machine may have been absent, stopped, or cut off from one of the two.
Spans times_without_a_path(const History& history, Rank one, Rank other);

}  // namespace sennit::chaos
