#include "transport/peer_table.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

Address numbered(std::uint32_t number) { return Address::ipv4(0x0a000000 + number / 8, 7000 + number % 8); }

TEST(PeerTable, NumbersAreDenseAndSurviveGrowth) {
  constexpr std::uint32_t kPeers = 10'000;
  PeerTable peers;
  for (std::uint32_t i = 0; i < kPeers; ++i) ASSERT_EQ(peers.intern(numbered(i)), PeerIndex{i});
  for (std::uint32_t i = 0; i < kPeers; ++i) {
    ASSERT_EQ(peers.intern(numbered(i)), PeerIndex{i});
    ASSERT_EQ(peers.address_of(PeerIndex{i}), numbered(i));
  }
  EXPECT_EQ(peers.find(numbered(kPeers)), std::nullopt);
  EXPECT_EQ(peers.size(), kPeers);
}

TEST(PeerTable, OnlyNewCallersCountAgainstTheLimit) {
  PeerTable peers;
  const PeerIndex listed = peers.intern(numbered(0)), first_caller = peers.admit(numbered(1), 1).value();
  EXPECT_EQ(peers.admit(numbered(2), 1), std::nullopt);
  EXPECT_EQ(peers.admit(numbered(0), 1), listed);
  EXPECT_EQ(peers.admit(numbered(1), 1), first_caller);
  EXPECT_EQ(peers.size(), 2U);
}

TEST(PeerTable, ACallerThatIsListedMakesRoomForOneOther) {
  PeerTable peers;
  const PeerIndex listed = peers.intern(numbered(0)), first_caller = peers.admit(numbered(1), 1).value();
  for (const PeerIndex peer : {listed, first_caller, first_caller}) peers.note_listed(peer);
  EXPECT_TRUE(peers.admit(numbered(2), 1));
  EXPECT_EQ(peers.admit(numbered(3), 1), std::nullopt);
}

}  // namespace
}  // namespace sennit
