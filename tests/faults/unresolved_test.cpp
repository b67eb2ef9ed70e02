// The kernel keeps packets for a machine that does not answer ARP, and counts them against the socket that sent them.
// That socket serves every peer.
#include <thread>

#include "faults/scene.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

constexpr std::uint32_t kFirstAbsentHost = 0x0ac9'8000;  // 10.201.128.0, in the lab's subnet.
constexpr std::uint32_t kAbsentHosts = 400;

class UnresolvedPeers : public testing::TestWithParam<const char*> {};

/// Exchanges messages with the other rank until every send to an absent host has failed.
void lead(Node& node) {
  for (std::uint32_t host = 0; host < kAbsentHosts; ++host) {
    node.endpoint.send(node.peers.insert(Address::ipv4(kFirstAbsentHost + host, 4000)), 1, {}).check();
  }
  for (std::uint32_t failed = 0, round = 0; failed < kAbsentHosts; ++round) {
    const Buffer message = pattern(300'000, round);
    node.endpoint.send(kOther, round, message).check();
    Completion done = node.next();
    for (; done.peer != kOther; done = node.next(), ++failed) EXPECT_EQ(done.status, Errc::peer_unreachable);
    done.check();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  node.finish(node.endpoint.send(kOther, 0, {}));
}

void follow(Node& node) {
  Buffer buffer(300'000);
  for (Tag round = 0; node.finish(node.endpoint.receive(kOther, 0, buffer, {.ignore = kAnyTag})).size > 0; ++round) {
    EXPECT_TRUE(buffer == pattern(buffer.size(), round));
  }
}

TEST_P(UnresolvedPeers, DoNotBlockSendsToAHealthyPeerWithStockSocketBuffers) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(2);
  // Beyond the peer timeout rather than 3 s, so that a stall shows as a failure and no time need be measured.
  lab.run("on 0 sysctl -qw net.ipv4.neigh.eth0.mcast_solicit=30");
  Settings settings = private_settings(GetParam());
  settings.interface = "eth0";
  settings.socket_bytes = 208 << 10;
  Team::run(2, [&](const Team& team) {
    lab.enter(team.rank());
    Node node(settings);
    node.peers.insert(team.all_gather(node.endpoint.address())[1 - team.rank()]);
    team.rank() == 0 ? lead(node) : follow(node);
  });
}

INSTANTIATE_TEST_SUITE_P(, UnresolvedPeers, testing::Values("udp", "direct"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace sennit::test
