// Fault runs in which hosts have several processes, whose small packets travel in bundles.
//
// Operations are posted in quick succession around every fault, so that sessions know each other's inboxes, and a
// carrier is paused or killed while bundles are on their way to it. That excuses no failure between two other
// processes. Some processes spin, and read their inboxes. Others sleep, and are sent their packets through the kernel.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr std::uint64_t kFirstSeedWithBundles = 3 * kFirstSeedWithDetours;

inline bool has_bundles(std::uint64_t seed) {
  return kFirstSeedWithBundles <= seed && seed < kFirstSeedWithBundles + kFirstSeedWithDetours;
}

/// Before the processes are drawn.
void reshape_for_bundles(Topology& topology, Random& random);
/// After the processes, the faults and the moments at which operations are posted.
void add_bundles(Plan& plan, Random& random);

}  // namespace sennit::sim
