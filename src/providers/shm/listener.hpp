#pragma once

#include <unistd.h>

#include <optional>

#include "providers/shm/local_socket.hpp"

namespace sennit::shm {

/// The socket on which an address is reached through shared memory. Anybody can work its name out and bind it while it
/// is free, so it belongs to the address and serves the transports of one epoch after another.
class Listener {
 public:
  /// Binds the listener for an address, whose port must not be 0. Returns nothing if the name is taken, and throws
  /// `Error` on other failures.
  static std::optional<Listener> open(const Address& address);

  const Address& address() const { return address_; }
  const FileDescriptor& socket() const { return socket_; }
  /// The user that the kernel shows to clients: whoever the process was when it began to listen.
  uid_t user() const { return user_; }

 private:
  Listener(const Address& address, FileDescriptor socket) : address_(address), socket_(std::move(socket)) {}

  Address address_;
  UntrustedSocket socket_;
  uid_t user_ = geteuid();
};

}  // namespace sennit::shm
