#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::uint64_t kTransferBytes = 20 << 20;

/// The parameter says whether to encrypt.
struct LongLossyPath : ::testing::TestWithParam<bool> {
  void transfer() {
    a.send_to(b, kTransferBytes);
    ASSERT_TRUE(wire.run(a, b, 20s, [&] { return b.received == kTransferBytes; }));
  }

  Side a{1, "a", "key", GetParam()}, b{2, "b", "key", GetParam()};
  Wire wire;
  Random random{1};
};

TEST_P(LongLossyPath, RandomLossIsMendedWithoutHarmToTheStream) {
  wire.state = [&](const Side&, Packet&) { return random.chance(0.01) ? std::nullopt : std::optional(200us); };
  transfer();
  EXPECT_EQ(b.statistics.dropped_corrupt + b.statistics.dropped_malformed, 0U);
}

TEST_P(LongLossyPath, DuplicatesAndDamageAmidLossNeverYieldWrongBytes) {
  wire.state = [&](const Side& from, Packet& packet) -> std::optional<Duration> {
    if (random.chance(0.03)) return std::nullopt;
    if (random.chance(0.01)) packet[random.below(packet.size())] ^= std::byte{4};
    return &from == &a && random.chance(0.01) ? 210us : 200us;
  };
  wire.copies = [&] { return random.chance(0.02) ? 2 : 1; };
  transfer();
}

// Found by `sennit chaos --seed 204954883 --hosts 3 --faults 42 --gap 5 --rate 2000`: after one very late packet, every
// retransmission of the session waited out the longest reordering window.
TEST_P(LongLossyPath, RealLossesUndoWhatOneLatePacketTaught) {
  wire.state = [&](const Side&, Packet&) { return random.chance(0.3) ? std::nullopt : std::optional(200us); };
  const auto time_to_send = [&] {
    const Time began = wire.now;
    const std::uint64_t goal = b.received + kTransferBytes / 4;
    a.send_to(b, kTransferBytes / 4);
    EXPECT_TRUE(wire.run(a, b, 60s, [&] { return b.received == goal; }));
    return (wire.now - began) / 1us;
  };
  const auto before = time_to_send();

  const auto lossy = wire.state;
  wire.state = [held = false](const Side&, Packet& packet) mutable -> Duration {
    return packet.size() > 1000 && !std::exchange(held, true) ? 50ms : 200us;
  };
  a.send_to(b, 10'000);
  wire.run(a, b, 60ms);

  wire.state = lossy;
  EXPECT_LT(time_to_send(), 3 * before);
}

INSTANTIATE_TEST_SUITE_P(PlainAndEncrypted, LongLossyPath, ::testing::Bool());

}  // namespace
}  // namespace sennit::reliable::testing
