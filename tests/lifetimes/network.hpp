// Real endpoints in one process, each on a loopback address of its own, whose packets a test can watch and drop.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "sennit/fabric.hpp"
#include "wire/envelope.hpp"

namespace sennit::test {

/// A packet as it leaves an adapter.
struct Packet {
  Address from, to;
  std::uint8_t flow = 0;
  ConstBytes bytes;
  std::optional<wire::Envelope> envelope;  ///< Only its purpose and its step are filled in.

  /// Whether its sender is using the path, and is not merely trying it or talking about paths.
  bool uses_its_path() const {
    return !envelope || (envelope->carries_packet() && envelope->step == wire::Envelope::Step::none);
  }
};

class Network {
 public:
  using Filter = std::function<bool(const Packet&)>;

  /// Adds the provider "watched", which is `udp` by way of this network.
  void add_provider_to(Fabric& fabric);
  /// From now on only the packets for which this returns true get through. It is called under a lock.
  void pass_only(Filter filter);
  /// Suspends the machine that has these adapters: the endpoint's thread stands still, and all that arrives is lost.
  /// Nobody may call the endpoint until `thaw`.
  void freeze(std::vector<Address> adapters);
  void thaw();

 private:
  class Provider;

  void wait_while_frozen(const Address& adapter);
  bool passes(const Packet& packet);

  std::mutex mutex_;
  std::condition_variable thawed_;
  Filter filter_ = [](const Packet&) { return true; };
  std::vector<Address> frozen_;
};

}  // namespace sennit::test
