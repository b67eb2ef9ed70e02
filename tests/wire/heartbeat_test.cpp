#include "wire/heartbeat.hpp"

#include <gtest/gtest.h>

namespace sennit::wire {
namespace {

const Secret kKey = Secret::from_text("key");
const Address kFrom = Address::ipv4(0x0a000001, 7000), kTo = Address::ipv4(0x0a000002, 7001);
const Heartbeat kHeartbeat{.purpose = Heartbeat::Purpose::answer,
                           .machine = 0x1122334455667788,
                           .from = kFrom,
                           .stamp = 0xff'ffff'fffe,
                           .echo = 5,
                           .held_ms = 600,
                           .machines = 1024,
                           .age_unit_ms = 85,
                           .processes = {{7000, 0xabcd, 0, true}, {7001, 1, Heartbeat::Process::kUnknownAge, false}}};

TEST(Heartbeat, ReadsAsItWasWrittenWithOrWithoutPadding) {
  EXPECT_EQ(sign(kHeartbeat, kTo, kKey, 0).size(), Heartbeat::kFixedBytes + 2 * Heartbeat::kBytesPerProcess);
  EXPECT_EQ(sign(kHeartbeat, kTo, kKey, 512).size(), 512U);
  for (const std::size_t least : {0, 512})
    EXPECT_EQ(verify_heartbeat(sign(kHeartbeat, kTo, kKey, least), kTo, kKey), kHeartbeat);
}

TEST(Heartbeat, IsWorthlessUnderAnotherKeyOrAtAnotherEndpoint) {
  const std::vector<std::byte> packet = sign(kHeartbeat, kTo, kKey, 512);
  EXPECT_FALSE(verify_heartbeat(packet, kTo, Secret::from_text("another")));
  EXPECT_FALSE(verify_heartbeat(packet, {kTo.ip, kFrom.port}, kKey));
  EXPECT_FALSE(verify_heartbeat(packet, {kFrom.ip, kTo.port}, kKey));
}

TEST(Heartbeat, IsRefusedIfAlteredOrCutShortThoughItsChecksumIsMended) {
  const std::vector<std::byte> whole = sign(kHeartbeat, kTo, kKey, 0);
  for (std::size_t at = kChecksumBytes; at < whole.size(); ++at) {
    std::vector<std::byte> altered = whole, cut = whole;
    altered[at] ^= std::byte{0x10};
    cut.resize(at);
    add_checksum(altered), add_checksum(cut);
    EXPECT_FALSE(verify_heartbeat(altered, kTo, kKey)) << at;
    EXPECT_FALSE(verify_heartbeat(cut, kTo, kKey)) << at;
  }
}

}  // namespace
}  // namespace sennit::wire
