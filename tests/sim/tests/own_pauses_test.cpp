// P4 between two machines, where the process that waits is itself paused.
#include <gtest/gtest.h>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// Two processes keep sending each other messages. Returns how much fails if they are then paused in turn.
std::uint64_t failures_in_turn(Duration round_trip, Duration before, Duration pause) {
  std::vector<std::byte> sent(1 << 20), received(1 << 20);
  Cluster cluster({.topology = {.round_trip = round_trip}}, 2);
  for (const Node node : {0U, 1U}) {
    const auto work = [&, node] {
      Member& member = cluster[node];
      return member.pending() != 0 || (member.receive(1 - node, 1, received) && member.send(1 - node, 1, sent));
    };
    cluster[node].on_completion = [&, node, work](auto&&...) { cluster[node].start(cluster[node].now(), work); };
    cluster[node].start(cluster.now(), work);
  }
  cluster.run_for(before);
  for (const Node node : {1U, 0U}) {
    cluster[node].process().pause_until(cluster.now() + pause);
    cluster.run_for(pause);
  }
  const std::uint64_t moved = cluster.total(&Statistics::bytes_received);
  cluster.run_for(10s);
  EXPECT_GT(cluster.total(&Statistics::bytes_received) - moved, sent.size());
  return cluster.failures();
}

TEST(PausesInTurn, OfFourAndAHalfSecondsFailNoDistantPeer) {
  for (const Duration round_trip : {200ms, 300ms}) {
    for (Duration before = 4s; before < 5s; before += 50ms)
      EXPECT_EQ(failures_in_turn(round_trip, before, 4500ms), 0U) << round_trip / 1ms << ' ' << before / 1ms;
  }
}

TEST(PausesInTurn, DISABLED_OfAlmostFiveSecondsFailNothing) { EXPECT_EQ(failures_in_turn(300ms, 4s, 4900ms), 0U); }

TEST(UnreadMessage, HasItsSenderGivenUpWithinTenSecondsOfFallingSilent) {
  std::vector<std::byte> sent(16 << 20), received(16 << 20);
  for (const Duration pause : {2s, 4s, 6s, 8s}) {
    Cluster cluster({}, 2);
    cluster[0].start(cluster.now(), [&] { return cluster[0].receive(1, 1, {}) && cluster[0].receive_any(received); });
    cluster[1].start(cluster.now(), [&] { return cluster[1].send(0, 1, {}); });
    cluster.run_for(1500ms);
    cluster[0].process().pause_until(cluster.now() + pause);
    cluster[1].start(cluster.now(), [&] { return cluster[1].send(0, 2, sent); });
    cluster.run_for(1ms);
    cluster[1].process().pause_until(cluster.now() + 1h);
    cluster.run_for(8s);
    EXPECT_EQ(cluster.failures(), 0U) << pause / 1s;
    cluster.run_for(2s);
    EXPECT_NE(cluster.failures(), 0U) << pause / 1s;
  }
}

}  // namespace
}  // namespace sennit::sim
