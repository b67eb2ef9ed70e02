#pragma once

#include <memory>
#include <optional>

#include "fabric/objects/fabric_state.hpp"
#include "providers/shm/listener.hpp"
#include "providers/udp/socket.hpp"

namespace sennit::fabric {

/// Every name under which an endpoint is reached: a port on each adapter, and its listener in shared memory. They hold
/// nothing about any peer, so they alone pass from one epoch to the next.
class Sockets {
 public:
  /// The first interface gets the port of `settings`. Throws `Error` with the cause and the remedy.
  Sockets(const Selection& selection, const Settings& settings, const std::vector<std::string>& interfaces);

  Address address() const { return provider_ ? provider_->address() : placeholder_->address(); }
  /// Null if shared memory is the only provider.
  DatagramProvider* provider() const { return provider_.get(); }
  /// Opens it if need be. Null if another process has the name.
  const shm::Listener* listener();

  /// Waits until the provider's device is done with all that it was given to send. Returns whether it was in time.
  bool finish_sends(Duration timeout);

 private:
  std::unique_ptr<DatagramProvider> provider_;
  std::optional<udp::Socket> placeholder_;  ///< Without a provider, this keeps the address unique. It is never read.
  std::optional<shm::Listener> listener_;
};

}  // namespace sennit::fabric
