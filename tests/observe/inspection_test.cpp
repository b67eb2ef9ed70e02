// `Endpoint::inspect`, from within the process.
#include <gmock/gmock.h>

#include <thread>

#include "base/socket_address.hpp"
#include "providers/udp/socket.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(Inspection, AnAgeCountsFromThePostEvenAfterALongSleep) {
  Node node(private_settings("udp"));
  std::this_thread::sleep_for(1s);
  const Time before = std::chrono::steady_clock::now();
  node.endpoint.receive(kAnyPeer, 7, {}).check();
  const InspectedOperation receive = node.endpoint.inspect().waiting.at(0);
  EXPECT_EQ(receive.what, "receive from any peer, tag 0x7");
  EXPECT_LT(receive.age_ms * 1ms, std::chrono::steady_clock::now() - before + 500ms);
}

TEST(Inspection, TheClockOfAgesGoesOnWhenABusyCallerLeaves) {
  const Settings settings = private_settings("udp");
  Node node(settings), peer(settings);
  const Peer to = node.peers.insert(peer.endpoint.address());
  for (int i = 0; i < 100; ++i) {
    peer.endpoint.receive(kAnyPeer, 1, {}).check();
    node.finish(node.endpoint.send(to, 1, {}));
  }
  node.endpoint.receive(kAnyPeer, 1, {}).check();
  std::this_thread::sleep_for(1s);
  node.endpoint.receive(kAnyPeer, 2, {}).check();
  const Inspection seen = node.endpoint.inspect();
  EXPECT_EQ(seen.waiting.at(0).what, "receive from any peer, tag 0x1");
  EXPECT_GE(seen.waiting.at(0).age_ms, seen.waiting.at(1).age_ms + 500);
}

TEST(Inspection, DoesNotBlameAMissingReceiveForASilentPeer) {
  Node node(private_settings("udp"));
  const Endpoint deaf(node.domain);
  node.endpoint.send(node.peers.insert(deaf.address()), 1, {}).check();
  const Inspection seen = node.endpoint.inspect();
  EXPECT_EQ(seen.waiting.at(0).waits_for, "no answer from the peer");
  EXPECT_THAT(seen.worst_peers.at(0).trouble, HasSubstr("has not answered our handshake"));
  node.endpoint.close(0s);
}

TEST(Inspection, ListsTheOldestOfManyAndTheLossiestPeerFirst) {
  Settings settings = private_settings("udp");
  Node quiet(settings), busy(settings);
  settings.inject_loss = 10;
  Node node(settings);
  std::vector<char> data(1 << 20);
  for (Node* peer : {&quiet, &busy}) {
    peer->endpoint.receive(kAnyPeer, 1, data).check();
    const std::vector<char> sent(peer == &busy ? data.size() : 1);
    for (int i = 0; i < (peer == &busy ? 20 : 0); ++i) peer->endpoint.receive(kAnyPeer, 1, data).check();
    const Peer to = node.peers.insert(peer->endpoint.address());
    for (int i = 0; i < (peer == &busy ? 21 : 1); ++i) node.finish(node.endpoint.send(to, 1, sent));
  }
  node.endpoint.receive(kAnyPeer, 0, {}, {.context = &node}).check();
  node.endpoint.receive(kAnyPeer, 1, {}).check();
  node.endpoint.cancel(&node);
  std::this_thread::sleep_for(50ms);
  // This also winds the rough clock of ages, which stands still for as long as the progress thread gets no core.
  EXPECT_GE(node.endpoint.inspect().waiting.at(0).age_ms, 48U);
  for (Tag tag = 2; tag < 100; ++tag) node.endpoint.receive(kAnyPeer, tag, {}).check();

  const Inspection seen = node.endpoint.inspect();
  EXPECT_EQ(seen.waiting.size(), 16U);
  EXPECT_EQ(seen.waiting.at(0).what, "receive from any peer, tag 0x1");
  EXPECT_EQ(seen.worst_peers.at(0).address, busy.endpoint.address());
  EXPECT_EQ(seen.worst_peers.at(0).retransmissions + seen.worst_peers.at(1).retransmissions,
            seen.statistics.retransmissions);
}

TEST(Inspection, CountsWhatTheKernelAndTheAdapterDropped) {
  for (const std::string provider : {"udp", "direct"}) {
    Settings settings = private_settings(provider);
    settings.direct_ring = 8;
    settings.socket_bytes = 64 << 10;
    Fabric fabric(settings);
    Domain domain(fabric);
    AddressVector peers(domain);
    CompletionQueue queue(domain);
    Endpoint endpoint(domain);  // Until it is enabled, nobody takes its packets.
    const udp::Socket socket(settings);
    const auto to = SocketAddress::from(endpoint.address());
    const std::vector<char> noise(30'000);
    for (int i = 0; i < 1000; ++i) {
      sendto(socket.descriptor(), noise.data(), noise.size(), 0, &to.generic, to.size());
      if (provider == "direct") std::this_thread::sleep_for(1ms);
    }
    endpoint.enable(peers, {&queue, &queue});
    endpoint.close();
    EXPECT_GT(provider == "udp" ? endpoint.statistics().dropped_by_kernel : endpoint.statistics().dropped_by_adapter,
              0U);
  }
}

}  // namespace
}  // namespace sennit::test
