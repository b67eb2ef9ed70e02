#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

#include "sennit/time.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

/// A wire of a fixed rate with a first-in, first-out queue before it. The queue is only the time when it will be empty.
class Link {
 public:
  explicit Link(double gbit) : nanoseconds_per_byte_(8 / gbit) {}

  std::size_t queued_bytes(Time now) const {
    if (idle_at_ <= now) return 0;
    return static_cast<std::size_t>(static_cast<double>((idle_at_ - now).count()) / nanoseconds_per_byte_);
  }
  /// Queues a packet, and returns when its last bit has left.
  Time carry(std::size_t packet_bytes, Time now) {
    const double nanoseconds = static_cast<double>(packet_bytes + kFramingBytes) * nanoseconds_per_byte_;
    idle_at_ = std::max(idle_at_, now) + Duration(std::lround(nanoseconds));
    return idle_at_;
  }

 private:
  double nanoseconds_per_byte_;
  Time idle_at_{};
};

}  // namespace sennit::sim
