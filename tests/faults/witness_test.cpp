// An exit is reported at once if another process is left on its machine to prove it, and a firewall proves nothing.
#include <arpa/inet.h>

#include <fstream>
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

/// Binds a UDP socket that stays open until the process ends.
void occupy(const std::string& ip, int port) {
  const sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip.c_str())}};
  EXPECT_EQ(bind(socket(AF_INET, SOCK_DGRAM, 0), reinterpret_cast<const sockaddr*>(&local), sizeof local), 0);
}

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

// Sweeps alone would take over 0.1 s in half of the rounds.
TEST_P(TwoMachines, AKillIsReportedWithinATenthOfASecondWithoutALauncherThoughANeighbourIsPaused) {
  Process paused(bystander()), neighbour(bystander());
  paused.channel().get<Address>(), neighbour.channel().get<Address>();
  paused.pause();
  constexpr int kRounds = 9;
  Process survivor([&](const Channel& test) {
    lab_->enter(0);
    Node node(settings_);
    for (int round = 0; round < kRounds; ++round) {
      const Peer victim = node.peers.insert(test.get<Address>());
      node.finish(node.endpoint.send(victim, 1, {}));
      node.endpoint.receive(victim, 2, {}).check();
      test.put();
      EXPECT_EQ(node.next().status, Errc::peer_exited);
      test.put();
    }
  });
  int prompt = 0;
  for (int round = 0; round < kRounds; ++round) {
    Process victim(bystander());
    survivor.channel().put(victim.channel().get<Address>());
    survivor.channel().get();
    std::this_thread::sleep_for(400ms + round * 23ms);
    const auto killed = std::chrono::steady_clock::now();
    victim.kill();
    survivor.channel().get();
    prompt += std::chrono::steady_clock::now() - killed < 100ms ? 1 : 0;
  }
  EXPECT_GE(prompt, kRounds - 1);  // The test itself may wait for a core.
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

TEST_P(TwoMachines, LastWordsReachAPeerThoughAnotherSocketGetsThePortBeforeTheWitness) {
  constexpr std::uint64_t kWords = 77;
  Process neighbour(bystander());
  neighbour.channel().get<Address>();
  Process victim([&](const Channel& test) {
    lab_->enter(1);
    Node node(settings_);
    node.endpoint.leave_last_words(kWords);
    node.endpoint.receive(kAnyPeer, 1, {}).check();
    test.put(node.endpoint.address());
    test.get();
  });
  const auto address = victim.channel().get<Address>();
  Process survivor([&](const Channel& test) {
    lab_->enter(0);
    Node node(settings_);
    node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
    node.endpoint.receive(kOther, 2, {}).check();
    test.put();
    EXPECT_EQ(node.next().status, Errc::peer_exited);
    EXPECT_EQ(node.endpoint.last_words_of(kOther), kWords);
  });
  survivor.channel().get();
  neighbour.pause();
  victim.kill();
  Process stranger([&](const Channel& test) {
    lab_->enter(1);
    occupy(Netlab::ip_of(1), address.port);
    test.put();
    test.get();
  });
  stranger.channel().get();
  neighbour.resume();
  survivor.join();
}

TEST_P(TwoMachines, LastWordsAreFinalOnlyWithTheirProcessAndNoNewEndpointIsGivenTheirPort) {
  constexpr std::uint64_t kWords = 77;
  Process neighbour([&](const Channel& test) {
    lab_->enter(1);
    Node node(settings_);
    test.put();
    const auto address = test.get<Address>();
    node.peers.insert(address);
    // A witness needs its port to be free at every address, and an endpoint does not.
    for (int i = 0; i < 4; ++i) occupy("127.0.0.1", address.port + i);
    EXPECT_EQ(node.endpoint.last_words_of(kOther), std::nullopt);
    test.put();
    test.get();
    std::ofstream("/proc/sys/net/ipv4/ip_local_port_range") << address.port << ' ' << address.port + 3;
    for (int i = 0; i < 100; ++i) ASSERT_NE(Endpoint(node.domain, node.peers, node.queue).address(), address);
    EXPECT_EQ(node.endpoint.last_words_of(kOther), kWords);
  });
  neighbour.channel().get();
  Process victim([&](const Channel& test) {
    lab_->enter(1);
    settings_.port = 20000;  // Below those that have been drawn so far.
    Node node(settings_);
    node.endpoint.leave_last_words(kWords);
    test.put(node.endpoint.address());
    test.get();
  });
  const auto address = victim.channel().get<Address>();
  victim.pause();
  neighbour.channel().put(address);
  neighbour.channel().get();
  victim.kill();
  neighbour.channel().put();
  neighbour.join();
}

}  // namespace
}  // namespace sennit::test
