#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::uint64_t kBytes = 20 << 20;

/// The parameter says whether to encrypt.
struct LongLossyPath : ::testing::TestWithParam<bool> {
  void transfer() {
    a.send_to(b, kBytes);
    ASSERT_TRUE(wire.run(a, b, 20s, [&] { return b.received == kBytes; }));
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

INSTANTIATE_TEST_SUITE_P(PlainAndEncrypted, LongLossyPath, ::testing::Bool());

}  // namespace
}  // namespace sennit::reliable::testing
