// Finds out that what a connection holds has grown too old.
//
// A network drops what it cannot carry, but TCP keeps it, and everything later waits behind it. When a path slows down,
// that would hold probes and their answers up beyond the peer timeout.
#pragma once

#include "providers/tcp/packet_stream.hpp"

namespace sennit::tcp {

class BacklogWatch {
 public:
  /// Call once the stream stands. One that moves no more is left to the kernel, which is given the same limit.
  BacklogWatch(const PacketStream& stream, Duration limit) : limit_(limit) { set_timeout(stream); }

  /// Whether the stream still holds bytes that it was given longer ago than the limit and a round trip, and a fresh one
  /// would hold fewer. It asks the kernel only seldom.
  bool is_stale(const PacketStream& stream, Time now) {
    if (now < next_look_) return false;
    next_look_ = now + limit_ / kLooksInLimit;
    // A handshake also seems long if a packet of it was lost, or either side was paused.
    if (least_round_trip_ > limit_ / kLooksInLimit) set_timeout(stream);
    const std::uint64_t acknowledged = stream.acknowledged_bytes();
    if (acknowledged >= marked_bytes_) {
      marked_bytes_ = stream.given_bytes();
      marked_at_ = now;
    }
    // Each connection may deliver a whole packet, however slow its path is.
    if (acknowledged < 2 * kPacketBytes || stream.given_bytes() - acknowledged <= kLeastBacklog) return false;
    return now - marked_at_ > limit_ + stream.round_trip();
  }

 private:
  static constexpr int kLooksInLimit = 8;
  /// The least congestion window and the packets that need no grant, which would fill a fresh connection at once.
  static constexpr std::size_t kLeastBacklog = 8 * kPacketBytes;

  void set_timeout(const PacketStream& stream) {
    least_round_trip_ = std::min(least_round_trip_, stream.round_trip());
    stream.set_timeout(limit_ + least_round_trip_);
  }

  Duration limit_;
  Duration least_round_trip_ = kForever;
  Time next_look_{};
  std::uint64_t marked_bytes_ = 0;  ///< How many the stream had been given by `marked_at_`.
  Time marked_at_{};
};

}  // namespace sennit::tcp
