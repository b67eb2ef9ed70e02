#include "wire/parity.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace sennit::wire {
namespace {

using Packet = std::vector<std::byte>;
constexpr std::size_t kPacketBytes = 600;

struct ProtectedBurst {
  ProtectedBurst(std::size_t count, std::size_t last_bytes, Timestamp timestamp) {
    ParityEncoder encoder(parity);
    Random random(timestamp);
    for (std::size_t i = 0; i < count; ++i) {
      Packet& packet = members.emplace_back(i + 1 == count ? last_bytes : kPacketBytes);
      for (std::byte& byte : packet) byte = std::byte(random.next());
      write_header(packet.data(),
                   {.session_id = 7, .offset = i * 576, .timestamp = timestamp, .has_ack = i + 1 == count});
      add_checksum(packet);
      encoder.add(packet);
    }
  }

  Packet parity = Packet(kPacketBytes, std::byte{0xff});
  std::vector<Packet> members;
};

/// Empty if nothing is rebuilt.
Packet rebuild(const Packet& parity, const std::vector<Packet>& arrivals) {
  ParityDecoder decoder;
  decoder.start(parity);
  for (const Packet& packet : arrivals) {
    if (decoder.covers(packet)) decoder.add(packet);
  }
  const Bytes rebuilt = decoder.can_rebuild() ? decoder.rebuild(false) : Bytes{};
  return {rebuilt.begin(), rebuilt.end()};
}

TEST(Parity, RebuildsAnyOneMemberExactly) {
  for (const std::size_t count : {2, 5, 44}) {
    for (const std::size_t last_bytes : {Header::kBytes + 1, kPacketBytes}) {
      const ProtectedBurst burst(count, last_bytes, 0x1234567890);
      for (std::size_t lost = 0; lost < count; ++lost) {
        std::vector<Packet> arrivals = burst.members;
        arrivals.erase(arrivals.begin() + static_cast<std::ptrdiff_t>(lost));
        EXPECT_EQ(rebuild(burst.parity, arrivals), burst.members[lost]);
      }
    }
  }
}

// What is left in the decoder is then the XOR of three packets, whose CRC is sound.
TEST(Parity, RebuildsNothingWhenADuplicateStandsInForASecondLoss) {
  const ProtectedBurst burst(6, kPacketBytes, 1);
  const auto& sent = burst.members;
  EXPECT_EQ(rebuild(burst.parity, {sent[0], sent[0], sent[3], sent[4], sent[5]}), Packet());
}

TEST(Parity, RebuildsNothingFromAnotherBurstWhoseTimestampEndsAlike) {
  const ProtectedBurst earlier(4, kPacketBytes, 1), later(4, kPacketBytes, 0x10001);
  EXPECT_EQ(rebuild(earlier.parity, {later.members[0], later.members[1], later.members[2]}), Packet());
}

TEST(Parity, NeverRebuildsAWrongPacketFromADamagedOne) {
  const ProtectedBurst burst(2, kPacketBytes, 1);
  for (std::size_t bit = 0; bit < 16 * kPacketBytes; ++bit) {
    Packet parity = burst.parity, member = burst.members[0];
    (bit % 2 == 0 ? parity : member)[bit / 16] ^= std::byte{1} << bit / 2 % 8;
    const Packet rebuilt = rebuild(parity, {member});
    EXPECT_TRUE(rebuilt.empty() || rebuilt == burst.members[1]) << bit;
  }
}

}  // namespace
}  // namespace sennit::wire
