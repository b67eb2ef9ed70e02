#include "reliable/pair.hpp"
#include "reliable/send/snapshots.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::size_t kPacketBytes = 512, kPayloadBytes = kPacketBytes - wire::Header::kBytes;
constexpr wire::Header kFirst{.session_id = 7, .offset = (wire::Offset{1} << 48) - 600, .timestamp = 1ULL << 50};

TEST(Train, HasThePacketsThatWouldBeBuiltOneByOne) {
  const ConstBytes data = test::stream_bytes(0, 3 * kPayloadBytes);
  Packet train(3 * kPacketBytes), expected(kPacketBytes);
  wire::write_train(train, kPacketBytes, kFirst, data.data());
  wire::Header header = kFirst;
  for (std::size_t i = 0; i < 3; ++i, header.offset += kPayloadBytes) {
    wire::write_header(expected.data(), header);
    std::memcpy(&expected[wire::Header::kBytes], &data[i * kPayloadBytes], kPayloadBytes);
    wire::add_checksum(expected);
    EXPECT_TRUE(std::ranges::equal(std::span(train).subspan(i * kPacketBytes, kPacketBytes), expected));
    EXPECT_TRUE(wire::is_intact_with_header(expected, header));
  }
}

TEST(Train, EndsAtAnyDamageAndAtAnyOtherHeader) {
  for (std::size_t bit = 0; bit < 8 * kPacketBytes; ++bit) {
    Packet packet(kPacketBytes);
    wire::write_train(packet, kPacketBytes, kFirst, test::stream_bytes(0, kPayloadBytes).data());
    packet[bit / 8] ^= std::byte{1} << bit % 8;
    if (bit / 8 >= wire::kChecksumBytes && bit / 8 < wire::Header::kBytes) wire::add_checksum(packet);
    EXPECT_FALSE(wire::is_intact_with_header(packet, kFirst)) << bit;
  }
}

TEST(Train, InASnapshotGivesThePayloadBackFromEveryOffset) {
  lanes::Crew crew;
  lanes::SharedCopies copies(crew);
  Snapshots snapshots(copies);
  for (const std::size_t lead : {std::size_t{1}, std::size_t{100}, kPayloadBytes}) {
    for (const std::size_t tail : {std::size_t{0}, std::size_t{1}, kPayloadBytes - 1}) {
      const ConstBytes payload = test::stream_bytes(lead, lead + 2 * kPayloadBytes + tail);
      const Snapshots::Pointer snapshot = snapshots.take_as_train(payload, lead, kPacketBytes, kFirst);
      for (std::size_t skip = 0; skip < payload.size(); ++skip) {
        const ConstBytes piece = snapshot->from(skip);
        ASSERT_TRUE(!piece.empty() && skip + piece.size() <= payload.size());
        ASSERT_TRUE(std::ranges::equal(piece, payload.subspan(skip, piece.size())));
      }
    }
  }
}

TEST(Train, CarriesEveryByteThroughLossDamageReorderingAndDuplicates) {
  constexpr std::uint64_t kBytes = 5'000'000;
  for (const bool changing : {false, true}) {
    Side a(1, "a"), b(2, "b");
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

TEST(Train, CountsEachPacketAndTheOffsetWrap) {
  Side a(1, "a"), b(2, "b");
  b.merges = true;
  Wire wire;
  a.send_to(b, 500'000);
  wire.run(a, b, 100ms);
  EXPECT_EQ(b.received, 500'000U);
  EXPECT_EQ(b.statistics.packets_received, a.statistics.packets_sent);
  EXPECT_EQ(b.statistics.offset_wraps, 1U);
}

}  // namespace
}  // namespace sennit::reliable::testing
