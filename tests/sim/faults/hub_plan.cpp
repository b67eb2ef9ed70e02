#include "sim/faults/hub_plan.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// One fault for each pair of processes on the two hosts. Within one host there is no path to cut.
void spread_over_hosts(const Fault& fault, const Topology& topology, std::vector<Fault>& faults) {
  const Node each = topology.nodes_per_host;
  const Node here = topology.host_of(fault.node), there = topology.host_of(fault.other);
  for (Node pair = 0; here != there && pair < each * each; ++pair) {
    Fault& copy = faults.emplace_back(fault);
    copy.node = here * each + pair / each;
    copy.other = there * each + pair % each;
  }
}

}  // namespace

void reshape_for_hubs(Topology& topology, Random& random) {
  topology.hosts = 2;
  topology.nodes_per_host = pick(random, {1, 2, 3, 4});
  topology.hosts_behind_trunk = 0;
  topology.round_trip = pick<Duration>(random, {50us, 1ms, 1ms, 20ms});
  topology.tunnel_time = pick<Duration>(random, {0us, 0us, 50us, 200us});
}

void add_hubs(Plan& plan, Random& random) {
  const Topology& topology = plan.topology;
  const std::uint32_t job_size = pick(random, {700, 2000, 8000, 8000});
  const bool all_are_hubs = random.chance(0.3);
  const Duration core_wait = pick<Duration>(random, {0ms, 0ms, 2ms, 20ms});
  for (Node node = 0; node < topology.nodes(); ++node) {
    ProcessOptions& process = plan.processes[node];
    process.library.job_size = job_size;
    process.library.phantom_peers = all_are_hubs || node == 0 ? job_size : 0;
    process.core_wait = core_wait;
  }
  share_hosts(plan);
}

void share_hosts(Plan& plan) {
  const Topology& topology = plan.topology;
  for (Node node = 0; node < topology.nodes(); ++node) {
    plan.processes[node].socket.clock = plan.processes[node - node % topology.nodes_per_host].socket.clock;
    plan.processes[node].shares_liveness = true;
  }
  std::vector<Fault> faults;
  for (const Fault& fault : plan.faults) {
    fault.is_on_path() ? spread_over_hosts(fault, topology, faults) : faults.push_back(fault);
  }
  plan.faults = faults;
}

}  // namespace sennit::sim
