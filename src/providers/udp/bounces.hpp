// A machine answers a packet for a port where nothing listens with an ICMP "port unreachable" that quotes the packet's
// start (RFC 1122, 4.1.3.1). With IP_RECVERR the kernel keeps these in the socket's error queue, and makes the next
// send or receive on the socket fail once, whatever its destination. So whoever sees a call fail says so, and the
// reader then empties the queue: a socket without errors costs no system call.
#pragma once

#include <atomic>
#include <optional>

#include "sennit/datagram_provider.hpp"

namespace sennit::udp {

class Bounces {
 public:
  /// Asks the kernel to queue ICMP errors for this socket. Without this call no bounces are seen.
  static void enable(int descriptor, const Address& local);

  /// Call when a call on the socket has failed or stopped short, perhaps because of an ICMP message. Any thread may.
  void suspect() { suspected_.store(true, std::memory_order_relaxed); }
  bool suspected() const { return suspected_.load(std::memory_order_relaxed); }
  /// The next packet that its destination's own machine has returned, read into `space`. Other errors are skipped.
  [[gnu::cold]] std::optional<Arrival> next(int descriptor, Bytes space);

 private:
  std::atomic<bool> suspected_ = false;
};

}  // namespace sennit::udp
