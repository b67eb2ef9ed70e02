#include "scenarios/hub.hpp"

#include "scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBetweenArrivals = 2ms;
constexpr Duration kSettling = 10s, kMeasuring = 5s, kAftermath = 20s, kPromisedBound = 10s;

void strike(Cluster& cluster, const ScenarioOptions& scenario, const HubOptions& options) {
  if (options.fault == HubOptions::Fault::cut) {
    cluster.set_climate({.loss = 1});
    cluster.run_for(options.length);
    cluster.set_climate({.loss = scenario.loss});
  } else {
    cluster[0].process().pause_until(cluster.now() + (options.fault == HubOptions::Fault::kill ? 1h : options.length));
  }
}

}  // namespace

Figures run_hub(const ScenarioOptions& scenario, const HubOptions& options) {
  const Node first_waiter = scenario.topology.nodes_per_host;
  Cluster cluster(scenario, first_waiter + options.waiters);
  std::uint64_t ended = 0;
  Time last_end{};
  for (Node waiter = 0; waiter < options.waiters; ++waiter) {
    Member& member = cluster[first_waiter + waiter];
    member.start(cluster.now() + kBetweenArrivals * waiter,
                 [&] { return options.sending ? member.send(0, 0, {}) : member.receive(0, 0, {}); });
    member.on_completion = [&](const Completion&, Node) { ++ended, last_end = cluster.now(); };
  }
  cluster.run_for(kBetweenArrivals * options.waiters + kSettling);
  cluster.take_traffic();
  cluster.run_for(kMeasuring);

  Figures figures;
  figures.add("waiters", options.waiters);
  figures.add("undisturbed_packets_per_second", cluster.take_traffic().packets / to_seconds(kMeasuring));
  figures.expect("failures_before_the_fault", cluster.failures(), 0);
  const Time fault = cluster.now();
  strike(cluster, scenario, options);
  cluster.run_for(kAftermath);
  figures.add("packets_after_the_fault", cluster.take_traffic().packets);
  if (options.fault == HubOptions::Fault::kill) {
    figures.expect("waiters_failed", ended, options.waiters);
    figures.add("last_failure", last_end - fault);
    figures.expect("failed_in_time", last_end - fault <= kPromisedBound, 1);
  } else {
    figures.expect("waiters_failed", ended, 0);
    figures.expect("failures", cluster.failures(), 0);
  }
  return figures;
}

}  // namespace sennit::sim
