// Fault runs in which the processes are a sample of a large job.
//
// Some of them are hubs: they count thousands of peers that the run does not have, and so advertise long gaps. The
// processes of a host share a clock and their proof of liveness, hosts may be slow and answers may lag. Faults of the
// path strike a pair of hosts, not a pair of ports.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr std::uint64_t kFirstHubSeed = 1'000'000'000;

inline bool has_hubs(std::uint64_t seed) { return kFirstHubSeed <= seed && seed < kFirstSeedWithDetours; }

/// Before the processes are drawn.
void reshape_for_hubs(Topology& topology, Random& random);
/// After the processes and the faults are.
void add_hubs(Plan& plan, Random& random);
/// Lets the processes of each host share a clock and memory, and makes faults of the path strike pairs of hosts.
void share_hosts(Plan& plan);

}  // namespace sennit::sim
