#pragma once

#include "base/file_descriptor.hpp"
#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit::tcp {

/// A connection, or the attempt at one, as the kernel has it. The socket is empty after a failure, and `errno` says
/// why.
struct Link {
  FileDescriptor socket;
  Address caller;  ///< The address and port that the connection was made from.
};

/// How large a connection's segments are, in both directions.
enum class Segments : std::uint8_t { full, small };

/// An endpoint's listening socket, and the maker of its connections in both directions.
class Listener {
 public:
  /// Listens where the settings say, or throws `Error` with the remedy.
  explicit Listener(const Settings& settings);

  int descriptor() const { return socket_.get(); }
  const Address& address() const { return address_; }

  Link accept() const;
  /// Starts to connect. Bytes can be written once that has succeeded.
  Link dial(const Address& to, Segments segments) const;

 private:
  FileDescriptor open_socket() const;
  bool listen_at(std::uint16_t port);
  Link dial_from(std::uint16_t port, const Address& to, Segments segments) const;

  PortRange port_range_;
  Address address_;
  FileDescriptor socket_;
};

}  // namespace sennit::tcp
