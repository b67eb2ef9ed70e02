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

/// A process that waits for another is paused for 4.9 s, and a `gap` later the two are cut apart for as long.
/// Returns how many of so many runs fail.
int failures_of_two_outages(ScenarioOptions scenario, Duration gap, std::uint64_t runs) {
  int failed = 0;
  for (std::uint64_t seed = 1; seed <= runs; ++seed) {
    scenario.seed = seed;
    Cluster cluster(scenario, 2);
    NetworkFaults& faults = cluster.world_of(0).network.network_faults();
    cluster[0].start(cluster.now(), [&] { return cluster[0].receive(1, 1, {}); });
    cluster.run_for(2s + seed * 7ms);
    cluster[0].process().pause_until(cluster.now() + 4900ms);
    cluster.run_for(4900ms + gap);
    for (const Node from : {0U, 1U}) faults.add_cut({from, 1 - from, cluster.now(), cluster.now() + 4900ms});
    cluster.run_for(10s);
    failed += cluster.failures() != 0;
  }
  return failed;
}

/// Close together nearby, and ten round trips apart between distant machines of a large job.
void expect_two_outages_harmless(double loss, std::uint64_t runs) {
  EXPECT_EQ(failures_of_two_outages({.loss = loss}, 100ms, runs), 0);
  const ScenarioOptions distant{.topology = {.round_trip = 200ms}, .loss = loss, .phantom_peers = 8000};
  EXPECT_EQ(failures_of_two_outages(distant, 2050ms, runs), 0);
}

TEST(TwoOutages, FailNothingWithoutLoss) { expect_two_outages_harmless(0, 100); }

TEST(TwoOutages, DISABLED_NorAtThirtyPercentLoss) { expect_two_outages_harmless(0.3, 1000); }

/// In a job of 700 machines, a waiter is paused for 4.6 s, and soon its peer is too. Returns how many of so many runs
/// fail before the 8 s are over for which pauses in turn must be harmless.
int early_failures_after_own_pause(double loss, std::uint64_t runs) {
  int failed = 0;
  for (std::uint64_t seed = 1; seed <= runs; ++seed) {
    Cluster cluster({.topology = {.round_trip = 20ms}, .loss = loss, .phantom_peers = 700, .seed = seed}, 2);
    cluster[0].start(cluster.now(), [&] { return cluster[0].receive(1, 1, {}); });
    cluster.run_for(2s + seed * 3ms);
    cluster[0].process().pause_until(cluster.now() + 4600ms);
    cluster.run_for(400ms);
    cluster[1].process().pause_until(cluster.now() + 1h);
    cluster.run_for(7500ms);
    failed += cluster.failures() != 0;
  }
  return failed;
}

TEST(PausedWaiter, GivesAPausedPeerItsTime) { EXPECT_EQ(early_failures_after_own_pause(0, 100), 0); }

TEST(PausedWaiter, DISABLED_DoesSoAtFortyPercentLoss) { EXPECT_EQ(early_failures_after_own_pause(0.4, 1000), 0); }

/// Two of so many machines have never exchanged heartbeats. One process waits for a live peer, its neighbours
/// wait for so many dead ones beside that, and a cut of 4.9 s follows. Returns how many of 200 runs give the peer up.
int failures_beside_dead_processes(std::uint32_t machines, Node dead) {
  constexpr Node kPerHost = 16, kLive = 2 * kPerHost - 1;
  int failed = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Cluster cluster({.topology = {.nodes_per_host = kPerHost},
                     .settings = {.detours = false},
                     .phantom_peers = machines,
                     .seed = seed},
                    2 * kPerHost);
    for (Node node = 0; node < dead; ++node) cluster[kPerHost + node].process().pause_until(cluster.now() + 1h);
    cluster[0].start(cluster.now(), [&] { return cluster[0].receive(kLive, 1, {}); });
    cluster.run_for(100ms);
    for (Node node = 1; node < kPerHost; ++node)
      cluster[node].start(cluster.now(), [&, node] { return cluster[node].receive(kPerHost + node % dead, 1, {}); });
    cluster.run_for(4s + seed * 5ms);
    NetworkFaults& faults = cluster.world_of(0).network.network_faults();
    for (const Node from : {0U, kPerHost})
      faults.add_cut({from, kPerHost - from, cluster.now(), cluster.now() + 4900ms, 0, kPerHost});
    cluster.run_for(10s);
    failed += cluster[0].pending() == 0;
  }
  return failed;
}

TEST(UnheardMachine, DeadProcessesDoNotHideALiveNeighbour) { EXPECT_EQ(failures_beside_dead_processes(100, 14), 0); }

TEST(UnheardMachine, DISABLED_NorInAVeryLargeJob) {
  for (const Node dead : {1, 14}) EXPECT_EQ(failures_beside_dead_processes(16'000, dead), 0) << dead;
}

/// Whether a send of 16 MiB at 30% loss ends within a minute, if its receiver keeps so much out of order.
bool lossy_send_ends(std::size_t reorder_bytes) {
  std::vector<std::byte> sent(16 << 20), received(sent.size());
  Cluster cluster({.topology = {.round_trip = 5ms}, .settings = {.reorder_bytes = reorder_bytes}, .loss = 0.3}, 2);
  cluster[0].start(cluster.now(), [&] { return cluster[0].receive(1, 1, received); });
  cluster[1].start(cluster.now(), [&] { return cluster[1].send(0, 1, sent); });
  cluster.run_for(1min);
  return cluster[1].pending() == 0 && cluster.failures() == 0;
}

TEST(LossySend, EndsWithinAMinute) { EXPECT_TRUE(lossy_send_ends(Settings{}.reorder_bytes)); }

TEST(LossySend, DISABLED_DoesSoWithoutRoomForReordering) { EXPECT_TRUE(lossy_send_ends(0)); }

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
