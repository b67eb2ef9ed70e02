#include "transport/liveness.hpp"

#include <gtest/gtest.h>

#include <optional>

#include "support/memory.hpp"

namespace sennit {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDeadline = 8500ms;
constexpr PeerIndex kPeer{0};

/// One watched peer, on virtual time.
class Watch : public testing::Test, Liveness::Subject {
 protected:
  Watch() { liveness.watch(kPeer, now); }

  void run_for(Duration span) {
    const Time end = now + span;
    while (liveness.next_deadline() <= end) liveness.run(now = std::max(now, liveness.next_deadline()), *this);
    now = end;
  }

  void run_once_after(Duration span) { liveness.run(now += span, *this); }

  Liveness liveness{kDeadline, 1, [this](PeerIndex, Time when) {
                      return machine_vouches ? std::optional(Liveness::Word{when - 500ms, port_blocked_since, false})
                                             : std::nullopt;
                    }};
  const Time start{1h};
  Time now = start;
  bool needed = true, answers = false;
  bool machine_vouches = false, has_spare_packets = true, has_data_in_flight = false, is_behind = false;
  Time port_blocked_since = kNever, data_missing_since = kNever;
  int probes = 0;
  std::optional<Time> given_up, found;

 private:
  bool needs(PeerIndex) const override { return needed; }
  bool awaits_answer(PeerIndex) const override { return has_data_in_flight; }
  Liveness::Asked ask(PeerIndex peer, const Liveness::Standing&, Time when) override {
    if (is_behind) return {.excused = true, .again = when + 500ms, .at_latest = when + 500ms};
    if (!has_spare_packets) return {.longest_gap = 1s, .again = when + 1s, .at_latest = when + 500ms};
    ++probes;
    if (answers) liveness.alive_at(peer, when);
    return {.sent = true, .again = when + liveness.interval() / 8};
  }
  std::optional<Time> found_at(PeerIndex) const override { return found; }
  Time missing_since(PeerIndex) const override { return data_missing_since; }
  void give_up(PeerIndex, Time when) override { given_up = when; }
};

TEST_F(Watch, ASilentPeerIsProbedOftenAndGivenUpAtTheDeadline) {
  run_for(1min);
  EXPECT_NEAR((given_up.value() - start) / 1ms, kDeadline / 1ms, 100);
  EXPECT_GT(probes, 50);
  EXPECT_FALSE(liveness.watching(kPeer));
}

TEST_F(Watch, ItsMachinesWordKeepsAPeerThatIsNeverAskedItself) {
  machine_vouches = true, has_spare_packets = false;
  run_for(1h);
  EXPECT_FALSE(given_up);
  machine_vouches = false;
  run_for(7s);
  EXPECT_FALSE(given_up);
  run_for(1500ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, ItsMachinesWordDoesNotKeepAPeerThatLeavesItsOwnQuestionsUnanswered) {
  machine_vouches = true;
  run_for(1min);
  EXPECT_NEAR((given_up.value() - start) / 1ms, kDeadline / 1ms, 100);
}

TEST_F(Watch, OnlyTheTimeInWhichAQuestionIsRepeatedCountsAgainstAPeerThatItsMachineVouchesFor) {
  machine_vouches = has_data_in_flight = true, has_spare_packets = false;
  run_for(1min);
  has_spare_packets = true;
  run_for(6s);
  EXPECT_FALSE(given_up);
  run_for(2500ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, TwoSecondsOfOverloadOrRationingDoNotPutTheErrorBeyondTenSeconds) {
  machine_vouches = true;
  for (const bool is_overload : {true, false}) {
    for (Duration before{}; before <= 8s; before += 250ms) {
      given_up.reset();
      liveness.watch(kPeer, now);
      run_for(before);
      is_behind = has_spare_packets = is_overload;
      run_for(2s);
      is_behind = false, has_spare_packets = true;
      run_for(8s - before);
      ASSERT_TRUE(given_up) << is_overload << ' ' << before / 1ms;
    }
  }
}

TEST_F(Watch, AnOutageAtAnyMomentOfALongOverloadFailsNothing) {
  has_data_in_flight = true;
  for (Duration before{}; before <= 20s; before += 100ms) {
    liveness.alive_at(kPeer, now);
    machine_vouches = is_behind = true;
    run_for(before);
    machine_vouches = is_behind = false;
    run_for(5s);
    machine_vouches = is_behind = true;
    run_for(20s);
    ASSERT_FALSE(given_up) << before / 1ms;
  }
}

TEST_F(Watch, APauseOfOursBeforeTheFirstQuestionDoesNotPutTheErrorBeyondTenSeconds) {
  machine_vouches = has_data_in_flight = true;
  now += 4s;
  run_for(6s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, PausesOfOursWhileAPeerCouldNotBeAskedTakeNothingFromItsDeadline) {
  machine_vouches = true, has_spare_packets = false;
  for (int i = 0; i < 10; ++i) run_once_after(2s);
  has_spare_packets = true;
  run_for(7s);
  EXPECT_FALSE(given_up);
}

TEST_F(Watch, NoMachinesWordCountsOnceOurOwnPortIsBlocked) {
  machine_vouches = true, has_spare_packets = false;
  run_for(1min);
  port_blocked_since = now - 2s;
  run_for(1min);
  EXPECT_NEAR((given_up.value() - port_blocked_since) / 1ms, kDeadline / 1ms, 100);
}

TEST_F(Watch, APeerThatAnswersIsSeldomProbedAndNeverGivenUp) {
  answers = true;
  run_for(1min);
  EXPECT_FALSE(given_up);
  EXPECT_LT(probes, 120);
}

TEST_F(Watch, TimeWithUnreadPacketsInOurQueueDoesNotCountAgainstAPeer) {
  liveness.set_unread(3s);
  run_for(11s);
  EXPECT_FALSE(given_up);
  liveness.set_unread({});
  run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, PacketsThatWereUnreadAtOneCheckPutNothingOffOnceTheyAreRead) {
  has_spare_packets = false;
  run_for(7800ms);
  liveness.set_unread(3s);
  run_once_after(4s);
  ASSERT_FALSE(given_up);
  liveness.set_unread({});
  run_for(100ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AnOlderProofOfLifeDoesNotShortenTheDeadline) {
  liveness.alive_at(kPeer, start + 2s);
  liveness.alive_at(kPeer, start + 1s);
  EXPECT_EQ(liveness.silence(kPeer, start + 3s), 1s);
}

TEST_F(Watch, APeerThatNothingWaitsForCostsNoTime) {
  needed = false;
  run_for(kDeadline);
  EXPECT_EQ(probes, 0);
  EXPECT_FALSE(given_up);
  EXPECT_EQ(liveness.next_deadline(), kNever);
}

TEST_F(Watch, AShortPauseOfOursDoesNotPutTheErrorBeyondTenSeconds) {
  run_for(1s);
  now += 4s;
  run_for(4s);
  EXPECT_FALSE(given_up);
  run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, TheBoundCountsFromWhenDataWentMissingThoughASmallAnswerFollowed) {
  data_missing_since = now;
  run_for(420ms);
  liveness.alive_at(kPeer, now);
  run_for(1s);
  now += 4s;
  run_for(1min);
  EXPECT_NEAR((given_up.value() - start) / 1ms, 9750, 20);
}

TEST_F(Watch, DataThatWentMissingLongBeforeAProofShortensNoSilence) {
  data_missing_since = now - 2s;
  run_for(1s);
  now += 4s;
  run_for(1min);
  EXPECT_NEAR((given_up.value() - start) / 1ms, 9750, 20);
}

TEST_F(Watch, ListeningThatWasDoneBeforeAPauseOfOursIsNotDoneAgain) {
  for (const Duration woke : {8500ms, 9500ms, 9750ms, 11'000ms}) {
    for (Duration stopped = 7250ms; stopped <= 8250ms; stopped += 250ms) {
      const Time began = now;
      given_up.reset();
      liveness.watch(kPeer, now);
      run_for(stopped);
      now = began + woke;
      run_for(10s);
      ASSERT_LT(given_up.value() - began, std::max<Duration>(10s, woke + 10ms));
    }
  }
}

TEST_F(Watch, AHarmlessOutageAndThenAPauseOfOursLeaveADistantPeerTimeToAnswer) {
  for (Duration outage{}; outage <= 5s; outage += 250ms) {
    liveness.alive_at(kPeer, now);
    run_for(outage);
    now += 9500ms - std::max<Duration>(outage, 1s);
    run_for(1400ms);
    ASSERT_FALSE(given_up) << outage / 1ms;
  }
}

TEST_F(Watch, AfterAPauseOfAlmostTenSecondsWeListenForOneToTwo) {
  run_for(1s);
  now += 9500ms;
  run_for(1s);
  EXPECT_FALSE(given_up);
  run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AStallAmidListeningPutsTheErrorOffByItsOwnLengthAtMost) {
  for (const Duration pause : {9s, 20s}) {
    const Duration listening = pause < 10s ? 1500ms : 5500ms;
    given_up.reset();
    liveness.watch(kPeer, now);
    const Time woke = now += pause;
    run_for(listening - 200ms);
    now += 750ms;
    run_for(10s);
    EXPECT_NEAR((given_up.value() - woke - listening) / 1ms, 700, 51);
  }
}

TEST_F(Watch, AProcessThatGetsOnlyMomentsOfACoreAsksOftenBeforeItGivesUp) {
  for (int i = 0; i < 100 && !given_up; ++i) run_once_after(2s);
  EXPECT_TRUE(given_up);
  EXPECT_GE(probes, 20);
}

TEST_F(Watch, TwoPausesOfFourAndAHalfSecondsInTurnFailNothing) {
  for (int i = 0; i < 200; ++i) {
    answers = true;
    run_for(4s + i * 13ms);
    answers = false;
    if (i % 2 == 0) run_for(4500ms);
    now += 4500ms;
    if (i % 2 != 0) run_for(4500ms);
  }
  EXPECT_FALSE(given_up);
}

TEST_F(Watch, TwoPausesOfFourSecondsInTurnFailNothingWithAPeerThatOnlyItsMachineVouchesFor) {
  has_spare_packets = false;
  for (int i = 0; i < 200; ++i) {
    machine_vouches = true;
    run_for(4s + i * 13ms);
    machine_vouches = false;
    if (i % 2 == 0) run_for(4s);
    now += 4s;
    if (i % 2 != 0) run_for(4s);
  }
  EXPECT_FALSE(given_up);
}

TEST_F(Watch, APauseThatBeginsAtAnyMomentIsTakenForShortAtNineSecondsAndForLongAtTen) {
  for (int i = 0; i < 200; ++i) {
    const bool is_long = i % 2 == 0;
    given_up.reset();
    liveness.watch(kPeer, now);
    answers = true;
    run_for(4s + i * 13ms);
    answers = false;
    const Time woke = now += is_long ? 10s : 9250ms;
    run_for(is_long ? 6s : 2s);
    ASSERT_TRUE(given_up);
    ASSERT_GE(*given_up - woke, is_long ? 5s : 1s);
  }
}

TEST_F(Watch, WhatIsPostedJustAfterALongPauseGetsAWholeDeadline) {
  now += 1min;
  liveness.alive_at(kPeer, now);
  run_for(8s);
  EXPECT_FALSE(given_up);
}

TEST_F(Watch, AProcessThatOnlyRunsBrieflyBetweenLongPausesStillGivesUp) {
  for (int i = 0; i < 20; ++i, now += 1min) run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AfterALongPauseOfOursWeListenForFiveToSixSeconds) {
  run_for(4s);
  now += 1min;
  run_for(5s);
  EXPECT_FALSE(given_up);
  EXPECT_GT(probes, 0);
  run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AfterALongPauseOfOursWeListenAsLongHoweverLongThePeerWasSilentBefore) {
  run_for(8s);
  now += 1min;
  run_for(5s);
  EXPECT_FALSE(given_up);
  run_for(1s);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AnswersThatWereAllAskedForBeforeTheFirstCameDoNotPutTheErrorBeyondTenSeconds) {
  run_for(8s);
  for (const Duration asked : {1s, 2s, 3s, 7s}) {
    liveness.answered(kPeer, start + asked, now);
    run_for(400ms);
  }
  EXPECT_FALSE(given_up);
  run_for(400ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, WithNoPacketToSpareALoneAnswerIsConfirmedOnlyByTheMachinesWord) {
  has_data_in_flight = true;
  for (const bool vouches : {false, true}) {
    const Time began = now;
    liveness.watch(kPeer, now);
    has_spare_packets = true, given_up.reset();
    run_for(4s);
    ASSERT_TRUE(liveness.answered(kPeer, now - 500ms, now));
    has_spare_packets = false, machine_vouches = vouches;
    run_for(1min);
    EXPECT_EQ(given_up.has_value(), !vouches);
    EXPECT_LE(given_up.value_or(began) - began, 10s);
  }
}

TEST_F(Watch, TheNextAnswerOfAPeerThatItsMachineHasLongVouchedForDoesNotEndIt) {
  for (const bool gets_a_turn : {false, true}) {
    given_up.reset();
    needed = false;
    run_for(1s);
    needed = machine_vouches = true, has_spare_packets = false;
    now += 4s;
    liveness.read_late(now - 3s, now);
    liveness.took_old_packet(kPeer, now - 3s, now);  // It counts as a lone answer.
    run_for(1min);
    has_spare_packets = gets_a_turn;
    run_for(600ms);
    liveness.answered(kPeer, now, now);
    machine_vouches = false;
    run_for(5s);
    EXPECT_FALSE(given_up) << gets_a_turn;
    run_for(5s);
    ASSERT_TRUE(given_up);
  }
}

TEST_F(Watch, ASecondAnswerAfterALongSilenceRenewsTheWholeDeadline) {
  run_for(8s);
  EXPECT_TRUE(liveness.answered(kPeer, now - 1ms, now));
  run_for(5ms);
  EXPECT_FALSE(liveness.answered(kPeer, now - 5ms, now));
  run_for(8s);
  EXPECT_FALSE(given_up);
}

TEST_F(Watch, OneLateAnswerRenewsTheWholeDeadlineIfDataHasMovedEverSinceItsQuestion) {
  run_for(8s);
  EXPECT_FALSE(liveness.answered(kPeer, start + 4s, now, {.stuck_since = now, .moving_since = start + 1s}));
  run_for(4400ms);
  EXPECT_FALSE(given_up);
  run_for(200ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, DataThatBeganToMoveAfterTheQuestionOrIsStuckOneWayConfirmsNoAnswer) {
  run_for(8s);
  liveness.answered(kPeer, start + 4s, now, {.stuck_since = kNever, .moving_since = start + 5s});
  liveness.answered(kPeer, start + 7s, now, {.stuck_since = start + 6s, .moving_since = start + 5s});
  run_for(1900ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AResponseToASearchPutsTheErrorOffButNotBeyondTenSeconds) {
  found = start + 8s;
  run_for(9500ms);
  EXPECT_FALSE(given_up);
  run_for(300ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, AProcessThatIsBehindWithItsChecksStillGivesUpInTime) {
  for (std::uint32_t peer = 1; peer < 32'000; ++peer) liveness.watch(PeerIndex{peer}, now);
  while (!given_up && now < start + 10s) run_once_after(2ms);
  EXPECT_TRUE(given_up);
}

TEST_F(Watch, APeerThatWasOnceSlowKeepsNoMemoryOfThat) {
  constexpr std::uint32_t kPeers = 4096;
  const auto watch_all_for = [&](Duration span) {
    needed = true;
    for (std::uint32_t peer = 0; peer < kPeers; ++peer) liveness.watch(PeerIndex{peer}, now);
    run_for(span);
    needed = false;
    run_for(kDeadline);
    return test::heap_bytes();
  };
  const std::ptrdiff_t never_asked = watch_all_for(0s);
  EXPECT_LT(watch_all_for(3s), never_asked + 4 * kPeers);
  EXPECT_GT(probes, kPeers);
}

TEST_F(Watch, RepeatedPausesOfOursDoNotPostponeTheFailureOfADeadPeer) {
  for (Duration awake{}; awake < 10s; awake += 1s, now += 2s) run_for(1s);
  EXPECT_TRUE(given_up);
}

}  // namespace
}  // namespace sennit
