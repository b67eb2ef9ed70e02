#pragma once

#include <optional>

#include "sennit/time.hpp"

namespace sennit::udp {

/// The kernel stamps arrivals with the wall clock. This turns the stamps into monotonic times, and withholds those
/// that may have been taken before the wall clock was last set.
class ArrivalClock {
 public:
  explicit ArrivalClock(Duration offset) : offset_(offset) {}

  /// Takes in the present offset between the two clocks. Call it after reading a batch, before converting its stamps.
  void observe_offset(Duration offset) {
    if (std::chrono::abs(offset - offset_) < std::chrono::microseconds(1)) return;
    offset_ = offset;
    stale_stamps_queued_ = true;
  }
  void socket_was_empty() { stale_stamps_queued_ = false; }

  std::optional<Time> convert(Duration wall_stamp) const {
    if (stale_stamps_queued_) return std::nullopt;
    return Time(wall_stamp - offset_);
  }

 private:
  Duration offset_;
  bool stale_stamps_queued_ = false;
};

}  // namespace sennit::udp
