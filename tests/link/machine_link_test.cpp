// The link alone, between endpoints that have no sessions. The simulator runs it with all the rest, and at scale.
#include "link/machine_link.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>

namespace sennit::link {
namespace {

using namespace std::chrono_literals;
using wire::Heartbeat;

constexpr Duration kTimeout = 8500ms, kStep = 5ms;
// With the longest harmless outage, a report of this age would use up the timeout.
constexpr Duration kHarmlessAge = 3500ms;

Address address_of(std::uint32_t host, std::uint32_t rank) {
  return Address::ipv4(0x0a000000 + host, static_cast<std::uint16_t>(7000 + rank));
}

class Machines : public testing::Test, paths::Directory {
 protected:
  struct Rank final : MachineLink::Client {
    Rank(Machines& world, MachineState& state, const Address& own, std::uint64_t incarnation)
        : world(world),
          own(own),
          incarnation(incarnation),
          link(state, *this, {own, incarnation, kTimeout, 214, &world, world.phantom_machines}) {}

    void send(const Heartbeat& heartbeat, const Address& to, bool /*is_overdue*/, Time now) override {
      const bool is_local = to.ip == own.ip;
      if (!is_local) ++world.packets[own.ip], ++world.packets[to.ip];
      if (heartbeat.purpose == Heartbeat::Purpose::question) ++world.questions;
      if (is_local || world.passes(own, to)) world.ranks.at(to).socket.emplace_back(now + world.delay, heartbeat);
    }
    bool has_been_behind() override { return behind; }
    Time read_until() const override { return world.now - lag; }
    Duration min_round_trip() const override { return 2 * kStep; }
    std::size_t job_size() const override { return world.ranks.size(); }

    void run(Time now) {
      for (; !socket.empty() && socket.front().first + lag <= now; socket.pop_front())
        link.take(socket.front().second, socket.front().first, now);
      for (auto& [peer, due] : watched) {
        if (now >= due) due = link.watch(peer, false, now);
      }
      link.run(now);
    }

    Machines& world;
    Address own;
    std::uint64_t incarnation;
    MachineLink link;
    std::map<Address, Time> watched;
    std::deque<std::pair<Time, Heartbeat>> socket;
    Duration lag{};  ///< For how long packets lie in its socket.
    bool stopped = false, behind = false;
  };

  void add_machine(std::uint32_t host, std::uint32_t count, std::uint32_t first = 0) {
    MachineState& state = *states.emplace_back(MachineState::open({}));
    for (std::uint32_t rank = first; rank < first + count; ++rank) start(address_of(host, rank), state);
  }
  std::uint64_t start(const Address& address, MachineState& state) {
    ranks.try_emplace(address, *this, state, address, ++incarnations);
    return incarnations;
  }
  Rank& rank_at(std::uint32_t host, std::uint32_t rank) { return ranks.at(address_of(host, rank)); }

  /// Every rank of one machine watches every rank of the other.
  void watch_all(std::uint32_t host, std::uint32_t other) {
    for (auto& [own, rank] : ranks) {
      for_each([&](const Address& peer) {
        if (rank.own.ip == address_of(host, 0).ip && peer.ip == address_of(other, 0).ip) rank.watched[peer] = now;
      });
    }
  }
  Duration age(const Rank& watcher, const Rank& watched) const {
    const auto report = watcher.link.report_on(watched.own, 0, now);
    return report ? now - std::min(report->alive_at, watcher.link.blocked_towards(watched.own)) : kForever;
  }
  /// Runs for so long, and returns the greatest age of what one rank could count on about another.
  Duration oldest(Duration span, const Rank& watcher, const Rank& watched) {
    Duration most{};
    for (const Time end = now + span; now < end; run_for(kStep)) most = std::max(most, age(watcher, watched));
    return most;
  }
  /// Runs for so long, and returns the longest time for which any port counted as blocked.
  Duration longest_block(Duration span) {
    Duration most{};
    for (const Time end = now + span; now < end; run_for(100ms)) {
      for (auto& [own, rank] : ranks) {
        if (!rank.stopped) most = std::max(most, now - std::min(now, rank.link.blocked_towards(address_of(99, 0))));
      }
    }
    return most;
  }
  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += kStep) {
      for (auto& [own, rank] : ranks) {
        if (!rank.stopped) rank.run(now);
      }
    }
  }
  double packets_a_second(std::uint32_t host) {
    packets.clear();
    run_for(10s);
    return packets[address_of(host, 0).ip] / 10.0;
  }

  Time now{100h};
  Duration delay = kStep;
  std::uint32_t phantom_machines = 0;
  int questions = 0;
  std::function<bool(const Address& from, const Address& to)> passes = [](auto&, auto&) { return true; };
  std::vector<MachineState::Pointer> states;
  std::map<Address, Rank> ranks;

 private:
  std::size_t count() const override { return ranks.size(); }
  bool contains(const Address& address) const override { return ranks.contains(address); }
  void for_each(const std::function<void(const Address&)>& visit) const override {
    for (const auto& [own, rank] : ranks) visit(own);
  }

  std::uint64_t incarnations = 0;
  std::map<decltype(Address::ip), int> packets;
};

TEST_F(Machines, TwoOf192RanksThatAllWatchEachOtherExchangeUnderFourHeartbeatsASecond) {
  phantom_machines = 1000;
  add_machine(0, 192), add_machine(1, 192);
  for (std::uint32_t rank = 0; rank < 192; ++rank)
    rank_at(0, rank).watched[address_of(1, rank)] = rank_at(1, rank).watched[address_of(0, 191 - rank)] = now;
  run_for(5s);
  EXPECT_LT(packets_a_second(0), 4 + 2);  // And a few pings.
  EXPECT_LT(oldest(10s, rank_at(0, 100), rank_at(1, 100)), 1750ms);
  EXPECT_LT(oldest(10s, rank_at(1, 100), rank_at(0, 91)), 1750ms);
}

TEST_F(Machines, StoppingAnyOneProcessMakesNoOtherLookDead) {
  add_machine(0, 4), add_machine(1, 4);
  watch_all(0, 1);
  for (auto& [own, victim] : ranks) {
    run_for(3s);
    const std::uint32_t other = (own.port + 1) % 4;
    victim.stopped = true;
    EXPECT_LT(oldest(20s, rank_at(0, other), rank_at(1, other)), kHarmlessAge) << own.to_string();
    EXPECT_TRUE(own.ip == address_of(0, 0).ip || age(rank_at(0, other), victim) >= 20s);
    victim.stopped = false;
  }
}

TEST_F(Machines, TheOneRankOf192ThatStillRunsIsFoundThoughItWaitsForNobody) {
  phantom_machines = 1000;
  add_machine(0, 1), add_machine(1, 192);
  watch_all(0, 1);
  run_for(5s);
  for (std::uint32_t rank = 0; rank < 192; ++rank) rank_at(1, rank).stopped = rank != 150;
  EXPECT_LT(oldest(30s, rank_at(0, 0), rank_at(1, 150)), 5s);
}

TEST_F(Machines, ABlockedPortIsFoundOnBothSidesAndItsNeighboursAreNotBlamed) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(0, 1), watch_all(1, 0);
  for (std::uint32_t rank = 0; rank < 4; ++rank) {
    for (const bool inwards : {true, false}) {
      passes = [](auto&, auto&) { return true; };
      run_for(5s);
      passes = [&](auto& from, auto& to) { return (inwards ? to : from) != address_of(0, rank); };
      EXPECT_LT(oldest(4s, rank_at(0, (rank + 1) % 4), rank_at(1, 0)), kHarmlessAge);
      EXPECT_LT(oldest(6s, rank_at(1, 0), rank_at(0, (rank + 1) % 4)), kHarmlessAge);
      EXPECT_GE(age(rank_at(0, rank), rank_at(1, 0)), kTimeout);
      EXPECT_GE(age(rank_at(1, 0), rank_at(0, rank)), kTimeout);
    }
  }
}

// A heartbeat that still told of the block would take the word for the process back by seconds.
TEST_F(Machines, TheAnswerThatEndsABlockRenewsTheMarkAtOnce) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  run_for(5s);
  passes = [](auto& from, auto&) { return from != address_of(0, 0); };
  run_for(3s);
  const auto is_blocked = [&] { return rank_at(0, 0).link.blocked_towards(address_of(1, 0)) != kNever; };
  ASSERT_TRUE(is_blocked());
  passes = [](auto&, auto&) { return true; };
  for (const Time end = now + 2s; is_blocked() && now < end;) run_for(kStep);
  const std::vector<Roster::Mark> marks = states.front()->roster.list(kTimeout, now);
  ASSERT_EQ(marks.size(), 4U);
  for (const Roster::Mark& mark : marks) EXPECT_LT(now - mark.at, 1s) << mark.port;
}

TEST_F(Machines, AProcessThatReadsEverythingSecondsLateDoesNotTakeItsPortForBlocked) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  run_for(5s);
  rank_at(0, 0).behind = true, rank_at(0, 0).lag = 6s;
  EXPECT_LT(oldest(1min, rank_at(1, 0), rank_at(0, 0)), kHarmlessAge);
}

TEST_F(Machines, AProcessThatIsAlwaysBehindStillFindsItsPortBlocked) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  rank_at(0, 0).behind = true;
  run_for(5s);
  passes = [](auto& from, auto&) { return from != address_of(0, 0); };
  run_for(10s);
  EXPECT_GE(age(rank_at(1, 0), rank_at(0, 0)), kTimeout);
}

TEST_F(Machines, AProcessThatIsBehindButReadsPromptlyFindsItsPortBlockedWithTimeToSpare) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  rank_at(0, 0).behind = true, rank_at(0, 0).lag = 200ms;
  run_for(5s);
  passes = [](auto& from, auto&) { return from != address_of(0, 0); };
  run_for(6s);
  EXPECT_GE(age(rank_at(1, 0), rank_at(0, 0)), 4500ms);
}

TEST_F(Machines, DISABLED_AProcessThatReadsSecondsLateFindsItsPortBlockedInTime) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  rank_at(0, 0).behind = true, rank_at(0, 0).lag = 5s;
  run_for(20s);
  passes = [](auto& from, auto&) { return from != address_of(0, 0); };
  run_for(10s);
  EXPECT_GE(age(rank_at(1, 0), rank_at(0, 0)), kTimeout);
}

/// Two machines of a job of 4,000, between which 30% of the packets are lost for 5 s, again and again.
class SpellsOfLoss : public Machines {
 protected:
  /// In how many of 100 spells the word on a peer grows too old to outlast a harmless outage.
  int spells_with_old_word(double loss_between) {
    phantom_machines = 4000;
    add_machine(0, 2), add_machine(1, 2);
    watch_all(0, 1);
    Random random(1);
    int spells = 0;
    for (int spell = 0; spell < 100; ++spell) {
      passes = [&](auto&, auto&) { return !random.chance(loss_between); };
      run_for(1min);
      passes = [&](auto&, auto&) { return !random.chance(0.3); };
      spells += oldest(5s, rank_at(0, 0), rank_at(1, 0)) >= kHarmlessAge;
    }
    return spells;
  }
};

TEST_F(SpellsOfLoss, AddNothingToAnOutageIfTheLossIsKnown) { EXPECT_EQ(spells_with_old_word(0.3), 0); }

TEST_F(SpellsOfLoss, DISABLED_AddNothingToAnOutageIfTheLossIsNew) { EXPECT_EQ(spells_with_old_word(0), 0); }

TEST_F(Machines, DISABLED_HeavyLossMakesNoPortSeemBlockedForLong) {
  phantom_machines = 4000;
  add_machine(0, 8), add_machine(1, 8);
  watch_all(0, 1);
  Random random(1);
  passes = [&](auto&, auto&) { return !random.chance(0.3); };
  run_for(1min);
  EXPECT_LT(longest_block(1h) / 1ms, kHarmlessAge / 1ms);
}

/// Two machines of a job of 2,000, on which the neighbours of a waiter and of its peer are paused in turn.
class PausedNeighbours : public Machines {
 protected:
  /// In how many of the pauses the word on that peer grows too old to outlast a harmless outage.
  int pauses_with_old_word(double loss, std::uint32_t pauses) {
    phantom_machines = 2000;
    add_machine(0, 4), add_machine(1, 4);
    watch_all(0, 1), watch_all(1, 0);
    Random random(1);
    passes = [&](auto&, auto&) { return !random.chance(loss); };
    int found = 0;
    for (std::uint32_t pause = 0; pause < pauses; ++pause) {
      if (pause % 2 == 0) run_for(5s);
      Rank& neighbour = rank_at(1 - pause % 2, 1 + random.below(3));
      neighbour.stopped = true;
      found += oldest(random.between(8s, 10s), rank_at(0, 0), rank_at(1, 0)) >= kHarmlessAge;
      neighbour.stopped = false;
    }
    return found;
  }
};

TEST_F(PausedNeighbours, AddNothingToAnOutage) { EXPECT_EQ(pauses_with_old_word(0, 100), 0); }

TEST_F(PausedNeighbours, DISABLED_NorAtFivePercentLoss) { EXPECT_EQ(pauses_with_old_word(0.05, 10'000), 0); }

TEST_F(Machines, WithoutPartnersAStoppedContactBlocksNoPort) {
  phantom_machines = 700;
  add_machine(0, 4), add_machine(1, 4);
  watch_all(0, 1);
  for (std::uint32_t victim = 0; victim < 16; ++victim) {
    run_for(3s);
    rank_at(0, victim % 4).stopped = true;
    run_for(10s);
    for (std::uint32_t rank = 0; rank < 4; ++rank)
      EXPECT_LT(age(rank_at(0, (victim + 1) % 4), rank_at(1, rank)), kHarmlessAge);
    rank_at(0, victim % 4).stopped = false;
  }
}

TEST_F(Machines, NoPortSeemsBlockedForLongWhereAllButOneOfTheOtherProcessesHaveStopped) {
  add_machine(0, 16), add_machine(1, 64);
  watch_all(0, 1);
  run_for(5s);
  for (std::uint32_t rank = 0; rank < 63; ++rank) rank_at(1, rank).stopped = true;
  EXPECT_LT(longest_block(30s) / 1ms, kHarmlessAge / 1ms);
}

TEST_F(Machines, ABlockedPortIsFoundAlthoughAllWhoCouldBePingedAreBehind) {
  add_machine(0, 4), add_machine(1, 4), add_machine(2, 4);
  watch_all(1, 0);
  for (auto& [own, rank] : ranks) {
    if (own.ip != address_of(0, 0).ip) rank.behind = true, rank.lag = 1s;
  }
  run_for(5s);
  passes = [](auto& from, auto&) { return from != address_of(0, 0); };
  run_for(10s);
  EXPECT_GE(age(rank_at(1, 0), rank_at(0, 0)), kTimeout);
}

TEST_F(Machines, ACutInOneDirectionEndsAllProofsAndBlocksNoPort) {
  add_machine(0, 4), add_machine(1, 4);
  watch_all(0, 1), watch_all(1, 0);
  run_for(5s);
  passes = [](auto& from, auto&) { return from.ip == address_of(0, 0).ip; };
  run_for(5s);
  for (std::uint32_t host = 0; host < 2; ++host) {
    EXPECT_GE(age(rank_at(host, 1), rank_at(1 - host, 1)), 5s);
    EXPECT_EQ(rank_at(host, 1).link.blocked_towards(address_of(1 - host, 1)), kNever);
  }
}

TEST_F(Machines, ASilentMachineIsAskedSeldomWhereNothingHasBeenLostAndOftenWhereMuchHas) {
  phantom_machines = 1000;
  add_machine(0, 8), add_machine(1, 1);
  watch_all(0, 1);
  Random random(1);
  const auto questions_after = [&](double loss) {
    passes = [&](auto&, auto&) { return !random.chance(loss); };
    run_for(1min);
    passes = [](auto&, auto&) { return false; };
    return packets_a_second(1);
  };
  EXPECT_LT(questions_after(0), 3);
  EXPECT_GT(questions_after(0.3), 6);
}

TEST_F(Machines, AMachineWhoseAnswersComeSecondsLateIsNeitherGivenUpNorAskedHarder) {
  phantom_machines = 1000;
  add_machine(0, 8), add_machine(1, 1);
  watch_all(0, 1);
  delay = 2s;
  run_for(6s);
  questions = 0;
  run_for(4s);
  EXPECT_LT(packets_a_second(1), 3.6);
  run_for(40s);
  EXPECT_LT(questions, 110);
  EXPECT_LT(oldest(1min, rank_at(0, 3), rank_at(1, 0)), 7s);
}

TEST_F(Machines, AQueueCountsAsOverloadOnBothSidesOnlyWhileItStands) {
  add_machine(0, 2), add_machine(1, 2);
  watch_all(0, 1), watch_all(1, 0);
  for (const Duration each_way : {kStep, Duration(200ms), kStep}) {
    delay = each_way;
    run_for(30s);
    for (std::uint32_t host = 0; host < 2; ++host)
      EXPECT_EQ(rank_at(host, 0).link.report_on(address_of(1 - host, 0), 0, now).value().overloaded, each_way != kStep);
  }
}

TEST_F(Machines, ALongPathIsNotTakenForAnOverloadForLong) {
  delay = 200ms;
  add_machine(0, 1), add_machine(1, 1);
  watch_all(0, 1);
  run_for(30s);
  EXPECT_FALSE(rank_at(0, 0).link.report_on(address_of(1, 0), 0, now).value().overloaded);
}

TEST_F(Machines, ASuccessorAtThePortProvesNothingAboutItsPredecessor) {
  add_machine(0, 1), add_machine(1, 1);
  const Address peer = address_of(1, 1);
  const std::uint64_t first = start(peer, *states[1]);
  watch_all(0, 1);
  run_for(3s);
  EXPECT_TRUE(rank_at(0, 0).link.report_on(peer, first, now));
  ranks.erase(peer);
  const std::uint64_t second = start(peer, *states[1]);
  run_for(3s);
  EXPECT_FALSE(rank_at(0, 0).link.report_on(peer, first, now));
  EXPECT_TRUE(rank_at(0, 0).link.report_on(peer, second, now));
}

TEST_F(Machines, ProcessesThatShareAnAddressButNoMemoryAreEachAsked) {
  add_machine(0, 2);
  for (std::uint32_t rank = 0; rank < 16; ++rank) add_machine(1, 1, rank);
  watch_all(0, 1);
  run_for(3s);
  for (std::uint32_t rank = 0; rank < 16; ++rank) EXPECT_LT(oldest(3s, rank_at(0, 1), rank_at(1, rank)), 1750ms);
}

TEST_F(Machines, AllOfAMachineLearnThatAPeerIsBehindOrHasExited) {
  add_machine(0, 2), add_machine(1, 1);
  const Address peer = address_of(1, 1);
  const std::uint64_t incarnation = start(peer, *states[1]);
  watch_all(0, 1);
  for (const bool behind : {true, false}) {
    rank_at(1, 1).behind = behind;
    run_for(3s);
    EXPECT_EQ(rank_at(0, 1).link.report_on(peer, 0, now).value().behind, behind);
    EXPECT_FALSE(rank_at(0, 1).link.report_on(address_of(1, 0), 0, now).value().behind);
  }
  rank_at(1, 1).stopped = true;
  rank_at(0, 0).link.on_exit(peer, incarnation);
  run_for(1s);
  EXPECT_TRUE(rank_at(0, 1).link.report_on(peer, incarnation, now).value().exited);
}

TEST_F(Machines, AllGoBackToSleepOnceNobodyWaits) {
  add_machine(0, 4), add_machine(1, 4);
  rank_at(0, 0).watched[address_of(1, 0)] = now;
  run_for(5s);
  rank_at(0, 0).watched.clear();
  run_for(10s);
  EXPECT_EQ(packets_a_second(0), 0);
  for (const auto& [own, rank] : ranks) EXPECT_EQ(rank.link.next_deadline(), kNever);
}

}  // namespace
}  // namespace sennit::link
