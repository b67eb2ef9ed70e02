// An exit is reported at once if another process is left on its machine to prove it, and a firewall proves nothing.
#include <thread>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

constexpr const char* kRejectUdp =
    "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; };"
    " add rule ip wall in iifname eth0 meta l4proto udp reject'";
constexpr const char* kDropIcmp =
    "nft 'add table ip wall; add chain ip wall out { type filter hook output priority 0; };"
    " add rule ip wall out meta l4proto icmp drop'";

class TwoMachines : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    SENNIT_SKIP_WITHOUT_NETLAB();
    if (std::system("command -v nft >/dev/null") != 0) GTEST_SKIP() << "needs nft";
    lab_.emplace(2);
    settings_.interface = "eth0";
  }
  /// A process of the job on the second machine, which does nothing.
  std::function<void(const Channel&)> bystander(const EndpointOptions& options = {}) {
    return [this, options](const Channel& test) {
      lab_->enter(1);
      Node node(settings_, options);
      node.endpoint.receive(kAnyPeer, 1, {}).check();
      test.put(node.endpoint.address());
      test.get();
    };
  }

  Settings settings_ = private_settings(GetParam());
  std::optional<Netlab> lab_;
};
INSTANTIATE_TEST_SUITE_P(Over, TwoMachines, testing::Values("udp", "direct"),
                         [](const auto& info) { return std::string(info.param); });

TEST_P(TwoMachines, AFirewallThatRejectsPacketsForThreeSecondsFailsNothing) {
  const auto side = [&](int host) {
    return [&, host](const Channel& test) {
      lab_->enter(host);
      Node node(settings_, {.peers_have_started = true});
      meet(test, node);
      for (int round = 0; round < 2; ++round) {
        node.endpoint.receive(kOther, 1, {}).check();
        node.endpoint.send(kOther, 1, {}).check();
        node.finish(2);
        test.put();
        test.get();
      }
    };
  };
  Process first(side(0)), second(side(1));
  introduce(first, second);
  first.channel().get(), second.channel().get();
  lab_->run(std::string("on 1 ") + kRejectUdp);
  first.channel().put(), second.channel().put();
  std::this_thread::sleep_for(3s);
  lab_->run("on 1 nft delete table ip wall");
  first.channel().get(), second.channel().get();
  first.channel().put(), second.channel().put();
  first.join(), second.join();
}

TEST_P(TwoMachines, ANeighbourProvesACrashUnderEncryptionAndLossAndWithoutIcmp) {
  settings_.encrypt = true;
  lab_->run(std::string("on 1 ") + kDropIcmp);
  lab_->run("loss 10");
  Process victim(bystander()), neighbour(bystander());
  const auto address = victim.channel().get<Address>();
  neighbour.channel().get<Address>();
  Process survivor([&](const Channel& test) {
    lab_->enter(0);
    Node node(settings_), stranger(settings_, {.peers_have_started = true});
    node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
    node.endpoint.receive(kOther, 2, {}).check();
    test.put();
    EXPECT_EQ(node.next().status, Errc::peer_exited);
    EXPECT_EQ(stranger.outcome(stranger.endpoint.send(stranger.peers.insert(address), 1, {})), Errc::peer_exited);
  });
  survivor.channel().get();
  victim.kill();
  survivor.join();
}

TEST_P(TwoMachines, APausedWitnessKeepsNoReplacementFromItsAddress) {
  Process victim(bystander()), neighbour(bystander());
  const auto address = victim.channel().get<Address>();
  neighbour.channel().get<Address>();
  Process survivor([&](const Channel& test) {
    lab_->enter(0);
    Node node(settings_);
    node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
    node.endpoint.receive(kOther, 2, {}).check();
    test.put();
    EXPECT_EQ(node.next().status, Errc::peer_exited);
    test.put();
    test.get();
    node.finish(node.endpoint.send(kOther, 1, {}));
  });
  survivor.channel().get();
  victim.kill();
  survivor.channel().get();
  neighbour.pause();
  Process replacement(bystander({.address = address}));
  replacement.channel().get<Address>();
  Process rival([&](const Channel& /*test*/) {
    lab_->enter(1);
    EXPECT_THROW(Node(settings_, {.address = address}), Error);
  });
  rival.join();
  neighbour.resume();
  survivor.channel().put();
  survivor.join();
}

}  // namespace
}  // namespace sennit::test
