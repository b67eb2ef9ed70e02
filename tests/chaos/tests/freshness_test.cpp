#include <gtest/gtest.h>

#include <algorithm>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

/// Rank 1 has three incarnations, in the seconds 1 to 10, 11 to 20 and 21 to 100. The last gets a message that rank 0
/// posted in second 19.
class Freshness : public ::testing::Test {
 protected:
  Freshness() {
    sender.remains.push_back({.neighbour = {.rank = 1}});
    third.sources.push_back({.incarnation = sender.incarnation(), .earliest_posted = 19 * kSecond});
  }

  static Digest life(Rank rank, Instant from, Instant to) {
    Digest digest;
    digest.totals.facts = {
        .incarnation = incarnation_id(rank, from * kSecond), .ready = from * kSecond, .last_sign = to * kSecond};
    return digest;
  }

  bool is_violated_after(const std::string& fault) const {
    Verdict verdict;
    Figures figures;
    check_paths(History({sender, first, second, third}, {parse_fault(fault)}, 0), verdict, figures);
    return verdict.counts[static_cast<std::size_t>(Check::fresh)] != 0;
  }

  bool is_excused_by_death() const {
    Verdict verdict;
    Figures figures;
    check_paths(History({sender, first, second, third}, {}, 0), verdict, figures);
    return figures.failed_by_death != 0;
  }

  Digest sender = life(0, 1, 100), first = life(1, 1, 10), second = life(1, 11, 20), third = life(1, 21, 100);
};

TEST_F(Freshness, AnUnpluggedAdapterIsNoExcuse) {
  for (const char* fault :
       {"unplug 0 9 22", "unplug 1 9 22", "unplug 0 15 22", "unplug 0 9 15", "unplug 2 9 22", "unplug-second 0 9 22"})
    EXPECT_TRUE(is_violated_after(fault)) << fault;
}

TEST_F(Freshness, AClaimedMessageMayFailForADeathOnlyIfItWasClaimedByThen) {
  const auto is_excused = [&](Instant claimed) {
    const Span taken{30 * kSecond, 30 * kSecond};
    sender.waits = {
        {.posted = taken, .ended = taken, .count = 1, .rank = 1, .code = Errc::peer_exited, .claimed = claimed}};
    return is_excused_by_death();
  };
  EXPECT_TRUE(is_excused(19 * kSecond));
  EXPECT_FALSE(is_excused(29 * kSecond));
  EXPECT_FALSE(is_excused(0));
}

TEST_F(Freshness, AClosedPeerFailsALaterReceiveOnlyAheadOfAnAdoptedMessage) {
  second.totals.facts.closing = 20 * kSecond;
  sender.notes = {{.begin = 19 * kSecond, .end = 30 * kSecond, .topic = Note::Topic::computing}};
  const auto is_excused = [&](Instant last_sought, Instant posted, Kind kind) {
    sender.sources = {{.incarnation = second.incarnation(), .last_sought = last_sought * kSecond}};
    const Span at_once{posted * kSecond, posted * kSecond};
    sender.waits = {
        {.posted = at_once, .ended = at_once, .count = 1, .rank = 1, .kind = kind, .code = Errc::peer_closed}};
    return is_excused_by_death();
  };
  EXPECT_TRUE(is_excused(31, 30, Kind::receive));
  EXPECT_FALSE(is_excused(18, 30, Kind::receive));
  EXPECT_FALSE(is_excused(31, 34, Kind::receive));
  EXPECT_FALSE(is_excused(31, 30, Kind::send));
}

TEST_F(Freshness, OnlyTheFirstPollAfterAComputationMayReportADeathDuringIt) {
  const auto is_excused = [&](bool watches, Instant polled, Instant took = 0, Instant proved = 0) {
    sender.totals.facts.watches_polled_peers = watches;
    sender.notes = {{.begin = 19 * kSecond, .end = 30 * kSecond, .topic = Note::Topic::computing}};
    sender.waits = {{.posted = {polled, polled}, .ended = {polled, polled}, .count = 1, .rank = 1, .kind = Kind::peek}};
    sender.waits[0].ended = {polled + took, polled + took};
    sender.waits[0].proved = proved;
    sender.waits[0].code = Errc::peer_unreachable;
    return is_excused_by_death();
  };
  EXPECT_TRUE(is_excused(true, 30 * kSecond));
  EXPECT_FALSE(is_excused(true, 31 * kSecond));
  EXPECT_FALSE(is_excused(false, 30 * kSecond));
  EXPECT_FALSE(is_excused(true, 30 * kSecond, 20 * kSecond));
  EXPECT_FALSE(is_excused(true, 30 * kSecond + 100 * kMillisecond, 0, 30 * kSecond));
}

/// Rank 0 posts a write in second 30, as a fault of the path begins, and is itself paused from second 34.
class OwnPause : public Freshness {
 protected:
  bool is_late(const std::string& fault, double pause, double listens, double from = 34) {
    const auto woke = static_cast<Instant>((from + pause) * kSecond), ended = woke + Instant(listens * kSecond);
    sender.notes = {{.begin = Instant(from * kSecond), .end = woke, .topic = topic}};
    sender.waits = {{.posted = {30 * kSecond, 30 * kSecond}, .ended = {ended, ended}, .count = 1, .rank = 1}};
    sender.waits[0].kind = Kind::write;
    sender.waits[0].code = Errc::peer_unreachable;
    Verdict verdict;
    Figures figures;
    check_paths(History({sender, first, second, third}, {parse_fault(fault + " 1 30 90")}, 0), verdict, figures);
    return verdict.counts[static_cast<std::size_t>(Check::bounded)] != 0;
  }

  Note::Topic topic = Note::Topic::frozen;
};

TEST_F(OwnPause, AWaitForACoreStopsTheClockOnlyInTheLastTwoSeconds) {
  topic = Note::Topic::starved;
  EXPECT_FALSE(is_late("cut", 4, 1.9));
  EXPECT_TRUE(is_late("cut", 4, 2.1));
  EXPECT_FALSE(is_late("cut", 5, 1.9));
  EXPECT_TRUE(is_late("cut", 5, 2.1));
}

TEST_F(OwnPause, AddsOnlyItsListeningToTheDeadlineWhateverTheFault) {
  for (const char* fault : {"cut", "narrow"}) {
    SCOPED_TRACE(fault);
    EXPECT_FALSE(is_late(fault, 2, 3.9));
    EXPECT_TRUE(is_late(fault, 2, 4.1));
    EXPECT_FALSE(is_late(fault, 9, 1.9));
    EXPECT_TRUE(is_late(fault, 9, 2.1));
    EXPECT_FALSE(is_late(fault, 4, 0.4, 37.5));
    EXPECT_TRUE(is_late(fault, 4, 0.5, 37.5));
    EXPECT_FALSE(is_late(fault, 10, 5.9));
    EXPECT_TRUE(is_late(fault, 10, 6.1));
  }
}

TEST_F(OwnPause, OfNineSecondsMayPassForALongOneOnlyAmongHubs) {
  sender.totals.facts.among_hubs = true;
  EXPECT_FALSE(is_late("cut", 9, 5.9));
  EXPECT_TRUE(is_late("cut", 8, 2.1));
}

/// Rank 1's first incarnation ends in second 10. Its message 7 is an inject, and the others are ordinary sends.
class LateMessages : public Freshness {
 protected:
  LateMessages() {
    third.sources.clear();
    first.totals.facts.closing = 9 * kSecond;
    first.runs.push_back({.sender = first.incarnation(), .numbers = {7, 8}, .fate = MessageRun::Fate::injected});
  }

  /// Rank 0 gets the message by a receive that lasts from one second to the other.
  void deliver(std::uint32_t sequence, Instant posted, Instant ended) {
    const Source source{.incarnation = first.incarnation(),
                        .delivered = {ended * kSecond, ended * kSecond},
                        .last_sought = posted * kSecond};
    sender.sources = {source};
    sender.last_deliveries.push_back({source, sequence});
  }

  bool is_violated() const {
    Verdict verdict;
    Figures figures;
    check_paths(History({sender, first, second, third}, {}, 0), verdict, figures);
    return std::ranges::any_of(verdict.examples, [](const auto& example) {
      const std::string_view text = example.text.data();
      return text.find("dead since") != text.npos || text.find("was told of") != text.npos;
    });
  }
};

TEST_F(LateMessages, AnInjectOutlivesASenderThatClosed) {
  deliver(7, 50, 50);
  EXPECT_FALSE(is_violated());
}

TEST_F(LateMessages, AnOrdinarySendDoesNot) {
  deliver(6, 50, 50);
  EXPECT_TRUE(is_violated());
}

TEST_F(LateMessages, AnInjectDoesNotOutliveAKill) {
  first.totals.facts.closing = 0;
  deliver(7, 50, 50);
  EXPECT_TRUE(is_violated());
}

TEST_F(LateMessages, AnInjectDoesNotOutliveTheNewsOfARestart) {
  sender.notes.push_back({.end = 12 * kSecond, .topic = Note::Topic::told, .rank = 1, .value = second.incarnation()});
  deliver(7, 50, 50);
  EXPECT_TRUE(is_violated());
}

TEST_F(LateMessages, AnInjectThatWasAskedForLateExcusesNoOtherMessage) {
  deliver(6, 5, 40);
  deliver(7, 50, 50);
  EXPECT_TRUE(is_violated());
}

}  // namespace
}  // namespace sennit::chaos
