#include "lifetimes/network.hpp"

#include <algorithm>

#include "providers/udp/udp_provider.hpp"

namespace sennit::test {
namespace {

std::optional<wire::Envelope> envelope_of(ConstBytes bytes) {
  if (wire::without_envelope(bytes).size() == bytes.size()) return std::nullopt;
  return wire::Envelope{.purpose = wire::Envelope::Purpose(bytes[wire::kPrefixBytes - 1] >> 4),
                        .step = wire::Envelope::Step(bytes[wire::kPrefixBytes])};
}

}  // namespace

class Network::Provider final : public DatagramProvider {
 public:
  Provider(Network& network, const Settings& settings) : network_(network), udp_(udp::make_provider(settings)) {}

  Address address() const override { return udp_->address(); }
  // A burst is one packet in one piece.
  ProviderLimits limits() const override { return {.flows = udp_->limits().flows}; }
  int wait_descriptor() const override { return udp_->wait_descriptor(); }

  std::size_t receive(std::span<Arrival> arrivals) override {
    network_.wait_while_frozen(address());
    return udp_->receive(arrivals);
  }

  std::size_t send(std::span<const Burst> bursts) override {
    network_.wait_while_frozen(address());
    for (const Burst& burst : bursts) {
      const ConstBytes bytes = burst.pieces.front().bytes;
      if (network_.passes({address(), burst.to, burst.flow, bytes, envelope_of(bytes)})) udp_->send({&burst, 1});
    }
    return bursts.size();
  }

 private:
  Network& network_;
  std::unique_ptr<DatagramProvider> udp_;
};

void Network::add_provider_to(Fabric& fabric) {
  fabric.add_provider("watched", [this](const Settings& own) { return std::make_unique<Provider>(*this, own); });
}

void Network::pass_only(Filter filter) {
  const std::lock_guard lock(mutex_);
  filter_ = std::move(filter);
}

void Network::freeze(std::vector<Address> adapters) {
  const std::lock_guard lock(mutex_);
  frozen_ = std::move(adapters);
}

void Network::thaw() {
  freeze({});
  thawed_.notify_all();
}

void Network::wait_while_frozen(const Address& adapter) {
  std::unique_lock lock(mutex_);
  thawed_.wait(lock, [&] { return std::ranges::count(frozen_, adapter.ip, &Address::ip) == 0; });
}

bool Network::passes(const Packet& packet) {
  const std::lock_guard lock(mutex_);
  return std::ranges::count(frozen_, packet.to.ip, &Address::ip) == 0 && filter_(packet);
}

}  // namespace sennit::test
