// How far the congestion window may exceed the provider's receive queue.
//
// Bytes that are on the wire take no room in the socket, so a process that keeps reading can have far more in flight
// than its socket holds. As in Linux's tuning of TCP's receive window, the room is twice what was read in the last round
// trip. But a UDP socket does not grow with it, so the room is given up byte for byte while the socket is found nearly full.
#pragma once

#include <cstddef>

#include "sennit/time.hpp"

namespace sennit::reliable {

class PathRoom {
 public:
  explicit PathRoom(std::size_t queue_bytes) : queue_bytes_(queue_bytes) {}

  /// Takes in `bytes` that `arrived` over a path with this minimum RTT. Returns the room in bytes.
  std::size_t on_read(std::size_t bytes, Duration path_rtt, Time arrived, Time now);
  /// Whether a gap before a packet that `arrived` is likely to be our socket's doing, because the room was too large.
  bool explains_gap(Time arrived) const { return arrived <= full_until_; }

 private:
  std::size_t queue_bytes_;
  /// `backlog_` is the bytes that have been read since `backlog_at_` and had arrived before it, so lay in the socket together.
  Time backlog_at_{};
  std::size_t backlog_ = 0;
  bool was_full_ = false;  ///< Whether the backlog before that one nearly filled the socket.
  Time full_until_{};  ///< A few round trips after the socket was last found nearly full while there was room.
  Time round_began_{};
  Duration round_rtt_{};    ///< The longest minimum RTT among the senders of this round, which lasts as long.
  double byte_time_ = 0;    ///< The sum of this round's bytes, each times the nanoseconds of its round trip.
  double on_the_wire_ = 0;  ///< The mean bytes on the wire in the last round, by Little's law.
  double room_ = 0;
};

}  // namespace sennit::reliable
