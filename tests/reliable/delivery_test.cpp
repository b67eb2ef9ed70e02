#include "reliable/pair.hpp"
#include "support/memory.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::uint64_t kBytes = 3'000'000;

struct Delivery : ::testing::Test {
  void exchange(Side& one, Side& other) {
    one.send_to(other, kBytes);
    other.send_to(one, kBytes);
    EXPECT_TRUE(wire.run(one, other, 60s, [&] {
      return one.received == kBytes && other.received == kBytes && one.loans_out + other.loans_out == 0;
    }));
    EXPECT_TRUE(one.endings.empty() && other.endings.empty());
  }

  Side a{1, "a"}, b{2, "b"};
  Wire wire;
  Random random{7};
};

TEST_F(Delivery, RetransmitsNothingOnACleanPathAndCrossesTheOffsetWrap) {
  exchange(a, b);
  EXPECT_EQ(a.statistics.retransmissions, 0U);
  EXPECT_EQ(a.statistics.sessions_opened, 1U);
  EXPECT_EQ(b.statistics.offset_wraps, 1U);
}

TEST_F(Delivery, APacketThatFindsNoRoomBeyondAGapIsAcknowledgedAtOnce) {
  Side full(3, "full", "key", false, ProviderLimits{}.packet_bytes, 0);
  a.send_to(full, 100'000);
  wire.run(a, full, 10ms);
  int packets = 0, acks = 0;
  wire.state = [&](const Side& from, Packet&) -> std::optional<Duration> {
    acks += &from == &full;
    return &from == &a && ++packets == 2 ? std::optional(20us) : std::nullopt;
  };
  a.send_to(full, 5000);
  wire.run(a, full, 100us);
  ASSERT_EQ(full.statistics.dropped_no_room, 1U);
  EXPECT_EQ(acks, 1);
}

// An echo from the future proves nothing, so a peer that echoed such timestamps would be given up as dead.
TEST_F(Delivery, TimestampsKeepToTheClockWhileTheDeviceIsStalled) {
  const auto take_turn = [&](Side& side, Side& other) {
    side.source = other.address();
    side.incoming = std::exchange(other.outgoing, {});
    while (side.transport->receive(wire.now)) continue;
    for (int i = 0; i < 100; ++i) side.transport->transmit(wire.now, Moment::waiting);
  };
  a.send_to(b, 10 * kBytes);
  for (int round = 0; round < 400; ++round, wire.now += 10us) {
    a.device_stalled = b.received > kBytes;
    take_turn(a, b);
    take_turn(b, a);
  }
  ASSERT_TRUE(a.device_stalled);
  a.device_stalled = false;
  a.transport->transmit(wire.now, Moment::waiting);
  ASSERT_FALSE(a.outgoing.empty());
  std::vector<sennit::wire::Range> ranges;
  sennit::wire::SessionPacket last;
  ASSERT_TRUE(sennit::wire::parse(a.outgoing.back(), {}, ranges, last));
  EXPECT_LT(sennit::wire::time_of(last.header.timestamp) - wire.now, 1ms);
}

TEST_F(Delivery, RetransmitsLittleMoreThanWasLost) {
  std::uint64_t lost = 0;
  wire.state = [&](const Side&, Packet&) { return random.chance(0.3) ? ++lost, std::nullopt : std::optional(20us); };
  exchange(a, b);
  EXPECT_LT(a.statistics.retransmissions + b.statistics.retransmissions, lost * 11 / 10);
}

TEST_F(Delivery, SurvivesReorderingCorruptionAndLossTogether) {
  wire.state = [&](const Side&, Packet& packet) -> std::optional<Duration> {
    if (random.chance(0.05)) packet[random.below(packet.size())] ^= std::byte{0x10};
    if (random.chance(0.05)) return std::nullopt;
    return random.between(10us, 500us);
  };
  exchange(a, b);
  EXPECT_GT(a.statistics.dropped_corrupt, 0U);
  EXPECT_GT(a.statistics.packets_reordered, 0U);
}

TEST_F(Delivery, AReplyThatWasAskedForNeedsNoRoundTripForItsGrant) {
  a.reply_bytes = 20'000;
  a.send_to(b, 8);
  ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 8; }));
  b.send_to(a, a.reply_bytes);
  EXPECT_TRUE(wire.run(a, b, 30us, [&] { return a.received == a.reply_bytes; }));
}

TEST_F(Delivery, PacketsThatAreMerelyLateAreSeldomRetransmitted) {
  wire.state = [&](const Side&, Packet&) { return random.chance(0.05) ? 220us : 20us; };
  // In steps, as one burst would be over before anyone knew of the reordering.
  for (int step = 0; step < 100; ++step) {
    a.send_to(b, 50'000);
    wire.run(a, b, 1ms);
  }
  EXPECT_EQ(b.received, 5'000'000U);
  EXPECT_LT(a.statistics.retransmissions * 10, b.statistics.packets_reordered);
}

TEST_F(Delivery, ShrinksItsPacketsWhenLargeOnesVanish) {
  wire.state = [](const Side&, Packet& packet) { return packet.size() > 1000 ? std::nullopt : std::optional(20us); };
  exchange(a, b);
  EXPECT_EQ(a.statistics.mtu_reductions, 2U);
}

TEST_F(Delivery, ASessionThatIsKeptActiveForItsShrunkPacketsPilesUpNoTimers) {
  wire.state = [](const Side&, Packet& packet) { return packet.size() > 1000 ? std::nullopt : std::optional(20us); };
  exchange(a, b);
  const std::ptrdiff_t before = test::heap_bytes();
  for (int i = 0; i < 10'000; ++i) {
    a.send_to(b, 8);
    wire.run(a, b, 2ms);
  }
  EXPECT_LT(test::heap_bytes() - before, 8 << 10);
}

TEST_F(Delivery, FailsWhenNoDataGetsThroughThoughProbesDo) {
  wire.state = [](const Side&, Packet& packet) { return packet.size() > 300 ? std::nullopt : std::optional(20us); };
  a.send_to(b, kBytes);
  ASSERT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty() && !b.endings.empty(); }));
  EXPECT_EQ(a.endings[0], Errc::path_drops_data);
  EXPECT_EQ(a.loans_out, 0U);
}

TEST_F(Delivery, AReceiverKeepsTheDeadlineOfMissingDataThoughTheSenderFallsSilent) {
  wire.state = [](const Side&, Packet& packet) { return packet.size() > 300 ? std::nullopt : std::optional(20us); };
  a.send_to(b, kBytes);
  wire.run(a, b, 6s);
  wire.state = [](const Side&, Packet&) { return std::nullopt; };
  EXPECT_TRUE(wire.run(a, b, 3s, [&] { return !b.endings.empty(); }));
}

TEST_F(Delivery, SendsNothingWhenIdle) {
  exchange(a, b);
  wire.run(a, b, 5s);
  EXPECT_EQ(a.transport->next_deadline(), kNever);
  EXPECT_EQ(b.transport->next_deadline(), kNever);
}

bool shows_payload(const Packet& packet) { return !std::ranges::search(packet, test::stream_bytes(0, 8)).empty(); }

TEST_F(Delivery, WithoutEncryptionThePayloadShows) {
  bool shown = false;
  wire.state = [&](const Side&, Packet& packet) { return shown |= shows_payload(packet), 20us; };
  exchange(a, b);
  EXPECT_TRUE(shown);
}

TEST_F(Delivery, EncryptionHidesThePayloadAndRejectsTampering) {
  Side c{1, "c", "key", true}, d{2, "d", "key", true};
  wire.state = [&](const Side&, Packet& packet) {
    EXPECT_FALSE(shows_payload(packet));
    if (random.chance(0.05)) packet[random.below(packet.size())] ^= std::byte{1};
    return 20us;
  };
  exchange(c, d);
  EXPECT_GT(c.statistics.dropped_corrupt, 0U);
}

}  // namespace
}  // namespace sennit::reliable::testing
