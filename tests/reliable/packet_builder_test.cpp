#include "reliable/send/packet_builder.hpp"

#include <algorithm>

#include "pair.hpp"

namespace sennit::reliable::testing {
namespace {

TEST(PacketBuilder, DataThatFillsItLeavesRoomForATrailingPacket) {
  for (const std::size_t packet_bytes : {512, 1200, 1472}) {
    Side device(1, "incarnation");
    device.device_stalled = true;
    PacketBuilder packet_builder(device, device.statistics);
    const Packet data(packet_bytes, std::byte{1}), last(ProviderLimits::least_packet_bytes - 1, std::byte{2});
    std::size_t packets = 0;
    for (; packet_builder.begin_packet({device.address()}, packet_bytes); ++packets) {
      packet_builder.add(data);
      packet_builder.end_packet();
    }
    packet_builder.begin_trailing_packet({device.address()}, packet_bytes);
    packet_builder.add(last);
    packet_builder.end_packet();
    packet_builder.flush();
    EXPECT_EQ(device.outgoing.back(), last);
    EXPECT_EQ(std::ranges::count(device.outgoing, data), packets);
  }
}

// A padded probe is a full packet once packets have shrunk to the least size.
TEST(PacketBuilder, NoDataJoinsTheBurstOfAFullTrailingPacketWhenTheRingIsFull) {
  constexpr std::size_t kBytes = ProviderLimits::least_packet_bytes;
  Side device(1, "incarnation", "key", false, kBytes);
  device.device_stalled = true;
  PacketBuilder packet_builder(device, device.statistics);
  const auto fill = [&] {
    packet_builder.add(Packet(kBytes));
    packet_builder.end_packet();
  };
  while (packet_builder.begin_packet({device.address()}, kBytes)) fill();
  packet_builder.begin_trailing_packet({device.address()}, kBytes);
  fill();
  EXPECT_FALSE(packet_builder.begin_packet({device.address()}, kBytes));
}

}  // namespace
}  // namespace sennit::reliable::testing
