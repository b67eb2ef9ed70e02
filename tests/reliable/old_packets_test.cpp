// P5: no packet is taken in that is older than the peer timeout, and none at all from an incarnation that was replaced.
#include <map>

#include "reliable/pair.hpp"
#include "reliable/session/peer_clock.hpp"

namespace sennit::reliable::testing {
namespace {

const Duration kTimeout = Settings{}.peer_timeout;

/// The parameter says whether to encrypt.
struct OldPackets : ::testing::TestWithParam<bool> {
  static Side side(std::uint16_t port, std::string_view name) { return {port, name, "key", GetParam()}; }
  bool deliver(Side& from, Side& to, std::uint64_t bytes, Duration most = 1s) {
    const std::uint64_t goal = to.received + bytes;
    from.send_to(to, bytes);
    return wire.run(from, to, most, [&] { return to.received == goal; });
  }
  /// Tells `learner` of the other so late that the least delay makes its introductions seem too old.
  void learn_late(Side& learner, const Side& other) {
    learner.named = other.incarnation;
    wire.now = learner.named_by = kStart + kTimeout - 10us;
  }
  /// After a minute, `a` is told of `b`. Then both pass a barrier, in which `b` waits for so long.
  void join_late(Duration wait) {
    wire.run(a, b, 1min);
    a.named = b.incarnation;
    a.named_by = wire.now;
    b.milestones.enter(0, 0, wire.now);
    wire.run(a, b, wait);
    a.milestones.leave(a.milestones.enter(0, 0, wire.now), wire.now);
    wire.run(a, b, 1min);
  }
  void suspend(Side& side, Duration span) {
    wire.now += span;
    side.suspended += span;
  }
  /// `a` sends 100 bytes and dies. Its packets reach `b` after `delay`. Returns how many bytes `b` then takes.
  /// `b` may be suspended for part of that time, and paused for longer.
  std::uint64_t taken_after(Duration delay, Duration suspended = {}, Duration paused = {}) {
    const std::uint64_t before = b.received;
    std::deque<Packet> held;
    wire.state = [&](const Side& from, Packet& packet) {
      if (&from == &a) held.push_back(packet);
      return std::nullopt;
    };
    a.send_to(b, 100);
    wire.run(a, b, 10us);
    wire.state = [](const Side&, Packet&) { return std::nullopt; };
    Side nobody = side(1, "nobody");
    suspend(b, suspended);
    wire.run(nobody, b, delay - suspended);
    wire.now += paused;
    b.incoming = held;
    wire.run(nobody, b, 1ms);
    return b.received - before;
  }

  Side a = side(1, "a"), b = side(2, "b");
  Wire wire;
};
INSTANTIATE_TEST_SUITE_P(, OldPackets, ::testing::Bool());

TEST_P(OldPackets, APacketOfAnIdleSessionIsTakenWithinThePeerTimeout) {
  ASSERT_TRUE(deliver(a, b, 10));
  wire.run(a, b, 1s);
  EXPECT_EQ(taken_after(kTimeout - 10ms), 100U);
}

TEST_P(OldPackets, APacketOfAnIdleSessionIsRefusedAfterThePeerTimeout) {
  ASSERT_TRUE(deliver(a, b, 10));
  wire.run(a, b, 1s);
  EXPECT_EQ(taken_after(kTimeout + 10ms), 0U);
}

TEST_P(OldPackets, NoDelayIsSoLongThatItsTimestampsRecur) {
  for (int bits = 32; bits <= 48; bits += 8) {
    const Duration period = sennit::wire::kTick * (std::int64_t{1} << bits);
    for (const Duration delay : {period, period - period / (kPartsPerDrift + 1)}) {
      struct Trial : OldPackets {
        void TestBody() override {}
      } trial;
      ASSERT_TRUE(trial.deliver(trial.a, trial.b, 10));
      trial.wire.run(trial.a, trial.b, 1s);
      EXPECT_EQ(trial.taken_after(1s, {}, delay), 0U) << bits;
    }
  }
}

TEST_P(OldPackets, TheTimeForWhichTheReceiverWasSuspendedCounts) {
  ASSERT_TRUE(deliver(a, b, 10));
  wire.run(a, b, 1s);
  EXPECT_EQ(taken_after(kTimeout + 10ms, 5s), 0U);
}

TEST_P(OldPackets, ItCountsInABusySessionToo) {
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(deliver(a, b, 10) && deliver(b, a, 10));
  EXPECT_EQ(taken_after(1min, 1min), 0U);
}

TEST_P(OldPackets, ItCountsForAnIntroductionToo) {
  a.named = b.incarnation;
  EXPECT_EQ(taken_after(1min, 1min), 0U);
}

TEST_P(OldPackets, ItCountsForAConfirmationToo) {
  a.send_to(b, 1);
  wire.run(a, b, 35us);  // The answer to the first hello is on its way.
  EXPECT_EQ(taken_after(1min, 1min), 0U);
  EXPECT_EQ(b.statistics.sessions_opened, 0U);
}

TEST_P(OldPackets, APauseBetweenReadingTheClockAndReadingTheSocketCounts) {
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(deliver(a, b, 10) && deliver(b, a, 10));
  b.reached = wire.now + kTimeout + 10ms;
  EXPECT_EQ(taken_after(10us), 0U);
}

TEST_P(OldPackets, AShortSuspensionLosesNothing) {
  ASSERT_TRUE(deliver(a, b, 10));
  wire.run(a, b, 1s);
  EXPECT_EQ(taken_after(kTimeout - 10ms, 5s), 100U);
}

TEST_P(OldPackets, SessionsOpenAndGoOnAfterASuspensionOrAfterTheTimeIsSet) {
  for (int round = 0; round < 6; ++round) {
    Side& sleeper = round % 2 == 0 ? a : b;
    suspend(sleeper, 1h);
    if (round % 3 == 0) sleeper.set_forward += 1h;
    EXPECT_TRUE(deliver(a, b, 100'000) && deliver(b, a, 100'000)) << round;
    wire.run(a, b, 1s);
  }
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(OldPackets, TheFirstPacketAfterDaysOfSilenceIsSentAgainAtOnce) {
  ASSERT_TRUE(deliver(a, b, 10));
  for (const auto& [from, to] : {std::pair(&a, &b), std::pair(&b, &a)}) {
    wire.run(a, b, 50h);
    EXPECT_TRUE(deliver(*from, *to, 100'000, 5ms));
  }
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(OldPackets, AnIntroductionIsTakenWithinThePeerTimeout) {
  a.named = b.incarnation;
  wire.run(a, b, 1min);
  EXPECT_EQ(taken_after(kTimeout - 100ms), 100U);
}

TEST_P(OldPackets, AnIntroductionIsRefusedAfterThePeerTimeout) {
  a.named = b.incarnation;
  wire.run(a, b, 1min);
  EXPECT_EQ(taken_after(kTimeout + 10ms), 0U);
}

TEST_P(OldPackets, AnIntroductionOfUnknownAgeCostsOneRoundTrip) {
  learn_late(a, b);
  EXPECT_TRUE(deliver(a, b, 100, 70us));
  EXPECT_EQ(a.statistics.introductions, 1U);
  EXPECT_EQ(b.statistics.dropped_no_session, 1U);
  EXPECT_TRUE(a.endings.empty());
}

TEST_P(OldPackets, ABurstDoesNotInheritTheAgeOfTheIntroductionBeforeIt) {
  a.named = b.incarnation;
  wire.now = a.named_by = kStart + kTimeout - kTimeout / kPartsPerDrift - 1ms;
  wire.state = [&](const Side&, Packet&) { return a.statistics.bytes_sent < 10'000 ? 10us : 2ms; };
  EXPECT_TRUE(deliver(a, b, 100'000));
  EXPECT_EQ(b.statistics.dropped_no_session, 0U);
  EXPECT_EQ(b.statistics.dropped_too_old, 0U);
}

TEST_P(OldPackets, AnEndpointThatLearntOfItsPeersLateMakesNoIntroduction) {
  wire.run(a, b, 1min);
  a.named = b.incarnation;
  a.named_by = wire.now;
  EXPECT_TRUE(deliver(a, b, 100, 70us));
  EXPECT_EQ(a.statistics.introductions, 0U);
  EXPECT_TRUE(a.endings.empty());
}

TEST_P(OldPackets, AfterABarrierItDoesAgain) {
  join_late(1s);
  EXPECT_EQ(taken_after(kTimeout - 1100ms), 100U);
}

TEST_P(OldPackets, AnIntroductionThatCountsFromABarrierIsRefusedAfterThePeerTimeout) {
  join_late(0s);
  EXPECT_EQ(taken_after(kTimeout + 10ms), 0U);
  EXPECT_EQ(a.statistics.introductions, 1U);
}

TEST_P(OldPackets, ASuspensionOfItsReceiverCountsTowardsThat) {
  join_late(0s);
  EXPECT_EQ(taken_after(kTimeout + 10ms, kTimeout), 0U);
}

TEST_P(OldPackets, AnIntroductionThatCountsFromAnUnknownBarrierCostsOneRoundTrip) {
  join_late(0s);
  b.milestones.enter(0, 1, wire.now);
  a.milestones.leave(a.milestones.enter(1, 1, wire.now), wire.now);
  EXPECT_TRUE(deliver(a, b, 100, 70us));
  EXPECT_EQ(b.statistics.dropped_no_session, 1U);
  EXPECT_TRUE(a.endings.empty());
}

// Its grant ends before what has been sent since, as if a request for more were unanswered.
TEST_P(OldPackets, ALateAckInAnIdleSessionHoldsNoRequestUp) {
  std::deque<Packet> late;
  wire.state = [&](const Side& from, Packet& packet) {
    if (&from == &b) late = {packet};
    return 20us;
  };
  ASSERT_TRUE(deliver(a, b, 100));
  wire.run(a, b, 10ms);
  wire.state = Wire{}.state;
  ASSERT_TRUE(deliver(a, b, 2 << 20));
  wire.run(a, b, 1s);
  a.incoming = late;
  wire.run(a, b, 10us);
  EXPECT_TRUE(deliver(a, b, 100'000, 10ms));
}

TEST_P(OldPackets, CrossingIntroductionsLoseNothing) {
  a.named = b.incarnation;
  b.named = a.incarnation;
  b.send_to(a, 100);
  EXPECT_TRUE(deliver(a, b, 100, 30us));
  EXPECT_EQ(a.received, 100U);
}

TEST_P(OldPackets, CrossingIntroductionsOfUnknownAgeFailNothing) {
  learn_late(a, b);
  learn_late(b, a);
  b.send_to(a, 100);
  a.send_to(b, 100);
  wire.state = [](const Side&, Packet&) { return 10ms; };
  EXPECT_TRUE(wire.run(a, b, 100ms, [&] { return a.received == 100 && b.received == 100; }));
  EXPECT_EQ(a.statistics.introductions + b.statistics.introductions, 2U);
  EXPECT_GT(a.statistics.dropped_too_old + b.statistics.dropped_too_old, 0U);
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(OldPackets, AReplacedIncarnationThatWasNeverMetIsRefusedAndToldWhy) {
  b.replaced = a.incarnation;
  a.named = b.incarnation;
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(deliver(a, b, 100));  // It introduces itself only once.
  EXPECT_EQ(a.endings, std::vector(2, Errc::written_off));
  EXPECT_EQ(b.statistics.sessions_opened, 0U);
}

TEST_P(OldPackets, NoSessionIsOpenedToAReplacedIncarnation) {
  a.replaced = a.named = b.incarnation;
  EXPECT_FALSE(deliver(a, b, 100, 10s));
  EXPECT_EQ(a.endings, std::vector{Errc::peer_unreachable});
}

/// Two sides that make first contact on a wire which holds many packets for up to twice the timeout.
class SlowContact {
 public:
  SlowContact(std::uint64_t seed, bool encrypt)
      : random_(seed), a_(1, "a", "key", encrypt), b_(2, "b", "key", encrypt) {
    a_.checks_bytes = b_.checks_bytes = false;  // Sessions may end on one side only.
    wire_.now += random_.between({}, kTimeout);
    a_.named_by = b_.named_by = wire_.now;
    if (random_.chance(0.8)) a_.named = b_.incarnation;
    if (random_.chance(0.8)) b_.named = a_.incarnation;
    const Duration one_way = random_.between({}, kTimeout);
    wire_.state = [this, one_way, slow = random_.fraction()](const Side& from, Packet& packet) {
      const Duration usual = &from == &a_ ? one_way : 20us;
      const Duration delay = random_.chance(slow) ? random_.between({}, 2 * kTimeout) : usual;
      flights_.emplace(wire_.now + delay, Flight{&from == &a_ ? &b_ : &a_, wire_.now, packet});
      return std::nullopt;
    };
  }

  /// Returns how many session packets came too old.
  std::size_t run() {
    for (int post = 0; post < 8; ++post) {
      const std::uint64_t bytes = random_.chance(0.5) ? 100 : 30'000;
      random_.chance(0.7) ? a_.send_to(b_, bytes) : b_.send_to(a_, bytes);
      run_until(wire_.now + random_.between({}, kTimeout));
    }
    return old_;
  }

 private:
  struct Flight {
    Side* to;
    Time sent;
    Packet packet;
  };

  void run_until(Time end) {
    while (wire_.now < end) {
      const std::size_t count = flights_.size();
      const Time next = flights_.empty() ? end : std::min(end, flights_.begin()->first);
      wire_.run(a_, b_, std::max(next - wire_.now, Duration(1)), [&] { return flights_.size() != count; });
      if (!flights_.empty() && flights_.begin()->first <= wire_.now) land(flights_.extract(flights_.begin()).mapped());
    }
  }
  void land(const Flight& flight) {
    const Statistics& counts = flight.to->statistics;
    const auto dropped = [&] { return counts.dropped_too_old + counts.dropped_no_session + counts.dropped_replayed; };
    const std::uint64_t before = dropped();
    flight.to->incoming.push_back(flight.packet);
    while (flight.to->transport->receive(wire_.now)) continue;
    if (wire_.now - flight.sent <= kTimeout || !wire::belongs_to_session(flight.packet)) return;
    ++old_;
    EXPECT_GT(dropped(), before);
  }

  Random random_;
  Side a_, b_;
  Wire wire_;
  std::multimap<Time, Flight> flights_;
  std::size_t old_ = 0;
};

TEST_P(OldPackets, NoneIsTakenHoweverThoseOfAFirstContactAreDelayed) {
  std::size_t old = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    old += SlowContact(seed, GetParam()).run();
  }
  EXPECT_GT(old, 1000U);
}

TEST(PeerClock, FollowsAClockThatHasStoodStillOnceAPacketAnswersOurs) {
  const auto theirs = [](Duration since) { return sennit::wire::timestamp_of(Time(500h + since)); };
  PeerClock clock;
  EXPECT_FALSE(clock.admits(theirs(0s), kStart, kTimeout));
  clock.sent_after(theirs(0s), kStart, kStart + 1ms, kTimeout);
  EXPECT_TRUE(clock.admits(theirs(1h), kStart + 1h, kTimeout));
  for (const Duration age : {9s, 3600s, 50 * 3600s})
    EXPECT_FALSE(clock.admits(theirs(1h), kStart + 1h + age, kTimeout));
  clock.sent_after(theirs(1h + 1s), kStart + 2h, kStart + 2h + 1ms, kTimeout);
  EXPECT_TRUE(clock.admits(theirs(1h + 2s), kStart + 2h + 1s, kTimeout));
}

TEST(PeerClock, AFastClockMakesNoOldPacketYoung) {
  for (const Duration idle : {1h, 10h, 50h}) {
    PeerClock clock;
    clock.sent_after(sennit::wire::timestamp_of(Time(500h)), kStart, kStart + 1ms, kTimeout);
    const auto sent = sennit::wire::timestamp_of(Time(500h + idle + idle / 10'000));
    EXPECT_FALSE(clock.admits(sent, kStart + idle + kTimeout + 10ms, kTimeout));
  }
}

}  // namespace
}  // namespace sennit::reliable::testing
