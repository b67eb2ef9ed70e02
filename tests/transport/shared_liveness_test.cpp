#include "transport/shared_liveness.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

using namespace std::chrono_literals;

struct SharedNotes : testing::Test {
  std::vector<std::uint64_t> words = std::vector<std::uint64_t>(4096);
  SharedLiveness writer{words}, reader{words};
  const Address peer = Address::ipv4(0x0a000001, 7000);
  const Time now{100h};
};

TEST_F(SharedNotes, AProofCountsOnlyForItsOwnAddressAndIncarnation) {
  writer.note_proof(peer, 5, now - 1s);
  EXPECT_EQ(reader.last_proof(peer, 5, now), now - 1s);
  EXPECT_EQ(reader.last_proof(peer, 6, now), SharedLiveness::kUnknown);
  EXPECT_EQ(reader.last_proof(Address::ipv4(0x0a000001, 7001), 5, now), SharedLiveness::kUnknown);
}

TEST_F(SharedNotes, AnOlderProofDoesNotReplaceANewerOne) {
  writer.note_proof(peer, 5, now - 1s);
  writer.note_proof(peer, 5, now - 2s);
  EXPECT_EQ(reader.last_proof(peer, 5, now), now - 1s);
}

TEST_F(SharedNotes, AProofWhoseTimeHasWrappedIsIgnoredAndReplaced) {
  writer.note_proof(peer, 5, now);
  const Time later = now + 24h * 10;
  EXPECT_EQ(reader.last_proof(peer, 5, later), SharedLiveness::kUnknown);
  writer.note_proof(peer, 5, later);
  EXPECT_EQ(reader.last_proof(peer, 5, later), later);
}

TEST_F(SharedNotes, AProcessThatStopsRefreshingItsMarkIsNoLongerListedAsAlive) {
  writer.note_awake(7000, 1, now - 5s);
  writer.note_awake(7001, 2, now - 500ms);
  writer.note_awake(7001 + 512, 3, now);
  const auto awake = reader.awake(0, now);
  ASSERT_EQ(awake.size(), 2U);
  EXPECT_EQ(awake[0].port, 7001);
  EXPECT_GE(awake[0].age, 500ms);
  EXPECT_EQ(awake[1].incarnation, 3U);
}

}  // namespace
}  // namespace sennit
