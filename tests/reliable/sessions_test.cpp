#include "reliable/session/sessions.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

// As after a rank's restart has been seen: the name is out of date, and only the holder of the seat is admitted.
TEST(Sessions, AMachineNeverVouchesForAStrangerAtTheAddressOfAnUnnamedPeer) {
  Options options{.job_key = Secret(Digest{}), .incarnation = 1};
  options.admits = [](PeerIndex, const Credentials& shown) { return shown.seat != 0; };
  PeerTable peers;
  const PeerIndex peer = peers.intern(Address::parse("127.0.0.1:2").value());
  Sessions sessions(options, Address::parse("127.0.0.1:1").value(), 1400, peers);

  EXPECT_EQ(sessions.awaited_incarnation(peer), std::nullopt);
  sessions[peer].peer_incarnation = 7;
  EXPECT_EQ(sessions.awaited_incarnation(peer), 7U);
  options.named_incarnation = [](PeerIndex) { return std::uint64_t{8}; };
  EXPECT_EQ(sessions.awaited_incarnation(peer), 8U);
  options.admits = [](auto...) { return true; };
  EXPECT_EQ(sessions.awaited_incarnation(peer), 0U);
}

}  // namespace
}  // namespace sennit::reliable
