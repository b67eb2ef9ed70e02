// Sessions that open without a challenge, because the sender knows the peer's incarnation.
#include "reliable/pair.hpp"
#include "wire/packet.hpp"

namespace sennit::reliable::testing {
namespace {

/// The parameter says whether to encrypt.
struct Introduction : ::testing::TestWithParam<bool> {
  Introduction() { a.named = b.incarnation; }

  static Side side(std::uint16_t port, std::string_view name) { return {port, name, "key", GetParam()}; }
  bool deliver(Side& from, Side& to, std::uint64_t bytes) {
    const std::uint64_t goal = to.received + bytes;
    from.send_to(to, bytes);
    return wire.run(from, to, 9s, [&] { return to.received == goal; });
  }
  /// What `a` sends at first, which never arrives by itself.
  std::deque<Packet> intercept_first_flight() {
    std::deque<Packet> flight;
    wire.state = [&](const Side& from, Packet& packet) {
      if (&from == &a) flight.push_back(packet);
      return std::nullopt;
    };
    a.send_to(b, 100);
    wire.run(a, b, 10us);
    cut();
    return flight;
  }
  void cut() {
    wire.state = [](const Side&, Packet&) { return std::nullopt; };
  }
  void heal() { wire.state = Wire().state; }
  /// Hands the packets to `to`, whose answers are lost.
  void play(const std::deque<Packet>& packets, Side& to) {
    Side nobody = side(1, "nobody");
    cut();
    to.incoming = packets;
    wire.run(nobody, to, 1ms);
  }

  Side a = side(1, "a"), b = side(2, "b");
  Wire wire;
};

TEST_P(Introduction, DataArrivesAfterHalfARoundTripAndCostsNoPacketMore) {
  const Time start = wire.now;
  ASSERT_TRUE(deliver(a, b, 100));
  EXPECT_LT(wire.now - start, 40us);
  wire.run(a, b, 1s);
  EXPECT_EQ(a.statistics.packets_sent, 1U);
  EXPECT_EQ(b.statistics.packets_sent, 1U);
}

TEST_P(Introduction, TurningItDownLateInABlackHoleDoesNotRestartTheDeadline) {
  Packet old_hello;
  wire.state = [&](const Side&, Packet& packet) {
    if (old_hello.empty()) old_hello = packet;
    return std::nullopt;
  };
  b.send_to(a, 100);
  wire.run(a, b, 10s);
  a.send_to(b, 100'000);
  wire.run(a, b, 6s);
  wire.state = [](const Side&, Packet& packet) { return packet.size() <= 400 ? std::optional(20us) : std::nullopt; };
  a.incoming.push_back(old_hello);
  EXPECT_TRUE(wire.run(a, b, 4s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.statistics.sessions_carried_on, 1U);
}

// The hello that rides on a session's packets is small, however long the peer has been silent.
TEST_P(Introduction, APaddedAnswerToItDoesNotRestartTheDeadlineInABlackHole) {
  // After a loss, probes repeat the data, in small packets of its own.
  Side c = side(3, "c");
  wire.state = [count = 0](const Side&, Packet& packet) mutable {
    return packet.size() > 1000 && ++count == 2 ? std::nullopt : std::optional(20us);
  };
  ASSERT_TRUE(deliver(c, a, 20'000));
  wire.run(c, a, 1s);

  cut();
  b.send_to(a, 30);  // After an attempt has failed, it turns an introduction down.
  wire.run(a, b, 10s);
  b.waiting = true;
  b.transport->watch(b.peers.intern(a.address()));
  a.waiting = true;
  a.send_to(b, 30);
  const Time began = wire.now;
  wire.run(a, b, 3s);
  wire.state = [&](const Side& from, Packet& packet) {
    return &from == &b || packet.size() <= 400 ? std::optional(20us) : std::nullopt;
  };
  b.paused = true;
  wire.run(a, b, 1s);
  b.paused = false;
  ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 30; }));
  for (const std::uint64_t bytes : {30, 100'000}) {
    wire.run(a, b, 20ms);
    a.send_to(b, bytes);
  }
  wire.run(a, b, 2s);
  b.paused = true;  // Or its own error would end the session.
  EXPECT_TRUE(wire.run(a, b, began + 10s - wire.now, [&] { return !a.endings.empty(); }));
}

TEST_P(Introduction, SimultaneousZeroRttOpensGiveOneSessionWhateverIsLost) {
  for (unsigned lost = 0; lost < 256; ++lost) {
    Side c = side(1, "c"), d = side(2, "d");
    c.named = d.incarnation;
    d.named = lost % 2 == 0 ? c.incarnation : 0;
    Wire link;
    link.state = [fates = lost](const Side&, Packet&) mutable {
      return (fates /= 2) % 2 == 1 ? std::nullopt : std::optional(20us);
    };
    c.send_to(d, 100);
    d.send_to(c, 5000);
    EXPECT_TRUE(link.run(c, d, 5s, [&] { return d.received == 100 && c.received == 5000; })) << lost;
    EXPECT_TRUE(c.endings.empty() && d.endings.empty()) << lost;
  }
}

TEST_P(Introduction, AReplayDeliversNothingInTheSessionOrAfterItHasFailed) {
  const auto flight = intercept_first_flight();
  play(flight, b);
  play(flight, b);
  EXPECT_EQ(b.received, 100U);

  b.waiting = true;
  ASSERT_TRUE(wire.run(a, b, 10s, [&] { return !b.endings.empty(); }));
  play(flight, b);
  EXPECT_EQ(b.received, 0U);
  EXPECT_EQ(b.statistics.sessions_opened, 1U);
}

TEST_P(Introduction, WhatWasMeantForOneIncarnationNeverReachesTheNext) {
  Side reborn = side(2, "b again");
  a.send_to(reborn, 100);
  ASSERT_TRUE(wire.run(a, reborn, 1s, [&] { return a.met_new_incarnation; }));
  EXPECT_EQ(a.endings, std::vector{Errc::peer_restarted});
  EXPECT_EQ(reborn.received, 0U);
  EXPECT_TRUE(deliver(a, reborn, 50));
}

TEST_P(Introduction, AnAbortFromWithinTheEndOfOneSessionEndsTheOneThatReplacesIt) {
  Side reborn = side(2, "b again");
  a.aborts_next_session = true;
  a.send_to(reborn, 100);
  wire.run(a, reborn, 1s);
  EXPECT_EQ(a.endings, (std::vector{Errc::peer_restarted, Errc::protocol_error}));
  EXPECT_TRUE(deliver(a, reborn, 50));
}

TEST_P(Introduction, ADelayedFirstPacketOfAnOldIncarnationEndsNoSession) {
  const auto flight = intercept_first_flight();
  heal();
  Side reborn = side(1, "a again");
  reborn.named = b.incarnation;
  ASSERT_TRUE(deliver(reborn, b, 70));
  b.incoming = flight;
  EXPECT_TRUE(deliver(reborn, b, 5));
  wire.run(reborn, b, 20s);
  EXPECT_TRUE(b.endings.empty() && reborn.endings.empty());
  EXPECT_EQ(b.received, 75U);
}

TEST_P(Introduction, ADelayedFirstPacketIsRefusedOnceAnotherIncarnationHasBeenNamed) {
  b.named = a.incarnation + 1;
  play(intercept_first_flight(), b);
  EXPECT_EQ(b.statistics.sessions_opened, 0U);
}

TEST_P(Introduction, ADelayedFirstPacketIsRefusedOnceARestartHasBeenReported) {
  const auto flight = intercept_first_flight();
  b.transport->void_handshakes(b.peers.intern(a.address()), wire.now);
  play(flight, b);
  EXPECT_EQ(b.statistics.sessions_opened, 0U);
}

TEST_P(Introduction, ARefusedZeroRttOpenFallsBackToTheHandshakeAndFailsNothing) {
  b.named = a.incarnation + 1;
  EXPECT_TRUE(deliver(a, b, 100));
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(Introduction, APeerWhoseZeroRttOpenWasLostInAPartitionIsReachedAtTheFirstTry) {
  b.named = a.incarnation;
  intercept_first_flight();
  ASSERT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); }));
  heal();
  EXPECT_TRUE(deliver(b, a, 100));
  EXPECT_TRUE(b.endings.empty());
}

TEST_P(Introduction, AnotherKeyIsRefusedAndAllocatesNothing) {
  Side stranger{2, "b", "another key", GetParam()};
  a.send_to(stranger, 10);
  ASSERT_TRUE(wire.run(a, stranger, 1s, [&] { return !a.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::peer_refused);
  EXPECT_EQ(stranger.peers.size(), 0U);
  EXPECT_LT(stranger.statistics.bytes_sent, stranger.statistics.bytes_received);
}

TEST_P(Introduction, APeerThatTakesOnlySmallerPacketsSaysSoInItsFirstAck) {
  Side narrow{2, "b", "key", GetParam(), 600};
  std::size_t largest = 0;
  wire.state = [&](const Side&, Packet& packet) {
    largest = std::max(largest, packet.size());
    return 20us;
  };
  EXPECT_TRUE(deliver(a, narrow, 100'000));
  EXPECT_EQ(largest, 600U);
}

INSTANTIATE_TEST_SUITE_P(PlainAndEncrypted, Introduction, ::testing::Bool());

}  // namespace
}  // namespace sennit::reliable::testing
