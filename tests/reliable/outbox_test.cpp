#include "reliable/outbox.hpp"

#include <algorithm>

#include "pair.hpp"

namespace sennit::reliable::testing {
namespace {

TEST(Outbox, DataThatFillsItLeavesRoomForATrailingPacket) {
  for (const std::size_t packet_bytes : {512, 1200, 1472}) {
    Side device(1, "life");
    device.device_stalled = true;
    Outbox outbox(device, device.statistics);
    const Packet data(packet_bytes, std::byte{1}), last(ProviderLimits::least_packet_bytes - 1, std::byte{2});
    std::size_t packets = 0;
    for (; outbox.begin_packet(device.address(), packet_bytes); ++packets) {
      outbox.add_plain(data);
      outbox.end_plain_packet();
    }
    outbox.begin_trailing_packet(device.address(), packet_bytes);
    outbox.add_plain(last);
    outbox.end_plain_packet();
    outbox.flush();
    EXPECT_EQ(device.outgoing.back(), last);
    EXPECT_EQ(std::ranges::count(device.outgoing, data), packets);
  }
}

}  // namespace
}  // namespace sennit::reliable::testing
