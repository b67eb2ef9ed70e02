#pragma once

#include <memory>
#include <optional>
#include <string>

#include "fabric/fabric_state.hpp"
#include "providers/udp/socket.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::fabric {

/// An endpoint's place in the network: its address, and the datagram provider that is bound to it, if it has one.
class Port {
 public:
  /// Throws `Error` with the cause and the remedy.
  Port(const FabricState& fabric, const EndpointOptions& options);

  const Address& address() const { return address_; }
  /// The fabric's, with the endpoint's own options applied.
  const Settings& settings() const { return settings_; }
  bool peers_have_started() const { return peers_have_started_; }
  /// The job's, or one made from it for the endpoint's epoch.
  const Secret& key() const { return key_; }
  bool allows_shm() const { return selection_.shm; }
  DatagramProvider* provider() const { return provider_.get(); }
  const std::string& provider_name() const { return selection_.datagrams->name; }

  /// Frees the address for others. It can still be asked for.
  void release();

 private:
  const Selection selection_;
  const bool peers_have_started_;
  const Secret key_;
  Settings settings_;
  std::unique_ptr<DatagramProvider> provider_;
  std::optional<udp::Socket> placeholder_;  ///< Without a provider, this keeps the address unique. It is never read.
  Address address_;
};

}  // namespace sennit::fabric
