// P4 between two machines whose processes wait for so many absent peers that there are too few keepalives for all, so
// that the machine link is in use.
#include <gtest/gtest.h>

#include <map>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// On each host half of the processes never run. They are waited for again after each error.
class RationedKeepalives : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr Node kPerHost = 8, kNodes = 16 * kPerHost, kWaiter = 0, kVictim = kPerHost + 1;

  static bool is_absent(Node node) { return node % kPerHost >= kPerHost / 2; }

  void SetUp() override {
    for (Node node = 0; node < kNodes; ++node) {
      cluster_[node].on_completion = [=, this](const Completion&, Node peer) {
        if (is_absent(peer)) return wait_for(node, peer);
        failed_at_[{node, peer}] = cluster_[node].now();
      };
      if (is_absent(node)) cluster_[node].process().pause_until(cluster_.now() + 1h);
    }
    for (Node peer = 2 * kPerHost; peer < kNodes; peer += kPerHost) wait_for(1, peer);
    for (Node peer = 0; peer < 2 * kPerHost; ++peer) {
      for (Node node = 0; node < 2 * kPerHost && is_absent(peer); ++node) {
        if (!is_absent(node)) wait_for(node, peer);
      }
      cluster_.run_for(500ms);
    }
  }

  void wait_for(Node node, Node peer) {
    unposted_[node].push_back(peer);
    cluster_[node].start(cluster_[node].now(), [=, this] {
      std::erase_if(unposted_[node], [&](Node from) { return cluster_[node].receive(from, 1, {}); });
      return unposted_[node].empty();
    });
  }
  void add_cut(Node from, Node to, Duration length, std::size_t above_bytes = 0, Node width = 1) {
    const Time now = cluster_.now();
    cluster_.world_of(0).network.network_faults().add_cut({from, to, now, now + length, above_bytes, width});
  }
  void overflow_socket_of(Node node) {
    for (int packet = 0; packet < 1000; ++packet) cluster_[node].process().socket().drop_damaged_packet();
  }
  void keep_behind(Node node, Duration span) {
    for (; span > 0s; span -= 100ms) overflow_socket_of(node), cluster_.run_for(100ms);
  }
  /// Every process of the waiter's host waits for every one of the victim's, and the other way round.
  void wait_for_each_other() {
    for (Node here = 0; !is_absent(here); ++here) {
      for (Node there = kPerHost; !is_absent(there); ++there) wait_for(here, there), wait_for(there, here);
    }
    cluster_.run_for(15s);
  }

  Cluster cluster_{{.topology = {.nodes_per_host = kPerHost}, .settings = {.detours = false}, .seed = GetParam()},
                   kNodes};
  std::map<Node, std::vector<Node>> unposted_;
  std::map<std::pair<Node, Node>, Time> failed_at_;
};

TEST_P(RationedKeepalives, APairOfPortsThatIsCutIsReportedWithinTenSeconds) {
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 1h);
  cluster_.run_for(10s);
  EXPECT_TRUE(failed_at_.contains({kWaiter, kVictim}));
  EXPECT_TRUE(failed_at_.contains({kVictim, kWaiter}));
  EXPECT_EQ(failed_at_.size(), 2U);
}

TEST_P(RationedKeepalives, ADamagedPacketNowAndThenDoesNotPutThatOff) {
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 1h);
  for (int second = 0; second < 10; ++second) {
    cluster_[kVictim].process().socket().drop_damaged_packet();
    cluster_.run_for(1s);
  }
  EXPECT_EQ(failed_at_.size(), 2U);
}

// Found by `sennit chaos`. Its socket has overflowed meanwhile, so for a moment the peer says that it is behind.
TEST_P(RationedKeepalives, APauseOfThePeerDoesNotPutThatOff) {
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 1h);
  cluster_[kWaiter].start(cluster_.now(), [this] { return cluster_[kWaiter].send(kVictim, 2, {}); });
  cluster_[kVictim].process().pause_until(cluster_.now() + 2500ms);
  overflow_socket_of(kVictim);
  cluster_.run_for(10s);
  EXPECT_TRUE(failed_at_.contains({kWaiter, kVictim}));
}

TEST_P(RationedKeepalives, APeerThatIsBehindForLongAfterItsPauseDoesNotPutThatOff) {
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 15s);
  cluster_[kVictim].process().pause_until(cluster_.now() + 4900ms);
  keep_behind(kVictim, 10s);
  EXPECT_EQ(failed_at_.size(), 2U);
  keep_behind(kVictim, 5s);
  cluster_.run_for(10s);
  EXPECT_EQ(failed_at_.size(), 2U);
}

TEST_P(RationedKeepalives, AProcessThatIsAlwaysBehindOutlastsAShortCutAndReportsALongOneInTime) {
  wait_for_each_other();
  keep_behind(kVictim, 20s);
  add_cut(kWaiter, kVictim, 4900ms);
  keep_behind(kVictim, 20s);
  EXPECT_TRUE(failed_at_.empty());
  add_cut(kWaiter, kVictim, 1h);
  keep_behind(kVictim, 10s);
  EXPECT_TRUE(failed_at_.contains({kWaiter, kVictim}));
  EXPECT_TRUE(failed_at_.contains({kVictim, kWaiter}));
  EXPECT_EQ(failed_at_.size(), 2U);
}

TEST_P(RationedKeepalives, ReplayedHeartbeatsDoNotPutThatOff) {
  cluster_.set_climate({.replay = 0.5, .replay_delay = 5s});
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 1h);
  cluster_.run_for(10s);
  EXPECT_EQ(failed_at_.size(), 2U);
}

TEST_P(RationedKeepalives, ANarrowedPortIsReportedWithinTenSeconds) {
  wait_for_each_other();
  add_cut(Cut::kAnyone, kVictim, 1h, 300);
  cluster_.run_for(10s);
  EXPECT_EQ(failed_at_.size(), kPerHost);
}

TEST_P(RationedKeepalives, AFirstContactOverACutPairOfPortsFailsWithinTenSeconds) {
  add_cut(kWaiter, kVictim, 1h);
  wait_for(kWaiter, kVictim);
  cluster_.run_for(10s);
  EXPECT_EQ(failed_at_.size(), 1U);
}

TEST_P(RationedKeepalives, APauseOfTheWaiterDoesNotPutThatOff) {
  add_cut(kWaiter, kVictim, 1h);
  wait_for(kWaiter, kVictim);
  cluster_.run_for(4s);
  cluster_[kWaiter].process().pause_until(cluster_.now() + 3s);
  cluster_.run_for(6s);
  EXPECT_EQ(failed_at_.size(), 1U);
}

TEST_P(RationedKeepalives, APeerThatDiesDuringACutThatHealsIsReportedWithinTenSeconds) {
  add_cut(0, kPerHost, 6500ms, 0, kPerHost);
  wait_for(kWaiter, kVictim);
  cluster_.run_for(2s + GetParam() % 5 * 1s);
  cluster_[kVictim].process().pause_until(cluster_.now() + 1h);
  cluster_.run_for(8s - GetParam() % 5 * 1s);
  EXPECT_EQ(failed_at_.size(), 1U);
}

// The late heartbeat looks like a queue, which makes keepalives rare, and no other comes to correct that.
TEST_P(RationedKeepalives, ASendFailsWithinTenSecondsAlthoughTheLastHeartbeatWasLate) {
  wait_for_each_other();
  add_cut(kWaiter, kVictim, 1h);
  cluster_[kWaiter].start(cluster_.now(), [this] { return cluster_[kWaiter].send(kVictim, 2, {}); });
  cluster_.run_for(3s);
  cluster_.set_climate({.reordering = 1, .reorder_delay = 600ms});
  cluster_.run_for(700ms);
  cluster_.set_climate({});
  add_cut(0, kPerHost, 1h, 0, kPerHost);
  add_cut(kPerHost, 0, 1h, 0, kPerHost);
  cluster_.run_for(6300ms);
  EXPECT_TRUE(failed_at_.contains({kWaiter, kVictim}));
}

TEST_P(RationedKeepalives, CutsOfUnderFiveSecondsFailNothing) {
  wait_for_each_other();
  for (const Node width : {1U, kPerHost, 1U, kPerHost}) {
    add_cut(0, kPerHost, 4900ms, 0, width);
    cluster_.run_for(6900ms);
  }
  cluster_.run_for(10s);
  EXPECT_TRUE(failed_at_.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RationedKeepalives, testing::Range<std::uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(OnceLate, RationedKeepalives, testing::Values(113, 180));

/// The victim is always behind, so that only its own finding can show that its port is narrowed.
class NarrowedHub : public RationedKeepalives {
 protected:
  /// Returns how many processes of the waiter's host report it in time.
  std::size_t narrow(bool with_small_messages) {
    constexpr Node kThird = 2 * kPerHost;
    wait_for_each_other();
    for (int step = -30; step < 100; ++step) {
      if (step == 0) add_cut(Cut::kAnyone, kVictim, 1h, 300);
      overflow_socket_of(kVictim);
      if (with_small_messages)
        cluster_[kVictim].start(cluster_.now(), [this] { return cluster_[kVictim].send(kThird, 2, {}); });
      cluster_.run_for(100ms);
    }
    std::size_t reports = 0;
    for (Node node = 0; !is_absent(node); ++node) reports += failed_at_.count({node, kVictim});
    return reports;
  }
};

TEST_P(NarrowedHub, IsReportedWithinTenSeconds) { EXPECT_EQ(narrow(false), kPerHost / 2); }

TEST_P(NarrowedHub, SmallMessagesDoNotPutThatOff) { EXPECT_EQ(narrow(true), kPerHost / 2); }

INSTANTIATE_TEST_SUITE_P(Seeds, NarrowedHub, testing::Values(1));

/// The seed decides when the cut turns, and how much is lost besides.
class CutThatTurns : public testing::TestWithParam<std::uint64_t> {};

// Once it has turned, the first machine hears heartbeats that echo those which it sent before.
TEST_P(CutThatTurns, IsReportedWithinTenSeconds) {
  constexpr Node kPerHost = 18;
  Cluster cluster({.topology = {.nodes_per_host = kPerHost}, .settings = {.detours = false}, .seed = GetParam()},
                  2 * kPerHost);
  cluster.set_climate({.loss = GetParam() % 2 * 0.05});
  const auto with_other_host = [&](auto post) {
    for (Node node = 0; node < 2 * kPerHost; ++node) {
      cluster[node].start(cluster.now(), [=, &cluster, done = Node{0}]() mutable {
        while (done < kPerHost && post(cluster[node], node < kPerHost ? kPerHost + done : done)) ++done;
        return done == kPerHost;
      });
    }
  };
  with_other_host([](Member& member, Node peer) { return member.receive(peer, 1, {}); });
  cluster.run_for(15s);
  ASSERT_EQ(cluster.failures(), 0U);
  const Time turn = cluster.now() + 1s + GetParam() * 911 % 7500 * 1ms;
  NetworkFaults& faults = cluster.world_of(0).network.network_faults();
  faults.add_cut({kPerHost, 0, cluster.now(), turn, 0, kPerHost});
  faults.add_cut({0, kPerHost, turn, turn + 1h, 0, kPerHost});
  with_other_host([](Member& member, Node peer) { return member.send(peer, 2, {}); });
  cluster.run_for(10s);
  std::uint64_t pending = 0;
  for (Node node = 0; node < 2 * kPerHost; ++node) pending += cluster[node].pending();
  EXPECT_EQ(pending, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutThatTurns, testing::Range<std::uint64_t>(2, 9));

// The scenario `idle_pair_of_ports_is_reported_late` expects this to fail.
TEST(IdleSessions, DISABLED_PairsOfPortsThatAreCutAmongAThousandAreReportedWithinTenSeconds) {
  constexpr Node kPerHost = 32;
  Cluster cluster({.topology = {.nodes_per_host = kPerHost}, .settings = {.detours = false}}, 2 * kPerHost);
  Node failed = 0;
  for (Node node = 0; node < kPerHost; ++node) {
    cluster[node].on_completion = [&](const Completion&, Node) { ++failed; };
    cluster[node].start(cluster.now(), [&cluster, node, peer = kPerHost]() mutable {
      while (peer < 2 * kPerHost && cluster[node].receive(peer, 1, {})) ++peer;
      return peer == 2 * kPerHost;
    });
  }
  cluster.run_for(15s);
  for (Node node = 0; node < kPerHost; ++node)
    cluster.world_of(0).network.network_faults().add_cut({node, kPerHost + node, cluster.now(), cluster.now() + 1h});
  cluster.run_for(10s);
  EXPECT_EQ(failed, kPerHost);
}

}  // namespace
}  // namespace sennit::sim
