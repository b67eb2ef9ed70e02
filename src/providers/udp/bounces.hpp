// A machine answers a packet for a port where nothing listens with an ICMP "port unreachable" that quotes the packet's
// start (RFC 1122, 4.1.3.1). With IP_RECVERR the kernel keeps these in the socket's error queue, and makes the next
// send or receive on the socket fail once, whatever its destination. So whoever sees a call fail says so, and the
// reader then empties the queue: a socket without errors costs no system call.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "sennit/datagram_provider.hpp"

namespace sennit::udp {

/// How many source ports an endpoint may send from. With 30% of all flows broken, all of them fail towards one peer in
/// 15,000.
inline constexpr std::size_t kFlows = 16;
/// See spare_sockets.hpp.
inline constexpr std::size_t kMostSpareSockets = 16;

class Bounces {
 public:
  /// Asks the kernel to queue ICMP errors for this socket. Without this call no bounces are seen.
  static void enable(int descriptor, const Address& local);
  void set_own_address(const Address& own) { own_ = own; }
  /// Has the errors of a further socket read too. Only the thread that sends may call it, once for each flow or spare.
  void add_flow(int descriptor) {
    flows_[flow_count_.load(std::memory_order_relaxed)] = descriptor;
    flow_count_.fetch_add(1, std::memory_order_release);
  }

  /// Call when a call on the socket has failed or stopped short, perhaps because of an ICMP message. Any thread may.
  void suspect() { suspected_.store(true, std::memory_order_relaxed); }
  bool suspected() const { return suspected_.load(std::memory_order_relaxed); }
  /// The next packet that its destination's own machine has returned or that was too large, read into `space`. Other
  /// errors are only noted, for messages.
  [[gnu::cold]] std::optional<Arrival> next(int descriptor, Bytes space);

 private:
  std::optional<Arrival> next_of(int descriptor, Bytes space);

  Address own_;
  std::array<int, kFlows + kMostSpareSockets> flows_{};
  std::atomic<std::size_t> flow_count_ = 0;
  std::atomic<bool> suspected_ = false;
};

}  // namespace sennit::udp
