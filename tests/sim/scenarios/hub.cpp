#include "sim/scenarios/hub.hpp"

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenArrivals = 2ms, kLongestArriving = 16s;
constexpr Duration kSettling = 10s, kMeasuring = 5s, kAftermath = 15s, kPromisedBound = 10s;
constexpr Duration kEarlierPause = 1500ms, kBetweenPauses = 500ms;

constexpr std::size_t kNarrowBytes = 400;
constexpr Node kWaitersPerBlockedPort = 100;

using enum HubOptions::Fault;

bool is_spared(const Cluster& cluster, Node waiter) { return waiter % cluster.topology().nodes_per_host == 0; }

void strike(Cluster& cluster, const HubOptions& options) {
  const Time begin = cluster.now(), end = begin + (options.fault == kill ? 1h : options.length);
  NetworkFaults& network = cluster.world_of(0).network.network_faults();
  switch (options.fault) {
    case pause:
    case kill:
      return cluster[0].process().pause_until(end);
    case cut:
      return network.add_cut({Cut::kAnyone, Cut::kAnyone, begin, end});
    case cut_in:
      return network.add_cut({Cut::kAnyone, 0, begin, end});
    case cut_out:
      return network.add_cut({0, Cut::kAnyone, begin, end});
    case narrow:
      return network.add_cut({Cut::kAnyone, 0, begin, end, kNarrowBytes});
    case ports:
      for (Node port = 0; port < options.waiters / kWaitersPerBlockedPort; ++port) {
        const Node node = cluster.topology().nodes_per_host + port * kWaitersPerBlockedPort;
        network.add_cut(port % 2 == 0 ? Cut{Cut::kAnyone, node, begin, end} : Cut{node, Cut::kAnyone, begin, end});
      }
      return;
    case neighbours:
      for (Node node = 0; node < cluster.size(); ++node) {
        if (!is_spared(cluster, node)) cluster[node].process().pause_until(end);
      }
  }
}

/// The packets that the hub's whole machine has sent and been sent since the last call.
std::uint64_t take_load(Cluster& cluster) {
  std::uint64_t packets = 0;
  for (Node node = 0; node < cluster.size(); ++node) {
    const bool begins_shard = node == 0 || &cluster.world_of(node) != &cluster.world_of(node - 1);
    if (begins_shard) packets += cluster.world_of(node).network.take_loads()[0];
  }
  return packets;
}

std::uint64_t unexpected_messages(Member& member) {
  Gauges gauges;
  member.messenger().measure(gauges);
  return gauges.unexpected_messages;
}

}  // namespace

Figures run_hub(const ScenarioOptions& scenario, const HubOptions& options) {
  const Node first_waiter = scenario.topology.nodes_per_host;
  Cluster cluster(scenario, first_waiter + options.waiters);
  const Duration stagger = std::min(kBetweenArrivals, kLongestArriving / options.waiters);
  std::uint64_t ended = 0, spared = 0;
  for (Node waiter = 0; waiter < options.waiters; ++waiter) {
    Member& member = cluster[first_waiter + waiter];
    member.start(cluster.now() + stagger * waiter,
                 [&] { return options.sending ? member.send(0, 0, {}) : member.receive(0, 0, {}); });
    member.on_completion = [&](const Completion&, Node) { ++ended; };
    spared += is_spared(cluster, first_waiter + waiter) ? 1 : 0;
  }
  cluster.run_for(stagger * options.waiters + kSettling);
  take_load(cluster);
  cluster.run_for(kMeasuring);

  Figures figures;
  figures.add("waiters", options.waiters);
  figures.add("undisturbed_packets_per_second", take_load(cluster) / to_seconds(kMeasuring));
  cluster.take_traffic();
  for (int i = 0; i < options.earlier_pauses; ++i) {
    cluster[0].process().pause_until(cluster.now() + kEarlierPause);
    cluster.run_for(kEarlierPause + kBetweenPauses);
  }
  figures.expect("failures_before_the_fault", cluster.failures(), 0);
  strike(cluster, options);
  cluster.run_for(kPromisedBound);
  if (options.fault == kill || options.length > kPromisedBound) {
    const std::uint64_t cut_off = options.fault == ports ? options.waiters / kWaitersPerBlockedPort : options.waiters;
    figures.expect("waiters_failed_in_time", ended, options.fault == neighbours ? 0 : cut_off);
    if (options.sending && options.fault != kill && options.fault != pause) {
      figures.expect("messages_left_at_hub", unexpected_messages(cluster[0]),
                     options.fault == neighbours ? spared : options.waiters - cut_off);
    }
  } else {
    cluster.run_for(kAftermath);
    figures.expect("waiters_failed", ended, 0);
    figures.expect("failures", cluster.failures(), 0);
  }
  figures.add("packets_after_the_fault", cluster.take_traffic().packets);
  return figures;
}

}  // namespace sennit::sim
