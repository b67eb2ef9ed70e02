#include "reliable/pair.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::uint64_t kMessageBytes = 100;

/// The parameter is whether the sides encrypt.
struct ShortPath : ::testing::TestWithParam<bool> {
  /// Each side sends one small message, and both arrive. Returns how long that took.
  Duration exchange() {
    const Time began = wire.now;
    sent += kMessageBytes;
    a.send_to(b, kMessageBytes);
    b.send_to(a, kMessageBytes);
    EXPECT_TRUE(wire.run(a, b, 5s, [&] { return a.received == sent && b.received == sent; }));
    return wire.now - began;
  }
  /// Until the next packet for `b` will be predicted.
  void warm_up() {
    for (int i = 0; i < 1000 && b.statistics.packets_predicted == 0; ++i) exchange();
    ASSERT_NE(b.statistics.packets_predicted, 0U);
  }
  /// Does this to the next packet from `a`, and nothing to any other.
  void strike_once(const std::function<std::optional<Duration>(Packet&)>& fault) {
    wire.state = [this, fault, struck = false](const Side& from, Packet& packet) mutable {
      return &from == &a && !std::exchange(struck, true) ? fault(packet) : 20us;
    };
  }

  Side a{1, "a", "key", GetParam()}, b{2, "b", "key", GetParam()};
  Wire wire;
  std::uint64_t sent = 0;
};
INSTANTIATE_TEST_SUITE_P(Protections, ShortPath, ::testing::Bool());

TEST_P(ShortPath, TakesNearlyAllSmallPacketsAndKeepsTheSessionAliveBeyondItsDeadline) {
  wire.state = [](const Side&, Packet&) { return 60us; };
  a.waiting = b.waiting = true;
  std::uint64_t exchanges = 0;
  for (const Time end = wire.now + 10s; wire.now < end; ++exchanges) exchange();
  EXPECT_GT(b.statistics.packets_predicted, exchanges * 9 / 10);
  EXPECT_LT(b.statistics.packets_received, exchanges + 10);  // No keepalive was needed.
  EXPECT_EQ(b.statistics.offset_wraps, 1U);
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(ShortPath, TheLastPacketIsAcknowledgedWithoutAProbe) {
  warm_up();
  EXPECT_TRUE(wire.run(a, b, 3ms, [&] { return a.loans_out + b.loans_out == 0; }));
}

TEST_P(ShortPath, ALostLastPacketIsRetransmitted) {
  warm_up();
  strike_once([](Packet&) { return std::nullopt; });
  EXPECT_LT(exchange(), 20ms);
  EXPECT_EQ(a.statistics.retransmissions, 1U);
}

TEST_P(ShortPath, TheNextPacketShowsALossAtOnce) {
  warm_up();
  strike_once([](Packet&) { return std::nullopt; });
  a.send_to(b, kMessageBytes);
  wire.run(a, b, 5us);
  a.send_to(b, kMessageBytes);
  EXPECT_TRUE(wire.run(a, b, 200us, [&] { return b.received == sent + 2 * kMessageBytes; }));
}

TEST_P(ShortPath, ACorruptPacketIsNotDelivered) {
  warm_up();
  strike_once([](Packet& packet) {
    packet.back() ^= std::byte{1};
    return 20us;
  });
  exchange();
  EXPECT_EQ(b.statistics.dropped_corrupt, 1U);
}

TEST_P(ShortPath, ADuplicatePacketIsNotDelivered) {
  warm_up();
  wire.copies = [] { return 2; };
  for (int i = 0; i < 100; ++i) exchange();
  EXPECT_GE(GetParam() ? b.statistics.dropped_replayed : b.statistics.dropped_duplicate, 100U);
}

TEST_P(ShortPath, BulkThatWaitsForAGrantGoesOnAmidSmallPackets) {
  warm_up();
  constexpr std::uint64_t kBulk = 3'000'000;
  a.send_to(b, kBulk);
  for (int i = 0; i < 1000 && b.received != sent + kBulk; ++i) {
    b.send_to(a, kMessageBytes);
    wire.run(a, b, 10us);
  }
  EXPECT_EQ(b.received, sent + kBulk);
}

TEST_P(ShortPath, AnAbortedSessionDeliversNothingMore) {
  warm_up();
  a.send_to(b, kMessageBytes);
  a.transport->transmit(wire.now, Moment::waiting);
  b.transport->abort(b.peers.intern(a.address()), Errc::session_reset);
  b.incoming = std::exchange(a.outgoing, {});
  b.transport->receive(wire.now);
  EXPECT_EQ(b.received, sent);
}

// One loss closes the short path for long, so it takes many fresh sessions to meet the first fault in every state.
struct ShortPathUnderFaults : ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Protections, ShortPathUnderFaults, ::testing::Bool());
TEST_P(ShortPathUnderFaults, EveryByteArrivesOnceAndInOrder) {
  std::uint64_t predicted = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Side a(1, "a", "key", GetParam()), b(2, "b", "key", GetParam());
    Wire wire;
    wire.copies = [&] { return random.chance(0.02) ? 2 : 1; };
    wire.state = [&](const Side&, Packet& packet) -> std::optional<Duration> {
      if (random.chance(0.003)) return std::nullopt;
      if (random.chance(0.003)) packet[random.below(packet.size())] ^= std::byte{4};
      return random.chance(0.005) ? random.between(20us, 3ms) : 20us;
    };
    std::array<std::uint64_t, 2> sent{};
    for (int i = 0; i < 200; ++i) {
      const std::size_t from = random.below(2);
      const std::uint64_t bytes = 1 + random.below(random.chance(0.02) ? 200'000 : 1400);
      from == 0 ? a.send_to(b, bytes) : b.send_to(a, bytes);
      sent[from] += bytes;
      wire.run(a, b, random.between(1us, random.chance(0.02) ? 4ms : 50us));
    }
    ASSERT_TRUE(wire.run(
        a, b, 2s, [&] { return b.received == sent[0] && a.received == sent[1] && a.loans_out + b.loans_out == 0; }));
    predicted += a.statistics.packets_predicted + b.statistics.packets_predicted;
  }
  EXPECT_GT(predicted, 10'000U);
}

}  // namespace
}  // namespace sennit::reliable::testing
