#include "wire/burst_codec.hpp"

#include <gtest/gtest.h>

#include "support/memory.hpp"

namespace sennit::wire {
namespace {

/// The parameter is whether it encrypts.
struct SealedBurst : ::testing::TestWithParam<bool> {
  using Packets = std::vector<std::byte>;
  static constexpr std::size_t kPacketBytes = 512;
  static constexpr KeyName kKeyName{1, 2, 3, 4};
  static constexpr Header kFirst{.session_id = 7, .offset = (Offset{1} << 48) - 600, .timestamp = 1ULL << 50};

  /// Seals so many stream bytes from the `skip`th on, which come in pieces of `piece_bytes`.
  Packets seal(std::size_t skip, std::size_t bytes, std::uint64_t number, std::size_t piece_bytes = 1 << 16,
               Header header = kFirst) const {
    Packets packets(bytes + (bytes + payload - 1) / payload * codec.overhead_bytes());
    header.offset += skip;
    codec.seal(packets, kPacketBytes, header, number, 0,
               [&] { return test::stream_bytes(std::exchange(skip, skip + piece_bytes), piece_bytes); });
    return packets;
  }
  static Packets join(Packets first, const Packets& second) {
    first.insert(first.end(), second.begin(), second.end());
    return first;
  }

  const BurstCodec codec = GetParam() ? BurstCodec(Secret::from_text("key"), kKeyName) : BurstCodec();
  const std::size_t payload = kPacketBytes - codec.overhead_bytes();
};

TEST_P(SealedBurst, HasThePacketsThatWouldBeBuiltOneByOneWhateverItsPieces) {
  Packets expected;
  for (std::size_t index = 0; index < 10; ++index) {
    const ConstBytes data = test::stream_bytes(index * payload, index < 9 ? payload : 33);
    Packets packet(data.size() + codec.overhead_bytes());
    Header header = kFirst;
    header.offset += index * payload;
    write_header(packet.data(), header);
    std::memcpy(&packet[Header::kBytes], data.data(), data.size());
    GetParam() ? PacketKey(Secret::from_text("key"), kKeyName).seal(packet, 5 + index) : add_checksum(packet);
    expected = join(expected, packet);
  }
  for (const std::size_t piece_bytes : {1UL, 100UL, payload - 1, payload, payload + 1, 3 * payload / 2, 1UL << 16})
    EXPECT_EQ(seal(0, 9 * payload + 33, 5, piece_bytes), expected) << piece_bytes;
}

TEST_P(SealedBurst, OpensAsATrainAndAShortLastPacket) {
  Packets packets = seal(0, 9 * payload + 33, 5);
  const Opened opened = codec.open(packets, kPacketBytes);
  ASSERT_EQ(opened.count, 10U);
  EXPECT_EQ(opened.damaged, 0U);
  EXPECT_EQ(opened.train_after(0), 8U);
  for (std::size_t index = 0; index < 10; ++index) {
    const ConstBytes data = test::stream_bytes(index * payload, index < 9 ? payload : 33);
    EXPECT_TRUE(std::ranges::equal(opened.bytes.subspan(index * kPacketBytes + Header::kBytes, data.size()), data));
  }
}

TEST_P(SealedBurst, OfTheMostPacketsOpensInParts) {
  Packets packets = seal(0, 127 * payload, 0);
  const Opened first = codec.open(packets, kPacketBytes);
  const Opened second = codec.open(Bytes(packets).subspan(first.bytes.size()), kPacketBytes);
  EXPECT_EQ(first.train_after(0), 63U);
  EXPECT_EQ(first.train_after(63), 0U);
  EXPECT_EQ(second.train_after(0), 62U);
}

TEST_P(SealedBurst, LosesOnlyThePacketInWhichAnyBitIsDamaged) {
  for (std::size_t bit = 0; bit < 8 * kPacketBytes; ++bit) {
    Packets packets = seal(0, 6 * payload, 5);
    packets[2 * kPacketBytes + bit / 8] ^= std::byte{1} << bit % 8;
    const Opened opened = codec.open(packets, kPacketBytes);
    ASSERT_TRUE(opened.count == 2 || (opened.count == 6 && opened.damaged == 4)) << bit;
    ASSERT_EQ(opened.train_after(0), 1U) << bit;
    ASSERT_EQ(opened.train_after(2), 0U) << bit;
  }
}

TEST_P(SealedBurst, EndsItsTrainAtAnyOtherHeaderOrNumber) {
  const auto train_before = [&](const Packets& third) {
    Packets packets = join(seal(0, 2 * payload, 5), third);
    return codec.open(packets, kPacketBytes).train_after(0);
  };
  const Packets third = seal(2 * payload, payload, 7);
  EXPECT_EQ(train_before(third), 2U);
  EXPECT_EQ(train_before(seal(2 * payload, payload, 8)), GetParam() ? 1U : 2U);
  for (std::size_t bit = 8 * kChecksumBytes; bit < 8 * Header::kBytes; ++bit) {
    Packets other = third;
    other[bit / 8] ^= std::byte{1} << bit % 8;
    GetParam() ? PacketKey(Secret::from_text("key"), kKeyName).seal(other, 7) : add_checksum(other);
    EXPECT_EQ(train_before(other), 1U) << bit;
  }
}

TEST_P(SealedBurst, LeavesAnotherSessionsPacketsAlone) {
  const Packets foreign = seal(payload, payload, 6, 1 << 16, {.session_id = 8});
  Packets packets = join(seal(0, payload, 5), foreign);
  EXPECT_EQ(codec.open(packets, kPacketBytes).count, 1U);
  EXPECT_TRUE(std::ranges::equal(ConstBytes(packets).last(kPacketBytes), foreign));
}

INSTANTIATE_TEST_SUITE_P(Protections, SealedBurst, ::testing::Bool());

}  // namespace
}  // namespace sennit::wire
