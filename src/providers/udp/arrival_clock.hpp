#pragma once

#include <optional>

#include "sennit/time.hpp"

namespace sennit::udp {

/// The wall clock as of the kernel's last tick.
Duration coarse_wall_time();
/// The wall clock minus the monotonic clock. Slewing moves both alike, so it changes only when the time is set.
Duration wall_clock_offset();

/// The kernel stamps arrivals with the wall clock. This turns the stamps into monotonic times, and withholds those
/// that may have been taken before the wall clock was last set.
///
/// A machine that was suspended sees the same: its monotonic clock has stood still, and its wall clock leaps forward.
/// What waited in the socket is then older than any later check can tell (P5), and must be dropped.
class ArrivalClock {
 public:
  explicit ArrivalClock(Duration offset) : offset_(offset) {}

  /// Takes in the present offset between the two clocks. Call it after reading a batch, before converting its stamps.
  void observe_offset(Duration offset, Time now) {
    if (std::chrono::abs(offset - offset_) < std::chrono::microseconds(1)) return;
    leapt_from_ = offset > offset_ ? now.time_since_epoch() + offset_ : Duration::min();
    offset_ = offset;
    stale_stamps_queued_ = true;
  }
  void socket_was_empty() { stale_stamps_queued_ = false; }

  /// Whether a packet with this stamp may have waited through a suspension.
  bool may_have_slept(Duration wall_stamp) const { return stale_stamps_queued_ && wall_stamp <= leapt_from_; }

  std::optional<Time> convert(Duration wall_stamp) const {
    if (stale_stamps_queued_) return std::nullopt;
    return Time(wall_stamp - offset_);
  }

 private:
  Duration offset_;
  Duration leapt_from_{};  ///< The latest that the wall clock can have shown before it last leapt forward.
  bool stale_stamps_queued_ = false;
};

}  // namespace sennit::udp
