#pragma once

#include <functional>

#include "harness/input.hpp"
#include "support/virtual_network.hpp"

namespace sennit::fuzz {

/// Each side is on a machine of its own.
inline Address address_of(unsigned side, unsigned adapter = 0) {
  return Address::ipv4(0x7f000001 + side + (adapter << 16), 1 + side);
}

/// A provider whose packets are carried by the fuzz target. They are as small as allowed, so that messages need many.
class Mailslot : public test::Mailbox {
 public:
  static constexpr std::size_t kPacketBytes = 512;
  using Carrier = std::function<void(const Address& to, Data packet)>;

  Mailslot(unsigned side, unsigned adapters, Carrier carrier, bool has_lanes = false)
      : Mailbox(
            addresses(side, adapters),
            {.packet_bytes = kPacketBytes, .burst_packets = has_lanes ? 8U : 1U, .receive_bytes = 16 << 10, .flows = 2},
            [carrier = std::move(carrier)](const Burst& burst, Data packet) { carrier(burst.to, std::move(packet)); }),
        has_lanes_(has_lanes) {}

  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override;

 private:
  class Lane;

  static std::vector<Address> addresses(unsigned side, unsigned adapters) {
    std::vector<Address> all;
    while (all.size() < adapters) all.push_back(address_of(side, all.size()));
    return all;
  }

  bool has_lanes_;
};

}  // namespace sennit::fuzz
