#pragma once

#include "providers/udp/udp_provider.hpp"
#include "sennit/fabric.hpp"

namespace sennit::test {

/// The `udp` provider, under the name `tap`, with each outgoing packet shown to a function that may change it.
class Tap final : public DatagramProvider {
 public:
  using Listener = std::function<void(Bytes packet)>;

  /// For `Node`'s `prepare`.
  static std::function<void(Fabric&)> with(const Listener& listener) {
    return [listener](Fabric& fabric) {
      fabric.add_provider("tap",
                          [listener](const Settings& chosen) { return std::make_unique<Tap>(chosen, listener); });
    };
  }

  Tap(const Settings& settings, Listener listener)
      : udp_(udp::make_provider(settings)), listener_(std::move(listener)) {}

  Address address() const override { return udp_->address(); }
  ProviderLimits limits() const override { return {}; }  // One packet in a burst, in one piece.
  std::size_t receive(std::span<Arrival> arrivals) override { return udp_->receive(arrivals); }
  int wait_descriptor() const override { return udp_->wait_descriptor(); }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) {
      std::vector<std::byte> packet(burst.pieces[0].bytes.begin(), burst.pieces[0].bytes.end());
      listener_(packet);
      const BurstPiece piece{packet};
      udp_->send(std::array{Burst{burst.to, {&piece, 1}, burst.packet_bytes}});
    }
    return bursts.size();
  }

 private:
  std::unique_ptr<DatagramProvider> udp_;
  Listener listener_;
};

}  // namespace sennit::test
