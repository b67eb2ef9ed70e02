// Cases of P4 that fail today. The scenarios run them as expected failures.
#include <gtest/gtest.h>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

void cut(Cluster& cluster, Node from, Node to) {
  cluster.world_of(0).network.network_faults().add_cut({from, to, cluster.now(), cluster.now() + 1h});
}

/// Of 376 waiters, one is cut off from the hub's port. Returns whether it has its error after 10 s.
bool cut_pair_is_reported(bool hub_is_behind) {
  constexpr Node kPerHost = 8, kNodes = 384;
  Cluster cluster({.topology = {.nodes_per_host = kPerHost}, .settings = {.detours = false}}, kNodes);
  for (Node node = kPerHost; node < kNodes; ++node)
    cluster[node].start(cluster.now(), [&cluster, node] { return cluster[node].send(0, 1, {}); });
  for (int step = -50; step < 100; ++step) {
    if (step == 0) cut(cluster, kPerHost, 0);
    for (int packet = 0; hub_is_behind && packet < 1000; ++packet) cluster[0].process().socket().drop_damaged_packet();
    cluster.run_for(100ms);
  }
  return cluster[kPerHost].pending() == 0;
}

TEST(PairOfPortsAtHub, IsReportedWithinTenSeconds) { EXPECT_TRUE(cut_pair_is_reported(false)); }

TEST(PairOfPortsAtHub, DISABLED_IsReportedWithinTenSecondsWhileTheHubIsBehind) {
  EXPECT_TRUE(cut_pair_is_reported(true));
}

/// Machine 1 reaches machine 0 only by way of machine 2. Returns whether a message passes between the two.
bool detour_delivers(bool works_both_ways) {
  Cluster cluster({}, 3);
  for (Node node = 0; node < 3; ++node) {
    for (Node peer = 0; peer < 3; ++peer) cluster[node].process().peer(peer);
  }
  cut(cluster, 1, 0);
  if (!works_both_ways) cut(cluster, 0, 2);
  cluster[0].start(cluster.now(), [&] { return cluster[0].send(1, 1, {}); });
  cluster[1].start(cluster.now(), [&] { return cluster[1].receive(0, 1, {}); });
  cluster.run_for(10s);
  return cluster[0].pending() == 0 && cluster.failures() == 0;
}

TEST(OneWayCut, IsBypassed) { EXPECT_TRUE(detour_delivers(true)); }

TEST(OneWayCut, DISABLED_IsBypassedIfTheWaysThereAndBackDiffer) { EXPECT_TRUE(detour_delivers(false)); }

}  // namespace
}  // namespace sennit::sim
