// Found by `sennit chaos --seed 4114 --hosts 12 --per-host 1 --faults 240 --gap 3 --rate 10000 --kinds narrow narrower
// storm cut-in cut-out pause`: large packets began to be dropped while the peer was paused. It woke, acknowledged what
// had waited in its socket, and later fell silent again. The deadline then counted from its waking.
#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::size_t kLargestThatPasses = 300;

/// Whether the sender gives up within 10 s. The peer is away at first, and again for `second` from 5.5 s on.
bool fails_in_time(Duration first, Duration second) {
  Side a{1, "a"}, b{2, "b"};
  Wire wire;
  a.send_to(b, 100'000);
  EXPECT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 100'000; }));
  wire.run(a, b, 10ms);
  wire.state = [&, began = wire.now](const Side& from, Packet& packet) -> std::optional<Duration> {
    const Duration time = wire.now - began;
    if (time < 1ms && &from == &a) return first;
    const bool away = time < first || (time >= 5500ms && time < 5500ms + second);
    return away || packet.size() > kLargestThatPasses ? std::nullopt : std::optional(20us);
  };
  a.send_to(b, 4 << 20);
  return wire.run(a, b, 10s, [&] { return !a.endings.empty(); });
}

TEST(Silences, DeadlineStartsAtTheFirstUnacknowledgedLargePacket) { EXPECT_TRUE(fails_in_time(2500ms, 0s)); }

TEST(Silences, ASecondPauseOfThePeerDoesNotRestartTheDeadline) {
  EXPECT_TRUE(fails_in_time(2500ms, 1500ms));
  EXPECT_TRUE(fails_in_time(4500ms, 2500ms));
}

TEST(Silences, RareProbesDoNotPutOffTheErrorOfDataThatIsAllDropped) {
  for (Duration gap = 500ms; gap < 9s; gap += 500ms) {
    for (const Duration first : {Duration(0s), gap / 2, gap}) {
      Side a{1, "a"}, b{2, "b"};
      Wire wire;
      a.send_to(b, 100);
      wire.run(a, b, 1s);
      Time passes = wire.now + first;
      wire.state = [&](const Side& from, Packet& packet) -> std::optional<Duration> {
        if (&from == &b) return 20us;
        const bool is_bare_probe = packet.size() == ProviderLimits::least_packet_bytes &&
                                   std::ranges::count(packet, std::byte{0}) > std::ssize(packet) / 2;
        if (!is_bare_probe || wire.now < passes) return std::nullopt;
        passes = wire.now + gap;
        return 20us;
      };
      a.send_to(b, 20'000);
      EXPECT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); })) << gap / 1ms << ' ' << first / 1ms;
    }
  }
}

TEST(Silences, HeldPacketsThatTrickleInDuringASecondOutageDoNotPutTheErrorOff) {
  for (Duration held = 1500ms; held < 8s; held += 500ms) {
    Side a{1, "a"}, b{2, "b"};
    Wire wire;
    a.send_to(b, 100'000), b.send_to(a, 100'000);
    wire.run(a, b, 10ms);
    wire.state = [&, ends = wire.now + held](const Side& from, Packet&) -> std::optional<Duration> {
      if (&from == &b) return held;
      return wire.now < ends ? std::optional(20us) : std::nullopt;
    };
    a.send_to(b, 4 << 20), b.send_to(a, 4 << 20);
    EXPECT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); })) << held / 1ms;
  }
}

// Only a question that is asked after the first outage can show that it has ended, and the first few of those are lost.
TEST(Silences, LateAnswersLeaveEnoughTriesBetweenTwoOutages) {
  Side a{1, "a"}, b{2, "b"};
  Wire wire;
  a.waiting = true;
  a.send_to(b, 100);
  wire.run(a, b, 1s);
  int to_drop = 6;
  wire.state = [&, began = wire.now](const Side& from, Packet&) -> std::optional<Duration> {
    const Duration time = wire.now - began;
    if (&from == &b || time >= 11800ms) return 20us;
    if (time < 2s) return 4500ms;
    return time < 4900ms || time >= 6900ms || to_drop-- > 0 ? std::nullopt : std::optional(20us);
  };
  wire.run(a, b, 20s);
  EXPECT_TRUE(a.endings.empty());
}

void expect_transfers_at_thirty_percent_loss(Duration round_trip) {
  for (int seed = 0; seed < 300; ++seed) {
    Side a{1, "a"}, b{2, "b"};
    Wire wire;
    Random random(seed);
    wire.state = [&](const Side&, Packet&) {
      return random.chance(0.3) ? std::nullopt : std::optional(round_trip / 2);
    };
    a.send_to(b, 60'000);
    wire.run(a, b, 600s, [&] { return b.received == 60'000 || !a.endings.empty() || !b.endings.empty(); });
    EXPECT_EQ(b.received, 60'000) << seed;
  }
}

TEST(Silences, ThirtyPercentLossFailsNoTransferAtARoundTripOfASecond) { expect_transfers_at_thirty_percent_loss(1s); }

TEST(Silences, DISABLED_NorAtARoundTripOfFourSeconds) { expect_transfers_at_thirty_percent_loss(4s); }

// The peer is a hub, which is sent few keepalives, so the repair depends on the probe timeout.
TEST(Silences, PacketsThatWereHeldUpForSecondsDoNotSlowLaterRepairs) {
  Side a{1, "a"}, b{2, "b", "key", false, ProviderLimits{}.packet_bytes, Settings{}.reorder_bytes, 8000};
  Wire wire;
  a.send_to(b, 100);
  wire.run(a, b, 1s);
  wire.state = [](const Side&, Packet&) { return 1500ms; };
  for (int i = 0; i < 1200; ++i) {
    a.send_to(b, 100);
    wire.run(a, b, 25ms);
  }
  int to_drop = 4;
  wire.state = [&](const Side& from, Packet& packet) -> std::optional<Duration> {
    const bool has_data = packet.size() > ProviderLimits::least_packet_bytes;
    return &from == &a && has_data && to_drop-- > 0 ? std::nullopt : std::optional(20us);
  };
  a.send_to(b, 1000);
  EXPECT_TRUE(wire.run(a, b, 3500ms, [&] { return b.received == 121'100; }));
  EXPECT_TRUE(a.endings.empty());
}

}  // namespace
}  // namespace sennit::reliable::testing
