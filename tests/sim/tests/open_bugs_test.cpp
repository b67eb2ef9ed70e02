// Late errors, needless failures and delays that are open. The scenarios run them as expected failures.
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

/// A sender falls silent amid a message, as its receiver is paused for 4 s. Returns whether that is reported in 10 s.
bool unread_message_fails_in_time(bool has_times_of_arrival) {
  std::vector<std::byte> sent(16 << 20), received(sent.size());
  Cluster cluster({.stamps = has_times_of_arrival}, 2);
  cluster[0].start(cluster.now(), [&] { return cluster[0].receive(1, 1, {}) && cluster[0].receive_any(received); });
  cluster[1].start(cluster.now(), [&] { return cluster[1].send(0, 1, {}); });
  cluster.run_for(5s);
  cluster[0].process().pause_until(cluster.now() + 4s);
  cluster[1].start(cluster.now(), [&] { return cluster[1].send(0, 2, sent); });
  cluster.run_for(1ms);
  cluster[1].process().pause_until(cluster.now() + 1h);
  cluster.run_for(10s);
  return cluster.failures() != 0;
}

TEST(UnreadMessage, FailsInTimeWithTimesOfArrival) { EXPECT_TRUE(unread_message_fails_in_time(true)); }

TEST(UnreadMessage, DISABLED_FailsInTimeWithoutTimesOfArrival) { EXPECT_TRUE(unread_message_fails_in_time(false)); }

/// So many processes read 1 MiB each from one. Returns how many round trips that takes, of which the link needs five at
/// most.
std::int64_t round_trips_of_reads(Node readers) {
  constexpr RegionKey kKey{1};
  std::vector<std::byte> region(1 << 20), copy(region.size());
  Cluster cluster({.topology = {.round_trip = 100ms, .queue_bytes = 64 << 20}}, readers + 1);
  cluster[0].process().open_region(kKey, region);
  for (Node node = 1; node <= readers; ++node) {
    cluster[node].start(cluster.now(), [&, &member = cluster[node], posted = false]() mutable {
      posted = posted || member.accept(member.messenger().read(member.process().peer(0), {kKey, 0}, Bytes(copy), {}));
      return posted && member.pending() == 0;
    });
  }
  const Time start = cluster.now();
  EXPECT_TRUE(cluster.finish_without_failure(1min));
  return (cluster.now() - start) / 100ms;
}

TEST(Readers, AHundredGetOver50KiBInARoundTrip) { EXPECT_LT(round_trips_of_reads(100), 20); }

TEST(Readers, DISABLED_SixHundredGetOver50KiBInARoundTrip) { EXPECT_LT(round_trips_of_reads(600), 20); }

}  // namespace
}  // namespace sennit::sim
