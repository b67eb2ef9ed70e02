// Sends a burst without the kernel copying it.
//
// The burst is built in a buffer that is lent from here. `vmsplice` puts references to its pages into a pipe, and
// `splice` moves them into a corked datagram. The kernel then allocates, clears and fills no pages of its own.
// MSG_ZEROCOPY would say when it has let go of ours, but it copies after all for a receiver on the same kernel, and
// `splice` never says. So the borrower does: the peer has acknowledged the bytes. journal/bulk.md has the measurements.
//
// Invariant: the pages of a burst that was not acknowledged are never written again. They may still lie in a socket of
// this machine, such as that of another user who has taken a dead peer's port, and would show it our later packets.
#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::udp {

class Splicer {
 public:
  explicit Splicer(bool enabled) : enabled_(enabled) {}
  ~Splicer();
  Splicer(const Splicer&) = delete;
  Splicer& operator=(const Splicer&) = delete;

  /// As `DatagramProvider::borrow_send_buffer` and `return_send_buffer`.
  std::byte* lend();
  void take_back(std::byte* buffer, bool acknowledged);

  /// Whether the burst is one piece that starts a lent buffer.
  bool takes(const Burst& burst) const;
  /// Sends the bytes as the body of `empty_message`. If it returns false, nothing has left and `errno` says why.
  bool send(int socket, const msghdr& empty_message, ConstBytes bytes);
  /// The kernel or a sandbox does not allow this, so lend no more.
  void disable() { enabled_ = false; }

 private:
  bool map_buffers();
  bool fill_pipe(ConstBytes bytes);

  bool enabled_;
  Bytes mapping_;                 ///< Empty until the first buffer is wanted.
  std::byte* buffers_ = nullptr;  ///< The huge page within the mapping.
  std::vector<std::byte*> free_;  ///< A stack, since the last to come back is the likeliest to be in the cache.
  FileDescriptor pipe_in_, pipe_out_;
};

}  // namespace sennit::udp
