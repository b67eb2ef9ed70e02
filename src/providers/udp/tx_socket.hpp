// The socket that packets leave by, which is replaced when unreachable machines have filled its buffer.
//
// The kernel holds packets for a machine that does not answer ARP for seconds, and counts them against the sender's
// buffer, so a few dead machines could stop all sending. Such a buffer differs in one way from one that is full because
// the link is busy: left alone, it does not empty. So a full buffer is left alone, and if nothing leaves it, sending
// moves to a fresh socket on the same port. journal/scale.md has the measurements.
//
// Invariant: packets always leave from the endpoint's own port, and the socket that replaces the first receives
// nothing.
#pragma once

#include "providers/udp/socket.hpp"
#include "sennit/time.hpp"

namespace sennit::udp {

class TxSocket {
 public:
  explicit TxSocket(const Socket& socket) : socket_(socket), descriptor_(socket.descriptor()) {}

  int descriptor() const { return descriptor_; }
  /// Call when the kernel has refused a packet because the socket's buffer is full. Sending then pauses until that
  /// drains.
  void filled();
  /// Whether sending may go on. If the buffer is clogged, this replaces the socket, and so changes `descriptor`.
  bool has_room() { return !draining_ || check_drain(); }

 private:
  bool check_drain();
  int queued_bytes() const;

  const Socket& socket_;
  FileDescriptor second_;
  int descriptor_;
  bool draining_ = false;
  int resume_bytes_ = 0;  ///< The bytes in the socket's buffer at or below which sending resumes.
  int last_bytes_ = 0;
  Time last_change_{};
};

}  // namespace sennit::udp
