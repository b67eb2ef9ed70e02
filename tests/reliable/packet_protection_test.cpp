#include "reliable/packet_protection.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

/// The receiving end of an encrypted session, between our incarnation 1 and the peer's incarnation 2.
struct EncryptedSession : ::testing::Test {
  bool accepts(std::uint64_t packet_number) {
    std::array<std::byte, wire::Header::kBytes + wire::Cipher::kTrailerBytes> bytes{};
    wire::Cipher(key).encrypt({session.peer_nonce, session.nonce, 2, 1}, packet_number, bytes);
    Bytes packet = bytes;
    return protection.unseal(packet, session, numbers);
  }

  const Secret key = Secret::from_text("a job's key");
  Session session{.nonce = 10, .peer_nonce = 20, .peer_incarnation = 2, .state = Session::State::open};
  Statistics statistics;
  PacketProtection protection{true, key, 1, statistics};
  PacketProtection::Numbers numbers = protection.resume(session);
};

TEST_F(EncryptedSession, AReplayIsRefusedEvenAfterTheSessionHasBeenIdle) {
  EXPECT_TRUE(accepts(5));
  EXPECT_FALSE(accepts(5));
  PacketProtection::suspend(session, numbers);
  numbers = protection.resume(session);
  EXPECT_FALSE(accepts(5));
  EXPECT_TRUE(accepts(6));
  EXPECT_EQ(statistics.dropped_replayed, 2U);
}

TEST_F(EncryptedSession, ThePeersPacketNumbersMayStartAgainInANewSession) {
  ASSERT_TRUE(accepts(5));
  PacketProtection::suspend(session, numbers);
  PacketProtection::restart(session, nullptr);
  numbers = protection.resume(session);
  EXPECT_TRUE(accepts(0));
}

}  // namespace
}  // namespace sennit::reliable
