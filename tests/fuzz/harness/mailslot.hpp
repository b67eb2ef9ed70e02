#pragma once

#include <functional>

#include "harness/input.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::fuzz {

inline Address address_of(unsigned side) { return Address::ipv4(0x7f000001, 1 + side); }

/// A provider whose packets are carried by the fuzz target. They are as small as allowed, so that messages need many.
class Mailslot : public DatagramProvider {
 public:
  static constexpr std::size_t kPacketBytes = 512;
  using Carrier = std::function<void(const Address& to, Data packet)>;

  Mailslot(const Address& address, Carrier carrier) : address_(address), carrier_(std::move(carrier)) {}

  void deliver(const Address& from, Data packet) { waiting_.emplace_back(from, std::move(packet)); }

  Address address() const override { return address_; }
  ProviderLimits limits() const override { return {.packet_bytes = kPacketBytes, .receive_bytes = 16 << 10}; }
  int wait_descriptor() const override { return -1; }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) carrier_(burst.to, {burst.pieces[0].bytes.begin(), burst.pieces[0].bytes.end()});
    return bursts.size();
  }
  std::size_t receive(std::span<Arrival> arrivals) override {
    const auto end = waiting_.begin() + std::min(std::ssize(arrivals), std::ssize(waiting_));
    lent_.assign(std::make_move_iterator(waiting_.begin()), std::make_move_iterator(end));
    waiting_.erase(waiting_.begin(), end);
    for (std::size_t i = 0; i < lent_.size(); ++i) arrivals[i] = {lent_[i].first, lent_[i].second};
    return lent_.size();
  }

 private:
  Address address_;
  Carrier carrier_;
  std::vector<std::pair<Address, Data>> waiting_, lent_;
};

}  // namespace sennit::fuzz
