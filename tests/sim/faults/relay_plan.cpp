#include "sim/faults/relay_plan.hpp"

#include <algorithm>

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;
using enum Fault::Kind;

Node any_node_of(std::uint32_t host, const Topology& topology, Random& random) {
  return host * topology.nodes_per_host + static_cast<Node>(random.below(topology.nodes_per_host));
}

/// Adds the fault for each pair of processes on two hosts, or for each process of the first if it is not on a path.
void strike_hosts(Fault fault, std::uint32_t host, std::uint32_t other, Plan& plan) {
  const Node each = plan.topology.nodes_per_host;
  for (Node pair = 0; pair < (fault.is_on_path() ? each * each : each); ++pair) {
    fault.node = host * each + pair % each;
    fault.other = other * each + pair / each;
    plan.faults.push_back(fault);
  }
}

void break_direct_path(Time begin, Time end, Plan& plan, Random& random) {
  PathFaults& flows = plan.topology.path_faults;
  if (flows.broken_flows != 0) {
    flows.after = begin - plan.start;
    flows.last_for = end - begin;
  } else {
    const auto from = static_cast<std::uint32_t>(random.below(2));
    const Fault::Kind kind = pick(random, {cut, one_way_cut});
    strike_hosts({.kind = kind, .begin = begin, .end = end, .has_detour = true}, from, 1 - from, plan);
  }
}

void break_relay(std::uint32_t host, Time begin, Plan& plan, Random& random) {
  const Fault fault{.kind = pick(random, {cut, one_way_cut, one_way_cut, black_hole, pause, crash}),
                    .begin = begin,
                    .end = begin + random.between(4s, 14s)};
  const auto end = static_cast<std::uint32_t>(random.below(2));
  fault.is_on_path() && random.chance(0.5) ? strike_hosts(fault, end, host, plan)
                                           : strike_hosts(fault, host, end, plan);
}

/// Returns when the relays break.
Time break_detours_in_use(Plan& plan, Random& random) {
  const Topology& topology = plan.topology;
  const Time begin = plan.start + random.between(3s, 6s), healed = begin + random.between(100ms, 12s);
  break_direct_path(begin, healed, plan, random);
  // The last host is spared if the others break while it is still needed.
  const bool early = topology.hosts > 3 && random.chance(0.3);
  const Time broken = early ? healed - random.between({}, 3s) : healed + any_magnitude(random, 1s);
  for (std::uint32_t host = 2; host < topology.hosts - (early ? 1 : 0); ++host) break_relay(host, broken, plan, random);
  return broken;
}

/// Returns when the direct path breaks. By then the last host has one process left, and those before it none.
Time leave_one_relay(Plan& plan, Random& random) {
  const Topology& topology = plan.topology;
  const Time broken = plan.start + random.between(3s, 9s);
  break_direct_path(broken, broken + 14s, plan, random);
  const Node relay = any_node_of(topology.hosts - 1, topology, random);
  for (Node node = 2 * topology.nodes_per_host; node < topology.nodes(); ++node) {
    if (node != relay) plan.faults.push_back({crash, node, node, broken - random.between({}, 3s), kNever});
  }
  return broken;
}

/// Silences that end by themselves make a machine patient.
void teach_patience(Time until, Plan& plan, Random& random) {
  const Node node = any_node_of(2, plan.topology, random);
  for (Time end = until - random.between({}, 1s); end > plan.start + 3s;) {
    const Time begin = end - random.between(100ms, 3s);
    plan.faults.push_back({pause, node, node, begin, end});
    end = begin - random.between(100ms, 1s);
  }
}

}  // namespace

void reshape_for_relays(Topology& topology, Random& random) {
  topology.hosts = pick(random, {3, 4, 4});
  topology.nodes_per_host = pick(random, {1, 2, 4});
  topology.hosts_behind_trunk = 0;
  topology.path_faults.unplugged_rail.reset();
}

void break_relays(Plan& plan, Random& random) {
  const Topology& topology = plan.topology;
  for (Node node = 0; node < topology.nodes(); ++node) {
    plan.processes[node].socket.clock = plan.processes[node - node % topology.nodes_per_host].socket.clock;
    plan.processes[node].shares_liveness = true;
  }
  plan.faults.clear();
  const Time broken = random.chance(0.5) ? break_detours_in_use(plan, random) : leave_one_relay(plan, random);
  if (topology.hosts > 3) teach_patience(broken, plan, random);
  const Node paused = any_node_of(random.below(2), topology, random);
  const Time begin = broken + random.between({}, 5s);
  plan.faults.push_back({pause, paused, paused, begin, begin + pick<Duration>(random, {4900ms, 4990ms, 13s})});
  std::ranges::stable_sort(plan.faults, {}, &Fault::begin);

  plan.post_bursts.clear();
  plan.mix.most_at_once = std::min(plan.mix.most_at_once, 8U);  // These runs have many more such moments.
  const Duration gap = pick<Duration>(random, {200ms, 1s, 3s});
  for (Time at = plan.start; at < begin; at += random.between({}, gap)) {
    plan.post_bursts.push_back({any_node_of(random.below(2), topology, random), at});
  }
}

}  // namespace sennit::sim
