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
  /// Opens a provider on each interface. The first binds the port in `settings`. Throws `Error` with the cause and the
  /// remedy.
  Sockets(const Selection& selection, const Settings& settings, const std::vector<std::string>& interfaces);

  Address address() const { return provider_ ? provider_->address() : placeholder_->address(); }
  /// The provider of datagrams, or null if the endpoint uses only shared memory.
  DatagramProvider* provider() const { return provider_.get(); }
  /// The socket that accepts shared-memory sessions, opened now if need be. Null if another process has its name.
  const shm::Listener* listener();

  /// Waits until the provider's device is done with all that it was given to send. Returns whether it was in time.
  bool finish_sends(Duration timeout);

 private:
  std::unique_ptr<DatagramProvider> provider_;
  /// A socket that is bound only if there is no provider, to keep the address unique. It is never read.
  std::optional<udp::Socket> placeholder_;
  std::optional<shm::Listener> listener_;
};

}  // namespace sennit::fabric
