#include <set>

#include "reliable/pair.hpp"
#include "wire/packet.hpp"

namespace sennit::reliable::testing {
namespace {

struct Incarnations : ::testing::Test {
  void deliver(Side& from, Side& to, std::uint64_t bytes) {
    const std::uint64_t goal = to.received + bytes;
    from.send_to(to, bytes);
    ASSERT_TRUE(wire.run(from, to, 9s, [&] { return to.received == goal; }));
  }
  void cut() {
    wire.state = [](const Side&, Packet&) { return std::nullopt; };
  }
  void heal() { wire.state = Wire().state; }

  Side a{1, "a"}, b{2, "b"};
  Wire wire;
};

TEST_F(Incarnations, AnotherKeyIsRefusedAndAllocatesNothing) {
  Side attacker{2, "s", "another key"};
  a.send_to(attacker, 10);
  ASSERT_TRUE(wire.run(a, attacker, 1s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::peer_refused);
  EXPECT_EQ(attacker.peers.size(), 0U);
  EXPECT_LT(attacker.statistics.bytes_sent, attacker.statistics.bytes_received);
}

// Whoever takes the port of a peer that has exited is sent a hello, and can work out the hash of any address.
TEST_F(Incarnations, AHelloToOneAddressGivesAwayNoBitOfTheSessionIdsOfOthers) {
  constexpr std::uint64_t kPeerBits = PeerTable::kMaxPeers - 1;
  std::set<std::uint64_t> masks;
  constexpr std::uint16_t kPeers = 8;
  for (std::uint16_t port = 10; port < 10 + kPeers; ++port) {
    Side peer{port, "peer"};
    wire.state = [&](const Side& from, Packet& packet) {
      const bool hello_to_peer = &from == &a && sennit::wire::kind_of(packet) == sennit::wire::Kind::hello;
      if (hello_to_peer || (&from == &peer && sennit::wire::belongs_to_session(packet)))
        masks.insert((sennit::wire::id_of(packet) ^ PeerTable::hash_of(peer.address())) & kPeerBits);
      return 20us;
    };
    peer.send_to(a, 10);
    a.received = 0;
    ASSERT_TRUE(wire.run(peer, a, 1s, [&] { return a.received == 10; }));
    wire.run(peer, a, 1s);
  }
  EXPECT_EQ(masks.size(), 2U * kPeers);
}

TEST_F(Incarnations, ARefusalByAnotherWireVersionSaysSo) {
  Side older{2, "o", "a key that makes it refuse"};
  wire.state = [&](const Side& from, Packet& packet) {
    if (&from == &older) {
      const auto rejection =
          sennit::wire::make_rejection(sennit::wire::Kind::auth_reject, sennit::wire::id_of(packet), 1);
      packet.assign(rejection.begin(), rejection.end());
    }
    return 20us;
  };
  a.send_to(older, 10);
  ASSERT_TRUE(wire.run(a, older, 1s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::version_mismatch);
}

struct LongAwaitedRestart : Incarnations {
  void SetUp() override {
    deliver(a, b, 10);
    cut();
    a.send_to(b, 10);
    ASSERT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); }));
    a.send_to(b, 5000);
    wire.run(a, b, 7s);
    reborn.send_to(a, 5000);
  }

  Side reborn{2, "reborn"};
};

TEST_F(LongAwaitedRestart, WhatHasWaitedReachesTheNewIncarnation) {
  heal();
  EXPECT_TRUE(wire.run(a, reborn, 100ms, [&] { return a.received == 5000 && reborn.received == 5000; }));
}

TEST_F(LongAwaitedRestart, AShortLossOfLargePacketsFailsNothingOfTheNewIncarnation) {
  wire.state = [&](const Side& from, Packet& packet) {
    return &from == &reborn && packet.size() > 300 ? std::nullopt : std::optional(20us);
  };
  wire.run(a, reborn, 4900ms);
  EXPECT_EQ(a.endings.size(), 2U);  // What had waited has had its error in time.
  heal();
  EXPECT_TRUE(wire.run(a, reborn, 3s, [&] { return a.received == 5000; }));
  EXPECT_TRUE(reborn.endings.empty());
}

TEST_F(LongAwaitedRestart, AskingForPaddedHellosDoesNotFloodThePath) {
  int packets = 0;
  wire.state = [&](const Side& from, Packet& packet) {
    ++packets;
    return &from == &reborn && packet.size() > 300 ? std::nullopt : std::optional(20us);
  };
  wire.run(a, reborn, 1s);
  EXPECT_LT(packets, 500);
}

TEST(LateStart, APeerThatStartsAsAnAttemptRunsOutLosesNothing) {
  for (const bool introduces : {false, true}) {
    for (Duration waited = 8300ms; waited < 8600ms; waited += 10ms) {
      Side early{1, "early"}, late{2, "late"};
      Wire wire;
      wire.state = [](const Side&, Packet&) { return std::nullopt; };
      early.send_to(late, 5000);
      wire.run(early, late, waited);
      wire.state = [](const Side&, Packet&) { return 20ms; };
      if (introduces) late.named = early.incarnation;
      late.send_to(early, 50'000);
      wire.run(early, late, 3s);
      EXPECT_TRUE(late.endings.empty() && early.received == 50'000) << waited / 1ms << " ms";
      EXPECT_TRUE(early.endings.empty() || waited > 8350ms) << waited / 1ms << " ms";
    }
  }
}

TEST(LateStart, APeerThatStartsAsAHubsAttemptRunsOutLosesNothing) {
  for (const bool introduces : {false, true}) {
    for (Duration waited = 8300ms; waited < 8600ms; waited += 10ms) {
      Side early{1, "early", "key", false, ProviderLimits{}.packet_bytes, Settings{}.reorder_bytes, 8000},
          late{2, "late"};
      Wire wire;
      wire.state = [](const Side&, Packet&) { return std::nullopt; };
      early.send_to(late, 5000);
      wire.run(early, late, waited);
      wire.state = [](const Side&, Packet&) { return 20ms; };
      if (introduces) late.named = early.incarnation;
      late.send_to(early, 50'000);
      wire.run(early, late, 3s);
      EXPECT_TRUE(late.endings.empty() && early.received == 50'000) << waited / 1ms << " ms";
    }
  }
}

TEST(LateStart, IntoAHoleFailsNothingIfThatEndsWithinTheBoundAndIsReportedInTimeOtherwise) {
  for (const Duration hole_ends : {9400ms, 20'000ms}) {
    for (Duration waited = 5s; waited < 7400ms; waited += 400ms) {
      Side early{1, "early"}, late{2, "late"};
      Wire wire;
      wire.state = [&, began = wire.now](const Side&, Packet& packet) -> std::optional<Duration> {
        const Duration time = wire.now - began;
        return time < waited || (time < hole_ends && packet.size() > 300) ? std::nullopt : std::optional(20us);
      };
      early.send_to(late, 5000);
      wire.run(early, late, waited);
      late.named = early.incarnation;
      late.send_to(early, 10);
      ASSERT_TRUE(wire.run(early, late, 100ms, [&] { return early.received == 10; }));
      late.send_to(early, 5000);
      wire.run(early, late, 9900ms - waited);
      EXPECT_EQ(early.endings.empty(), hole_ends < 10s) << waited / 1ms << " ms";
      EXPECT_EQ(late.received == 5000 && early.received == 5010, hole_ends < 10s) << waited / 1ms << " ms";
    }
  }
}

TEST_F(Incarnations, EncryptionIsNeverNegotiatedAway) {
  Side careful{2, "c", "key", true};
  a.send_to(careful, 10);
  ASSERT_TRUE(wire.run(a, careful, 1s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::peer_refused);
}

TEST_F(Incarnations, AShortCutFailsNothingAndALongOneFailsWithinTenSeconds) {
  deliver(a, b, 100);
  a.waiting = true;
  wire.run(a, b, 30s);
  cut();
  a.send_to(b, 100'000);
  wire.run(a, b, 5s);
  heal();
  ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 100'100; }));
  wire.run(a, b, 20s);
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());

  cut();
  ASSERT_TRUE(wire.run(a, b, 9s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::peer_unreachable);
  heal();
  a.send_to(b, 7);
  EXPECT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 7; }));
  EXPECT_EQ(b.endings, std::vector{Errc::session_reset});
}

TEST_F(Incarnations, ARestartedPeerGetsNothingMeantForItsOldIncarnation) {
  deliver(a, b, 100);
  Side reborn{2, "b again"};
  a.send_to(reborn, 100);
  ASSERT_TRUE(wire.run(a, reborn, 1s, [&] { return a.met_new_incarnation; }));
  EXPECT_EQ(a.endings, std::vector{Errc::peer_restarted});
  EXPECT_EQ(reborn.received, 0U);
  deliver(a, reborn, 50);
}

TEST_F(Incarnations, ReplayingAnOldIncarnationNeitherDeliversNorEvictsTheNewOne) {
  std::vector<Packet> from_old_incarnation, to_old_incarnation;
  wire.state = [&](const Side& from, Packet& packet) {
    (&from == &b ? from_old_incarnation : to_old_incarnation).push_back(packet);
    return 20us;
  };
  a.send_to(b, 5000);
  deliver(b, a, 5000);
  heal();
  Side reborn{2, "b again"};
  reborn.send_to(a, 70);
  ASSERT_TRUE(wire.run(a, reborn, 1s, [&] { return a.received == 70; }));

  a.incoming.assign(from_old_incarnation.begin(), from_old_incarnation.end());
  reborn.incoming.assign(to_old_incarnation.begin(), to_old_incarnation.end());
  wire.run(a, reborn, 20s);
  EXPECT_EQ(a.endings, std::vector{Errc::peer_restarted});
  EXPECT_TRUE(reborn.endings.empty());
  EXPECT_EQ(a.received, 70U);
  EXPECT_EQ(reborn.received, 0U);
}

TEST_F(Incarnations, VoidingTheHandshakeOfALivePeerFailsNothingEvenIfOurAnswerIsOvertaken) {
  for (Duration answer_takes = 10us; answer_takes < 200us; answer_takes += 5us) {
    Side caller{1, "caller"}, told{2, "told"};
    Wire link;
    bool answered = false;
    link.state = [&](const Side& from, Packet&) {
      return &from == &told && !std::exchange(answered, true) ? answer_takes : 20us;
    };
    caller.send_to(told, 100);
    ASSERT_TRUE(link.run(caller, told, 1s, [&] { return answered; }));
    told.transport->void_handshakes(told.peers.intern(caller.address()), link.now += 1us);
    told.send_to(caller, 100);
    EXPECT_TRUE(link.run(caller, told, 1s, [&] { return caller.received == 100 && told.received == 100; }));
    EXPECT_TRUE(caller.endings.empty() && told.endings.empty()) << answer_takes.count();
  }
}

TEST_F(Incarnations, ADeadPeersDelayedConfirmationOpensNothingOnceItsHandshakeIsVoid) {
  std::vector<Packet> delayed;
  wire.state = [&](const Side& from, Packet& packet) -> std::optional<Duration> {
    if (&from == &b || a.statistics.sessions_opened == 0) return 20us;
    delayed.push_back(packet);
    return std::nullopt;
  };
  a.send_to(b, 100);
  ASSERT_TRUE(wire.run(a, b, 1s, [&] { return !delayed.empty(); }));
  cut();
  b.transport->void_handshakes(b.peers.intern(a.address()), wire.now);
  b.incoming.assign(delayed.begin(), delayed.end());
  wire.run(a, b, 1s);
  EXPECT_EQ(b.statistics.sessions_opened, 0U);
  EXPECT_EQ(b.received, 0U);
}

TEST_F(Incarnations, ClosingDeliversWhatIsLeftAtThirtyPercentLoss) {
  Random random(3);
  wire.state = [&](const Side&, Packet&) { return random.chance(0.3) ? std::nullopt : std::optional(20us); };
  for (int round = 0; round < 200; ++round) {
    Side c{1, "c" + std::to_string(round)}, d{2, "d" + std::to_string(round)};
    deliver(c, d, 10);
    c.send_to(d, 20'000);
    c.transport->begin_close();
    std::uint64_t most = 0;
    ASSERT_TRUE(wire.run(c, d, 5s, [&] {
      most = std::max(most, d.received);
      return c.transport->lingering_peers() == 0;
    }));
    EXPECT_EQ(most, 20'010U);
    EXPECT_EQ(c.endings, std::vector{Errc::closed});
    EXPECT_EQ(d.endings, std::vector{Errc::peer_closed});
  }
}

}  // namespace
}  // namespace sennit::reliable::testing
