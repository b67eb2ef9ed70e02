// Fault runs in which most relays do not serve, and a pause follows the search for a path.
//
// Hosts 0 and 1 lose their direct path, to a cut or to broken flows. Either all relays but one are dead by then, or the
// relays are cut off, paused or killed while they are in use. Soon afterwards a process of the two hosts is paused.
// Some path between the two is whole at all times, so their cut excuses no failure, and the pause has only what the
// search has left of the deadline. The processes of a host share a clock and their notes about paths.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr std::uint64_t kFirstSeedWithBrokenRelays = 2 * kFirstSeedWithDetours;

inline bool has_broken_relays(std::uint64_t seed) { return seed - kFirstSeedWithBrokenRelays < kFirstSeedWithDetours; }

/// Before the processes are drawn.
void reshape_for_relays(Topology& topology, Random& random);
/// After the processes are. It replaces the faults and the moments at which operations are posted.
void break_relays(Plan& plan, Random& random);

}  // namespace sennit::sim
