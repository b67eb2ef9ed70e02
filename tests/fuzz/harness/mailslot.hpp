#pragma once

#include <functional>

#include "harness/input.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::fuzz {

/// Each side is on a machine of its own.
inline Address address_of(unsigned side, unsigned adapter = 0) {
  return Address::ipv4(0x7f000001 + side + (adapter << 16), 1 + side);
}

/// A provider whose packets are carried by the fuzz target. They are as small as allowed, so that messages need many.
class Mailslot : public DatagramProvider {
 public:
  static constexpr std::size_t kPacketBytes = 512;
  using Carrier = std::function<void(const Address& to, Data packet)>;

  Mailslot(unsigned side, unsigned adapters, Carrier carrier) : carrier_(std::move(carrier)) {
    while (adapters_.size() < adapters) adapters_.push_back(address_of(side, adapters_.size()));
  }

  void deliver(const Address& from, Data packet) { waiting_.push_back({from, std::move(packet)}); }
  /// Returns a packet of this side's own, as the machine of `to` does when nobody has the port.
  void bounce(const Address& to, Data packet) { waiting_.push_back({to, std::move(packet), true}); }

  Address address() const override { return adapters_[0]; }
  std::vector<Address> adapters() const override { return adapters_; }
  ProviderLimits limits() const override {
    return {.packet_bytes = kPacketBytes, .receive_bytes = 16 << 10, .flows = 2};
  }
  int wait_descriptor() const override { return -1; }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) carrier_(burst.to, {burst.pieces[0].bytes.begin(), burst.pieces[0].bytes.end()});
    return bursts.size();
  }
  std::size_t receive(std::span<Arrival> arrivals) override {
    const auto end = waiting_.begin() + std::min(std::ssize(arrivals), std::ssize(waiting_));
    lent_.assign(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
    waiting_.erase(waiting_.begin(), end);
    for (std::size_t i = 0; Letter & letter : lent_)
      arrivals[i++] = {
          .from = letter.from, .bytes = letter.packet, .packet_bytes = letter.packet.size(), .bounced = letter.bounced};
    return lent_.size();
  }

 private:
  struct Letter {
    Address from;
    Data packet;
    bool bounced = false;
  };

  std::vector<Address> adapters_;
  Carrier carrier_;
  std::vector<Letter> waiting_, lent_;
};

}  // namespace sennit::fuzz
