#include "reliable/loss/probe_pacer.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 8500ms;
constexpr Time kStart{100h};
constexpr std::uint32_t kPeers = 5000;

/// Two endpoints of one machine.
struct Pacing : ::testing::Test {
  Pacing() {
    for (std::uint32_t peer = 0; peer <= kPeers; ++peer) peers.intern(Address::ipv4(0x0a000000 + peer, 7000));
  }

  PeerTable peers;
  Statistics statistics;
  const NetworkEstimates network{PacketClock(statistics)};
  const link::MachineState::Pointer machine = link::MachineState::open({});
  ProbePacer we{peers, network, *machine, 0, kTimeout}, neighbour{peers, network, *machine, 0, kTimeout};
  const PeerIndex peer{kPeers};
};

TEST_F(Pacing, AnEndpointThatHearsNothingProbesLittleHoweverManyPeersItHas) {
  const auto probes_in_a_second = [&](Time from, bool answered) {
    int probes = 0;
    for (std::uint32_t i = 0; i < 5000; ++i) {
      const PeerIndex each{i % 250};
      const Time now = from + i * 200us;
      we.take_crowd(each, {1, 1});
      if (!we.admit_probe(each, kStart, now)) continue;
      if (++probes % 2 == 0 && answered) we.earn_probes(each, now, now);
    }
    return probes;
  };
  EXPECT_LT(probes_in_a_second(kStart + 1s, false), 200);
  EXPECT_GT(probes_in_a_second(kStart + 2s, true), 4000);
}

TEST_F(Pacing, TheBudgetAlsoHoldsForPeersThatHaveNeverBeenHeard) {
  const auto probes_in_a_second = [&](Time from, bool answered) {
    int probes = 0;
    for (std::uint32_t i = 0; i < 5000; ++i) {
      const Time now = from + i * 200us;
      if (!we.pay_for_probe(PeerIndex{i % 250}, now)) continue;
      if (++probes % 2 == 0 && answered) we.earn_probes(PeerIndex{i % 250}, now, now);
    }
    return probes;
  };
  EXPECT_LT(probes_in_a_second(kStart + 1s, false), 200);
  EXPECT_GT(probes_in_a_second(kStart + 2s, true), 4000);
}

class PacingBesideTheDead : public Pacing, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, PacingBesideTheDead, ::testing::Bool());

TEST_P(PacingBesideTheDead, PeersThatAreInTouchAndThoseThatAreNotLeaveEachOtherTheirProbes) {
  for (std::uint32_t each = 0; each <= kPeers; ++each) {
    if ((PeerIndex{each} == peer) == GetParam()) we.take_crowd(PeerIndex{each}, {4, 4});
  }
  int probes = 0;
  for (std::uint32_t i = 1; i <= 10 * kPeers; ++i) {
    const Time now = kStart + 2s + i * 80us;
    we.admit_probe(PeerIndex{i % kPeers}, kStart, now);
    if (i % kPeers != 0) continue;
    // One that has not been heard may have all of the job's packets to read first, which takes 12.5 ms.
    probes += we.admit_probe(peer, now - (GetParam() ? 10ms : 13ms), now) ? 1 : 0;
    probes += we.pay_for_probe(peer, now) ? 1 : 0;
  }
  EXPECT_EQ(probes, 20);
}

TEST_F(Pacing, APacketIsRepeatedAtOnceWhenALaterOneOfTheMachineHasBeenAnswered) {
  ASSERT_TRUE(neighbour.admit_probe(peer, kStart, kStart + 1s));
  EXPECT_FALSE(we.admit_probe(peer, kStart, kStart + 1100ms));
  neighbour.earn_probes(peer, kStart + 1s, kStart + 1100ms);
  EXPECT_TRUE(we.admit_probe(peer, kStart, kStart + 1100ms));
}

TEST_F(Pacing, NoWaitOutlastsTheRecordOfItsBeginningWithTheLongestPeerTimeout) {
  ProbePacer patient{peers, network, *machine, 0, 24h};
  patient.sent_probe(peer, kStart);
  EXPECT_NEAR((kStart - patient.last_probed(peer, kStart + 48h)) / 1s, 0, 3);
}

}  // namespace
}  // namespace sennit::reliable
