// Fault runs in which hosts have several processes, whose small packets travel in bundles.
//
// Operations are posted in quick succession around every fault, so that sessions know each other's inboxes, and a
// carrier is paused or killed while bundles are on their way to it. That excuses no failure between two other
// processes. Some processes spin, and read their inboxes. Others sleep, and are sent their packets through the kernel.
//
// In the second half of these seeds most operations are small, and go to process 0 at the same moments. So they travel
// in fan-in bundles, and the faults strike those who carry them, those who have parked them, and the receiver.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr std::uint64_t kFirstSeedWithBundles = 3 * kFirstSeedWithDetours;

inline bool has_bundles(std::uint64_t seed) {
  return kFirstSeedWithBundles <= seed && seed < kFirstSeedWithBundles + kFirstSeedWithDetours;
}
inline constexpr std::uint64_t kFirstSeedWithFanIn = kFirstSeedWithBundles + kFirstSeedWithDetours / 2;

inline bool has_fan_in(std::uint64_t seed) { return has_bundles(seed) && seed >= kFirstSeedWithFanIn; }

/// Before the processes are drawn.
void reshape_for_bundles(std::uint64_t seed, Topology& topology, Random& random);
/// After the processes, the faults and the moments at which operations are posted.
void add_bundles(Plan& plan, Random& random);

}  // namespace sennit::sim
