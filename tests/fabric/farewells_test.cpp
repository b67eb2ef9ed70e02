// What a peer's closing, moving or renumbering leaves behind.
#include <gtest/gtest.h>

#include <atomic>

#include "security/tap.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

TEST(Farewells, ACloseThatTimesOutStillTellsThePeerThatItClosed) {
  Settings settings = private_settings("udp");
  Node staying(settings);
  settings.providers = "tap";
  std::atomic<bool> cut = false;
  Node leaving(settings, {}, Tap::with([&](Bytes packet) {
                 if (cut && packet.size() > 500) packet.back() ^= std::byte{1};
               }));
  const Peer stayer = leaving.peers.insert(staying.endpoint.address());
  staying.endpoint.receive(staying.peers.insert(leaving.endpoint.address()), 2, {}).check();
  staying.endpoint.receive(kAnyPeer, 1, {}).check();
  leaving.finish(leaving.endpoint.send(stayer, 1, {}));
  staying.finish(1);
  cut = true;
  const std::vector<std::byte> never_arrives(800);
  leaving.endpoint.send(stayer, 3, never_arrives).check();
  EXPECT_EQ(leaving.endpoint.close(10ms).unconfirmed_peers, 1);
  EXPECT_EQ(staying.next().status, Errc::peer_closed);
}

TEST(Farewells, APeerThatClosedIsStillClosedThoughItHasNoWitness) {
  Settings settings = private_settings("udp");
  settings.peer_timeout = 1s;
  Node staying(settings), leaving(settings, {.address = Address::parse("127.0.0.3:0")});
  const Peer peer = staying.peers.insert(leaving.endpoint.address());
  leaving.endpoint.receive(kAnyPeer, 1, {}).check();
  staying.finish(staying.endpoint.send(peer, 1, {}));
  leaving.endpoint.close();
  EXPECT_EQ(staying.endpoint.next_event(kPatience).value().kind, PeerEvent::Kind::closed);
  EXPECT_EQ(staying.outcome(staying.endpoint.send(peer, 1, {})), Errc::peer_closed);
  EXPECT_EQ(staying.outcome(staying.endpoint.receive(peer, 1, {})), Errc::peer_closed);
}

class PutBackUnderANumber : public testing::Test {
 protected:
  Completion message_from(Node& sender) {
    sender.endpoint.inject(sender.peers.insert(receiver.endpoint.address()), 1, {}).check();
    return receiver.finish(receiver.endpoint.receive(kAnyPeer, 1, {}));
  }
  bool has_message() { return receiver.outcome(receiver.endpoint.peek(kAnyPeer, 1, PeekAction::look)).ok(); }

  const Settings settings = private_settings("udp");
  Node receiver{settings}, first{settings}, second{settings};
  const Peer peer = receiver.peers.insert(first.endpoint.address());
};

TEST_F(PutBackUnderANumber, AnOldIncarnationsMessagesFollowItsNumberToTheNewAddress) {
  const Completion early = message_from(first), late = message_from(first), new_message = message_from(second);
  receiver.endpoint.put_back(early, {}).check();
  receiver.peers.restarted(peer, second.endpoint.address()).check();
  ASSERT_TRUE(receiver.endpoint.put_back(late, {}).ok());
  ASSERT_TRUE(receiver.endpoint.put_back(new_message, {}).ok());
  for (const Completion& each : {early, late, new_message})
    EXPECT_EQ(receiver.finish(receiver.endpoint.receive(peer, 1, {})).claim, each.claim);
  EXPECT_FALSE(has_message());
}

TEST_F(PutBackUnderANumber, AMessageIsNotAscribedToTheNextPeerThatGetsItsSendersNumber) {
  const Completion message = message_from(first);
  receiver.peers.remove(peer).check();
  ASSERT_EQ(receiver.peers.insert(second.endpoint.address()), peer);
  EXPECT_EQ(receiver.endpoint.put_back(message, {}), Errc::unknown_peer);
  EXPECT_TRUE(receiver.endpoint.put_back(message_from(second), {}).ok());
}

TEST_F(PutBackUnderANumber, AMessageThatCameBeforeItsSenderGotTheNumberIsTaken) {
  second.endpoint.inject(second.peers.insert(receiver.endpoint.address()), 1, {}).check();
  receiver.await_message(kAnyPeer, 1);
  receiver.peers.replace(peer, second.endpoint.address()).check();
  EXPECT_TRUE(receiver.endpoint.put_back(receiver.finish(receiver.endpoint.receive(peer, 1, {})), {}).ok());
  EXPECT_TRUE(has_message());
}

TEST(Farewells, AnIncarnationThatWasNamedGoesWithItsNumber) {
  const Settings settings = private_settings("udp");
  for (const bool removes : {true, false}) {
    Node node(settings), old_incarnation(settings), elsewhere(settings);
    const Address address = old_incarnation.endpoint.address();
    const Peer peer = node.peers.insert(address, old_incarnation.endpoint.incarnation());
    old_incarnation.endpoint.close();
    (removes ? node.peers.remove(peer) : node.peers.replace(peer, elsewhere.endpoint.address())).check();
    Node newcomer(settings, {.address = address});
    newcomer.endpoint.receive(kAnyPeer, 1, {}).check();
    EXPECT_EQ(node.outcome(node.endpoint.send(node.peers.insert(address), 1, {})), Errc::ok);
  }
}

}  // namespace
}  // namespace sennit::test
