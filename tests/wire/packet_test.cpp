#include <gtest/gtest.h>

#include "wire/hello.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

using namespace std::chrono_literals;

constexpr Offset kNearWrap = (Offset{5} << 48) - 100;

std::vector<std::byte> packet_with(const AckFrame& ack) {
  std::vector<std::byte> packet(Header::kBytes + ack.size_bytes() + 3);
  write_header(packet.data(), {.session_id = 42, .offset = kNearWrap + 200, .timestamp = 9, .has_ack = true});
  write_ack(&packet[Header::kBytes], ack, kNearWrap + 200);
  return packet;
}

TEST(SessionPacket, WidensItsShortFieldsAcrossTheWrap) {
  const std::vector<Range> ranges{{kNearWrap + 160, kNearWrap + 170}, {kNearWrap + 400, kNearWrap + 900}};
  const Timestamp now = (Timestamp{3} << 40) + 5;
  const auto packet = packet_with({.ack_request = AckRequest::ack_now,
                                   .cumulative_ack = kNearWrap + 150,
                                   .sack_blocks = ranges,
                                   .limit = kNearWrap + 5000,
                                   .echo = now - 10,
                                   .ack_delay = 4 * kTick,
                                   .reordering = 7us,
                                   .sent = kNearWrap + 203,
                                   .backlog = 77});
  std::vector<Range> storage;
  SessionPacket parsed;
  ASSERT_TRUE(parse(packet, {kNearWrap, kNearWrap + 1000}, storage, parsed));
  EXPECT_EQ(parsed.header.offset, kNearWrap + 200);
  EXPECT_EQ(parsed.ack.cumulative_ack, kNearWrap + 150);
  EXPECT_EQ(storage, ranges);
  EXPECT_EQ(parsed.ack.limit, kNearWrap + 5000);
  EXPECT_EQ(parsed.ack.echo, now - 10);
  EXPECT_EQ(parsed.ack.sent, kNearWrap + 203);
  EXPECT_EQ(parsed.data.size(), 3U);
}

TEST(SessionPacket, RefusesTruncationAndRangesOutOfOrder) {
  std::vector<Range> storage;
  SessionPacket parsed;
  const std::vector<Range> backwards{{50, 60}, {20, 30}};
  EXPECT_FALSE(parse(packet_with({.sack_blocks = backwards, .sent = kNearWrap + 200}), {}, storage, parsed));
  const auto packet = packet_with({.sack_blocks = std::span(backwards).first(1), .sent = kNearWrap + 200});
  ASSERT_TRUE(parse(packet, {}, storage, parsed));
  for (std::size_t size = 0; size < packet.size() - 3; ++size) {
    EXPECT_FALSE(parse(ConstBytes(packet).first(size), {}, storage, parsed)) << size;
  }
}

TEST(SessionPacket, PaddingComesBetweenTheAckFrameAndTheStreamBytes) {
  std::vector<Range> storage;
  SessionPacket parsed;
  auto packet = packet_with({.padded_probe = true, .crowd = {8000, 1000}, .sent = kNearWrap + 200});
  const std::size_t size_at = packet.size() - 3;
  packet.resize(size_at + AckFrame::kPaddingSizeBytes + 10);
  packet[size_at] = std::byte{7};
  ASSERT_TRUE(parse(packet, {}, storage, parsed));
  EXPECT_EQ(parsed.ack.crowd.peers(), 90U * 90);
  EXPECT_EQ(parsed.ack.crowd.machines(), 32U * 32);
  EXPECT_EQ(parsed.data.data(), &packet[size_at + AckFrame::kPaddingSizeBytes + 7]);
  EXPECT_EQ(parsed.data.size(), 3U);
  packet[size_at] = std::byte{11};
  EXPECT_FALSE(parse(packet, {}, storage, parsed));
}

TEST(Hello, EveryBitIsSigned) {
  const Secret key = Secret::from_text("key");
  auto packet = sign({.nonce = 1, .echo = 2, .to = Address::ipv4(3, 4), .packet_bytes = 1472}, key);
  EXPECT_EQ(verify(packet, key).value().to, shortened(Address::ipv4(3, 4)));
  for (const Address& other : {Address::ipv4(2, 4), Address::ipv4(3, 5)})
    EXPECT_NE(verify(packet, key).value().to, shortened(other));
  EXPECT_EQ(verify(packet, key).value().packet_bytes, 1472);
  EXPECT_FALSE(verify(packet, Secret::from_text("another")));
  for (std::size_t bit = kChecksumBytes * 8; bit < packet.size() * 8; ++bit) {
    packet[bit / 8] ^= std::byte(1 << bit % 8);
    EXPECT_FALSE(verify(packet, key)) << bit;
    packet[bit / 8] ^= std::byte(1 << bit % 8);
  }
}

}  // namespace
}  // namespace sennit::wire
