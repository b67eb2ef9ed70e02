#include "transport/rate_contract.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDeadline = 8500ms;

/// Two processes of one machine in a job of 8,000, and two peers on another machine.
struct Contract : testing::Test {
  RateContract::Setting setting(std::uint32_t phantom_peers) {
    return {.peers = &peers,
            .job_size = 8000,
            .phantom_peers = phantom_peers,
            .incarnation_of = [](PeerIndex) { return 1; },
            .open_shared = [this] { return &shared; }};
  }

  std::vector<std::uint64_t> words = std::vector<std::uint64_t>(4096);
  SharedLiveness shared{words};
  PeerTable peers;
  const PeerIndex peer = peers.intern(Address::ipv4(0x0a000001, 7000));
  const PeerIndex other = peers.intern(Address::ipv4(0x0a000001, 7001));
  RateContract we{kDeadline, setting(0)}, neighbour{kDeadline, setting(0)};
  const Time start{100h};
  const RateContract::Evidence silent{start, start, 2s, {}};
};

TEST_F(Contract, OnlyAProbeThatCanProveLifePostponesOtherLocalProcessesKeepalives) {
  neighbour.sent_probe(peer, false, start + 2s);
  EXPECT_LE(we.keepalive_due(peer, silent, start + 2s), start + 2s);
  neighbour.sent_probe(peer, true, start + 2s);
  EXPECT_GT(we.keepalive_due(peer, silent, start + 2s), start + 2s);
}

TEST_F(Contract, AProcessAsksForItselfOnceAHubsSuccessorHasAnsweredItsNeighbour) {
  const Time now = start + 2s;
  neighbour.sent_probe(peer, true, now);
  ASSERT_GT(we.keepalive_due(peer, silent, now), now);
  for (const std::uint64_t incarnation : {SharedLiveness::kAnyIncarnation, std::uint64_t{2}})
    shared.note_proof(peers.address_of(peer), incarnation, now);
  EXPECT_LE(we.keepalive_due(peer, silent, now), now);
  we.sent_probe(peer, true, now);
  EXPECT_GT(we.keepalive_due(peer, silent, now), now + 250ms);
}

TEST_F(Contract, AHubThatIsAskedLateIsRetriedAtOnceAndGetsNoLaterDeadline) {
  const Time woke = start + 9s;
  we.sent_probe(peer, true, woke);
  EXPECT_LT(we.keepalive_due(peer, {start, woke - 100ms, {}, {}}, woke), woke + 100ms);
  we.check_port(peer, {start, woke + 1400ms, {}, {}}, woke + 1400ms);
  EXPECT_EQ(we.singled_out_since(peer), start);
}

TEST_F(Contract, APeerThatIsNoLongerAHubIsNoLongerSingledOut) {
  we.sent_probe(peer, true, start + 3500ms);
  we.check_port(peer, {start, start + 3600ms, {}, {}}, start + 3600ms);
  ASSERT_EQ(we.singled_out_since(peer), start);
  we.take_advertised(peer, 10ms);
  const Time answered = start + 3700ms;
  EXPECT_GE(we.keepalive_due(peer, {answered, answered, {}, {}}, answered), answered + we.shortest_interval());
}

TEST_F(Contract, AKeepaliveComesDueWithTheLongestPeerTimeout) {
  RateContract patient{24h, {}};
  patient.sent_probe(peer, true, start);
  const Time due = patient.keepalive_due(peer, {start, start, {}, {}}, start);
  EXPECT_LE(patient.keepalive_due(peer, {start, start, due - start, {}}, due), due);
}

TEST_F(Contract, APeerThatHasNeverAnsweredIsRetriedAsUnderLossInTheSecondHalfOfTheDeadline) {
  we.sent_probe(peer, true, start + 5s);
  EXPECT_LT(we.keepalive_due(peer, {start, start, 5s, {}}, start + 5s), start + 5300ms);
}

TEST_F(Contract, AProcessThatItsNeighboursNoLongerCoverIsRetriedAsUnderLoss) {
  we.take_advertised(peer, 5s);
  const Time covered_until = we.vouching_ends(peer, start, start), now = covered_until + 2s;
  we.sent_probe(peer, true, now);
  EXPECT_LT(we.keepalive_due(peer, {start, covered_until, 2s, {}}, now), now + 300ms);
}

TEST_F(Contract, AfterALostKeepaliveRetriesHurryWhileTheLongestOutageCanStillBeSurvived) {
  we.sent_probe(peer, true, start + 1s);
  neighbour.answered(peer, start + 1200ms, true, start + 1201ms);
  we.keepalive_due(peer, {start, start + 1200ms, 300ms, {}}, start + 1500ms);
  const auto wait_after = [&](Duration silence) {
    const Time now = start + 1200ms + silence;
    we.sent_probe(peer, true, now);
    return we.keepalive_due(peer, {start, start + 1200ms, silence, {}}, now) - now;
  };
  EXPECT_LT(wait_after(3s), 100ms);
  EXPECT_GT(wait_after(4s), 200ms);
}

TEST_F(Contract, ALateAnswerToALaterKeepaliveDoesNotShowThatOursWasLost) {
  we.sent_probe(peer, true, start + 1s);
  neighbour.answered(peer, start + 1200ms, true, start + 2s);
  we.keepalive_due(peer, {start, start + 1200ms, 1500ms, {}}, start + 2700ms);
  const Time now = start + 4200ms;
  we.sent_probe(peer, true, now);
  EXPECT_GT(we.keepalive_due(peer, {start, start + 1200ms, 3s, {}}, now), now + 500ms);
}

TEST_F(Contract, AnOverdueKeepaliveThatIsAnsweredAtTheFirstTryShowsNoLoss) {
  const Time asked = start + 2s, now = asked + 3s;
  we.keepalive_due(peer, silent, asked);
  ASSERT_TRUE(we.admit_keepalive(peer, silent, asked));
  we.keepalive_due(peer, silent, asked);
  we.answered(peer, asked, true, asked + 1ms);
  we.sent_probe(peer, true, now);
  EXPECT_GT(we.keepalive_due(peer, {asked, asked, 3s, {}}, now), now + 500ms);
}

TEST_F(Contract, TheProcessesOfAnOverloadedMachineShareOneBudgetOfCopies) {
  for (std::uint16_t port = 1; port < 32; ++port) shared.note_awake(port, 1, start);
  we.note_overload(start);
  const auto copies_from = [&](RateContract& contract) {
    int copies = 0;
    for (Time now = start; now < start + 1s; now += 1ms) copies += contract.copies_of_answer(peer, now) - 1;
    return copies;
  };
  EXPECT_NEAR(32 * copies_from(we), copies_from(neighbour), 32);
}

TEST_F(Contract, AnOverloadedHubAsksOnlyOtherHubsForCopies) {
  RateContract hub(kDeadline, setting(8000));
  const Time now = start + 2s;
  hub.take_advertised(peer, 10ms);
  for (const PeerIndex each : {peer, other}) {
    hub.admit_keepalive(each, silent, now);
    hub.keepalive_due(each, silent, now);
  }
  EXPECT_TRUE(hub.flags_retry(peer, now));
  hub.note_overload(now);
  EXPECT_FALSE(hub.flags_retry(peer, now));
  EXPECT_TRUE(hub.flags_retry(other, now));
}

TEST_F(Contract, AnOverloadedMachineIsAskedAsOneProcessWouldBeUntilTheOverloadIsADeadlineOld) {
  RateContract busy(kDeadline, setting(100));
  const Duration own = busy.advertised_gap();
  for (std::uint16_t port = 1; port < 8; ++port) shared.note_awake(port, 1, start);
  busy.note_overload(start);
  EXPECT_EQ(busy.advertised_gap(), 2 * 8 * own);  // Its own questions cross the link too.
  for (Time now = start; now < start + kDeadline + 1s; now += 100ms) busy.mark_awake(now);
  EXPECT_EQ(busy.advertised_gap(), own);
}

TEST_F(Contract, AProcessThatIsBehindWidensItsGapAndSendsNoCopies) {
  RateContract root(kDeadline, setting(1000));
  const Duration own = root.advertised_gap();
  ASSERT_GT(root.copies_of_answer(peer, start), 1);
  root.note_read(start, start + 200ms);
  root.note_read(start + 210ms, start + 410ms);
  EXPECT_EQ(root.advertised_gap(), 4 * own);
  EXPECT_EQ(root.copies_of_answer(peer, start + 410ms), 1);
  for (Time now = start + 410ms; now < start + kDeadline + 2s; now += 100ms) root.mark_awake(now);
  EXPECT_EQ(root.advertised_gap(), own);
}

TEST_F(Contract, AProcessThatIsBehindGivesEachMachineThreeTurnsInADeadline) {
  EXPECT_FALSE(we.takes_machines_turn(peer, start));
  we.note_read(start, start + 200ms);
  we.note_read(start + 210ms, start + 410ms);
  EXPECT_TRUE(we.takes_machines_turn(peer, start + 1s));
  EXPECT_FALSE(we.takes_machines_turn(other, start + 2s));
  EXPECT_TRUE(we.takes_machines_turn(other, start + 4s));
}

TEST_F(Contract, AProcessThatWasPausedOnceIsNotBehind) {
  for (Time arrived = start; arrived < start + 4s; arrived += 10ms) we.note_read(arrived, start + 4s);
  we.note_read(start + 4001ms, start + 4002ms);
  EXPECT_FALSE(we.behind(start + 4002ms));
}

TEST_F(Contract, AProcessThatKeepsUpBetweenItsPausesIsNotBehind) {
  for (Time paused = start; paused < start + 6s; paused += 2s) {
    we.note_read(paused, paused + 1500ms);
    EXPECT_FALSE(we.behind(paused + 1500ms));
  }
}

TEST_F(Contract, OnlyABacklogMakesTheSocketABottleneck) {
  Time now = start;
  const auto is_bottleneck_after = [&](Duration wait) {
    const Time arrived = now + 1ms;
    now = arrived + wait;
    we.note_read(arrived, now);
    return we.socket_is_bottleneck(arrived, now);
  };
  for (const Duration wait : {300ms, 300ms, 700ms, 300ms, 700ms}) EXPECT_FALSE(is_bottleneck_after(wait));
  EXPECT_TRUE(is_bottleneck_after(700ms));
  we.note_caught_up();
  EXPECT_FALSE(is_bottleneck_after(700ms));
}

TEST_F(Contract, AHubThatSaysItIsBehindIsSparedByTheWholeMachineForItsGap) {
  we.take_advertised(peer, 2s);
  const Time covered_until = we.vouching_ends(peer, start, start);
  neighbour.take_advertised(peer, 10s);
  neighbour.peer_is_behind(peer, start);
  we.keepalive_due(peer, silent, start);
  we.heed_neighbours(peer, start);
  EXPECT_GT(we.vouching_ends(peer, start, start), covered_until + 10s);
  EXPECT_TRUE(we.spares(peer, start + 9s));
  EXPECT_FALSE(we.spares(peer, start + 11s));
  EXPECT_FALSE(we.spares(other, start));
}

TEST(ProbeBudget, AnEndpointThatHearsNothingProbesLittleHoweverManyPeersItHas) {
  RateContract contract(kDeadline, {});
  const Time start{100h};
  const auto probes_in_a_second = [&](Time from, bool answered) {
    int probes = 0;
    for (int i = 0; i < 5000; ++i) {
      if (!contract.admit_probe(PeerIndex(i % 250), start, from + i * 200us)) continue;
      ++probes;
      if (answered && probes % 2 == 0) contract.earn_probes();
    }
    return probes;
  };
  EXPECT_LT(probes_in_a_second(start + 1s, false), 200);
  EXPECT_GT(probes_in_a_second(start + 2s, true), 4000);
}

/// Retries thousands of dead peers, of which `silence` of the deadline is used up. Returns how many of ten probes and
/// ten retries then leave for a live one. Either that one is in touch, or the dead are.
int questions_beside_the_dead(bool live_is_in_touch, Duration silence) {
  constexpr int kDead = 5000;
  const PeerIndex live{kDead};
  const Time start{100h};
  RateContract contract(kDeadline, {});
  for (int i = 0; i <= kDead; ++i) {
    if ((i == kDead) == live_is_in_touch) contract.take_advertised(PeerIndex(i), 10ms);
  }
  const auto retries = [&](PeerIndex peer, Duration used_up, Time now) {
    const RateContract::Evidence evidence{start, start, used_up, {}};
    contract.keepalive_due(peer, evidence, now);
    return contract.admit_keepalive(peer, evidence, now);
  };
  int questions = 0;
  for (int i = 1; i <= 10 * kDead; ++i) {
    const Time now = start + 2s + i * 80us;
    retries(PeerIndex(i % kDead), silence, now);
    if (i % kDead != 0) continue;
    questions += contract.admit_probe(live, now - 10ms, now) ? 1 : 0;
    questions += retries(live, 3s, now) ? 1 : 0;
  }
  return questions;
}

TEST(ProbeBudget, PeersThatAreInTouchAndThoseThatAreNotLeaveEachOtherTheirRetries) {
  for (const Duration silence : {3s, 8s}) {
    EXPECT_EQ(questions_beside_the_dead(true, silence), 20);
    EXPECT_EQ(questions_beside_the_dead(false, silence), 20);
  }
}

TEST_F(Contract, AnAnswerToAnotherLocalProcessDoesNotProlongOurHandshake) {
  neighbour.answered(peer, start, false, start + 1ms);
  EXPECT_EQ(shared.last_proof(peers.address_of(peer), SharedLiveness::kAnyIncarnation, start + 1s),
            SharedLiveness::kUnknown);
}

TEST_F(Contract, APeerThatTheRollCallLeavesOutDoesNotTakeItsMachinesTurn) {
  RateContract hub(kDeadline, setting(8000));
  hub.machine_answered(peer, start, start + 1ms);
  hub.admit_keepalive(other, {start - 3s, start - 3s, 5s, {}}, start + 2s);
  EXPECT_LE(hub.keepalive_due(peer, silent, start + 2s), start + 2s);
}

TEST_F(Contract, ProbesToADeadPeerDoNotStarveOtherPeersOnItsMachine) {
  RateContract hub(kDeadline, setting(8000));
  const Time now = start + 2s;
  hub.admit_keepalive(other, silent, now);
  EXPECT_GE(hub.keepalive_due(other, silent, now) - now, (hub.keepalive_due(peer, silent, now) - now) * 6 / 5);
  hub.admit_keepalive(other, {start - 5s, start - 5s, 8s, {}}, now + 1s);
  EXPECT_LE(hub.keepalive_due(peer, silent, now + 1s), now + 1s);
}

TEST_F(Contract, APacketIsRepeatedAtOnceWhenALaterOneOfTheMachineHasBeenAnswered) {
  ASSERT_TRUE(neighbour.admit_probe(peer, start, start + 1s));
  EXPECT_FALSE(we.admit_probe(peer, start, start + 1100ms));
  neighbour.answered(peer, start + 1s, true, start + 1100ms);
  EXPECT_TRUE(we.admit_probe(peer, start, start + 1100ms));
}

}  // namespace
}  // namespace sennit
