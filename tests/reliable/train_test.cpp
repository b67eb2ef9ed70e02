#include <set>

#include "reliable/pair.hpp"
#include "wire/packet_key.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable::testing {
namespace {

/// The parameter is whether the sides encrypt.
struct Train : ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Protections, Train, ::testing::Bool());

TEST_P(Train, CarriesEveryByteThroughLossDamageReorderingAndDuplicates) {
  constexpr std::uint64_t kBytes = 5'000'000;
  for (const bool changing : {false, true}) {
    Side a(1, "a", "key", GetParam()), b(2, "b", "key", GetParam());
    a.changes_payloads = changing;
    b.merges = true;
    Wire wire;
    Random random(7);
    wire.copies = [&] { return random.chance(0.003) ? 2 : 1; };
    wire.state = [&](const Side&, Packet& packet) -> std::optional<Duration> {
      if (random.chance(0.003)) return std::nullopt;
      if (random.chance(0.003)) packet[random.next() % packet.size()] ^= std::byte{1};
      return random.chance(0.003) ? 50us : 20us;
    };
    a.send_to(b, kBytes);
    EXPECT_TRUE(wire.run(a, b, 60s, [&] { return b.received == kBytes && a.loans_out == 0; }));
    EXPECT_GT(b.statistics.dropped_corrupt, 0U);
    EXPECT_GT(a.statistics.retransmissions, 0U);
  }
}

TEST_P(Train, CountsEachPacketAndTheOffsetWrap) {
  Side a(1, "a", "key", GetParam()), b(2, "b", "key", GetParam());
  b.merges = true;
  Wire wire;
  a.send_to(b, 500'000);
  wire.run(a, b, 100ms);
  EXPECT_EQ(b.received, 500'000U);
  EXPECT_EQ(b.statistics.packets_received, a.statistics.packets_sent);
  EXPECT_EQ(b.statistics.offset_wraps, 1U);
}

TEST(Nonces, NoneIsUsedTwiceThroughLanesRefusalsLossesAndIdleness) {
  constexpr std::uint64_t kBytes = 12'000'000;  // Enough for lanes without workers.
  Side a(1, "a", "key", true), b(2, "b", "key", true);
  a.has_lanes = b.merges = true;
  Wire wire;
  Random random(3);
  std::set<std::uint64_t> numbers;
  wire.state = [&](const Side& from, Packet& packet) -> std::optional<Duration> {
    if (&from == &a && wire::belongs_to_session(packet)) {
      Bytes sealed = packet;
      wire::detach_hello(sealed);
      EXPECT_TRUE(numbers.insert(wire::PacketKey::number_of(sealed)).second);
    }
    a.lanes_refuse = random.chance(0.1);
    return random.chance(0.002) ? std::nullopt : std::optional(20us);
  };
  for (std::uint64_t round = 1; round <= 3; ++round) {
    a.send_to(b, kBytes);
    ASSERT_TRUE(wire.run(a, b, 60s, [&] { return b.received == round * kBytes && a.loans_out == 0; }));
    wire.run(a, b, 1s);
  }
  EXPECT_GT(a.statistics.bytes_on_lanes, kBytes);
  EXPECT_GT(a.statistics.retransmissions, 0U);
  EXPECT_EQ(a.statistics.sessions_opened, 1U);
}

}  // namespace
}  // namespace sennit::reliable::testing
