#pragma once

#include <array>

#include "providers/udp/socket.hpp"

namespace sennit::udp {

/// The sockets of the flows after the first. Each is opened when it is first used, so an endpoint on a healthy network
/// has none.
class FlowSockets {
 public:
  explicit FlowSockets(const Socket& socket) : socket_(socket) {}

  /// The flow's socket, opened now if need be. Negative if the kernel has none to spare, and the burst then counts as
  /// lost.
  int descriptor(std::uint8_t flow) {
    FileDescriptor& socket = sockets_[flow % kFlows];
    if (!socket) socket = socket_.open_flow();
    return socket.get();
  }

 private:
  const Socket& socket_;
  std::array<FileDescriptor, kFlows> sockets_;
};

}  // namespace sennit::udp
