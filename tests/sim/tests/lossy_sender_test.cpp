#include <gtest/gtest.h>

#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

/// How long 24 MiB take over a sound path to a process that also receives from a host whose link has this `loss`.
/// With only two `receives`, the sound sender must also wait for one of the other's messages to end.
Duration time_beside(double loss, std::size_t receives = 2) {
  constexpr Node kReceiver = 0, kSound = 1, kLossy = 2;
  ScenarioOptions options;
  options.topology.round_trip = 10ms;
  options.topology.queue_bytes = 64 << 20;
  Cluster cluster(options, 3);
  cluster.set_climate({.bad_link_loss = loss, .bad_host = kLossy});
  std::vector<std::byte> source(24 << 20), sink(source.size());
  const auto keep_posted = [&](Node node, Time from, auto post) {
    cluster[node].start(from, [&member = cluster[node], post, least = node == kReceiver ? receives : 2] {
      if (member.pending() < least) post(member);
      return false;
    });
  };
  const Time start = cluster.now() + 3s;
  keep_posted(kReceiver, cluster.now(), [&](Member& member) { member.receive_any(sink), member.receive_any(sink); });
  keep_posted(kLossy, start - 1s, [&](Member& member) { member.send(kReceiver, 0, source); });
  cluster[kSound].start(start, [&] { return cluster[kSound].send(kReceiver, 0, source); });
  bool sent = false;
  cluster[kSound].on_completion = [&](const Completion&, Node) { sent = true; };
  cluster.run_until(100s, [&] { return sent; });
  EXPECT_EQ(cluster.failures(), 0U);
  return cluster.now() - start;
}

// The two senders share the window, hence the margin.
TEST(LossySender, LeavesASoundSenderItsShareOfTheWindow) {
  EXPECT_LT(time_beside(0.3) / 1ms, 4 * time_beside(0) / 1ms);
}

TEST(LossySender, HardlySlowsASoundSenderWhoseReceiveIsPosted) {
  EXPECT_LT(time_beside(0.3, 4) / 1ms, 2 * time_beside(0, 4) / 1ms);
}

}  // namespace
}  // namespace sennit::sim
