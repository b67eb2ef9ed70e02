#include "reliable/packet_protection.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

/// The receiving end of an encrypted session, between our incarnation 1 and the peer's incarnation 2.
struct EncryptedSession : ::testing::Test {
  bool accepts(std::uint64_t packet_number) {
    std::array<std::byte, wire::Header::kBytes + wire::PacketKey::kTrailerBytes> bytes{};
    wire::PacketKey(key, {session.peer_nonce, session.nonce, 2, 1}).seal(bytes, packet_number);
    EXPECT_TRUE(state.in.open(bytes, bytes.size()).is_intact(0));
    const bool is_latest = protection.is_latest(bytes, state), is_new = protection.admit(bytes, 1, state) == 1;
    EXPECT_TRUE(is_new || !is_latest);
    return is_new;
  }

  const Secret key = Secret::from_text("a job's key");
  Session session{.nonce = 10, .peer_nonce = 20, .peer_incarnation = 2, .state = Session::State::open};
  PacketProtection protection{true, key, 1};
  PacketProtection::State state = protection.resume(session);
};

TEST_F(EncryptedSession, AReplayIsRefusedEvenAfterTheSessionHasBeenIdle) {
  EXPECT_TRUE(accepts(5));
  EXPECT_FALSE(accepts(5));
  PacketProtection::suspend(session, state);
  state = protection.resume(session);
  EXPECT_FALSE(accepts(5));
  EXPECT_TRUE(accepts(6));
}

TEST_F(EncryptedSession, ThePeersPacketNumbersMayStartAgainInANewSession) {
  ASSERT_TRUE(accepts(5));
  PacketProtection::suspend(session, state);
  protection.restart(session, nullptr);
  state = protection.resume(session);
  EXPECT_TRUE(accepts(0));
}

TEST_F(EncryptedSession, NumbersThatALaneHasReservedAreNotUsedAgainAfterTheSessionHasBeenIdle) {
  const std::uint64_t reserved = protection.take_numbers(44, state);
  PacketProtection::suspend(session, state);
  state = protection.resume(session);
  EXPECT_GE(protection.take_numbers(1, state), reserved + 44);
}

TEST_F(EncryptedSession, ThatIsReplacedWhileActiveGetsTheNewKeys) {
  ASSERT_TRUE(accepts(5));
  ++session.peer_nonce;
  protection.restart(session, &state);
  EXPECT_TRUE(accepts(0));
  EXPECT_EQ(state.out.key_id(), wire::BurstCodec(key, {10, 21, 1, 2}).key_id());
}

}  // namespace
}  // namespace sennit::reliable
