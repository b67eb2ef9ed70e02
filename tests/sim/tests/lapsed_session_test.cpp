// A partition that takes only a session's last ACK: one end gives the session up, while the other lies idle.
#include <gtest/gtest.h>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

class LapsedSession : public testing::Test {
 protected:
  static constexpr Node kIdle = 0, kOther = 1;

  void SetUp() override {
    cluster_[kOther].on_completion = [this](const Completion&, Node) { cut(kIdle, kOther); };
    cluster_[kIdle].on_completion = [this](const Completion&, Node) { cut(kOther, kIdle); };
    pass_message(kIdle, kOther, {});
    cluster_.run_for(14s);
    ASSERT_EQ(cluster_.failures(), 1U);
    cluster_[kOther].on_completion = nullptr;
    cluster_[kIdle].on_completion = [this](const Completion& done, Node) { outcome_ = done.status.code(); };
  }

  void cut(Node from, Node to) {
    cluster_.world_of(from).network.network_faults().add_cut({from, to, cluster_.now(), cluster_.now() + 11s});
  }
  void pass_message(Node from, Node to, Duration send_after) {
    cluster_[to].start(cluster_.now(), [=, this] { return cluster_[to].receive(from, 1, {}); });
    cluster_[from].start(cluster_.now() + send_after, [=, this] { return cluster_[from].send(to, 1, {}); });
  }

  Cluster cluster_{{.topology = {.nodes_per_host = 1}, .settings = {.detours = false}}, 2};
  std::optional<Errc> outcome_;
};

TEST_F(LapsedSession, FailsNoReceiveThatIsPostedAfterTheHealing) {
  pass_message(kOther, kIdle, 1ms);
  cluster_.run_for(3s);
  EXPECT_EQ(outcome_, Errc::ok);
}

TEST_F(LapsedSession, FailsNoNewReceiveWhoseOwnKeepaliveFindsTheLapse) {
  pass_message(kOther, kIdle, 12s);
  cluster_.run_for(15s);
  EXPECT_EQ(outcome_, Errc::ok);
}

TEST_F(LapsedSession, LeavesANewReceiveWatchingItsPeer) {
  pass_message(kOther, kIdle, 1h);
  cluster_.run_for(3s);
  ASSERT_EQ(outcome_, std::nullopt);
  cut(kOther, kIdle);
  cluster_.run_for(10s);
  EXPECT_EQ(outcome_, Errc::peer_unreachable);
}

// Two machines of a job of 4,000 have so few turns for keepalives that a waiting send relies on heartbeats. A cut
// makes the other end give the session up, and takes the reset too, but spares the neighbours.
TEST(LostReset, IsRepeatedToAPeerThatReliesOnHeartbeats) {
  constexpr Node kPerHost = 4, kWaiter = 0, kQuitter = kPerHost;
  for (const std::uint64_t seed : {1, 2, 3, 4, 5}) {
    Cluster cluster(
        {.topology = {.nodes_per_host = kPerHost}, .settings = {.detours = false}, .phantom_peers = 4000, .seed = seed},
        2 * kPerHost);
    for (Node node = kPerHost; node-- > 0;) {
      cluster[node].start(cluster.now(), [&, node] { return cluster[node].send(kPerHost + node, 1, {}); });
      cluster.run_for(10s);
    }
    auto& faults = cluster.world_of(0).network.network_faults();
    faults.add_cut({kQuitter, kWaiter, cluster.now(), cluster.now() + 20s});
    cluster[kQuitter].start(cluster.now(), [&] { return cluster[kQuitter].send(kWaiter, 1, {}); });
    cluster.run_for(20s);
    ASSERT_EQ(cluster[kQuitter].pending(), 0U) << seed;
    cluster.run_for(30s);
    EXPECT_EQ(cluster[kWaiter].pending(), 0U) << seed;
    EXPECT_EQ(cluster.failures(), 4U) << seed;  // A send and an event at each end.
  }
}

}  // namespace
}  // namespace sennit::sim
