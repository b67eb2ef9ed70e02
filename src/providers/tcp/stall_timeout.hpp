// Tells the kernel how long a connection that stands may stall: for a limit, and a round trip.
#pragma once

#include "providers/tcp/packet_stream.hpp"

namespace sennit::tcp {

class StallTimeout {
 public:
  StallTimeout(const PacketStream& stream, Duration limit) : limit_(limit) { set(stream); }

  /// A handshake also seems long if a packet of it was lost, or either side was paused. So a long round trip is
  /// measured again, though only seldom.
  void correct(const PacketStream& stream, Time now) {
    if (now < next_look_) return;
    next_look_ = now + limit_ / kLooksInLimit;
    if (least_round_trip_ > limit_ / kLooksInLimit) set(stream);
  }

 private:
  static constexpr int kLooksInLimit = 8;

  void set(const PacketStream& stream) {
    least_round_trip_ = std::min(least_round_trip_, stream.round_trip());
    stream.set_timeout(limit_ + least_round_trip_);
  }

  Duration limit_;
  Duration least_round_trip_ = kForever;
  Time next_look_{};
};

}  // namespace sennit::tcp
