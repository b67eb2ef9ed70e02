// The wall clock, beside the monotonic one. The protocol core never includes this.
#pragma once

#include "base/clock.hpp"

namespace sennit {

/// The wall clock as of the kernel's last tick. Setting the time moves it at once, and so does waking from a
/// suspension.
inline Duration coarse_wall_time() { return read_clock(CLOCK_REALTIME_COARSE); }

/// The wall clock minus the monotonic clock. Slewing moves both alike, so it changes only by leaps.
inline Duration wall_clock_offset() {
  // The coarse clocks stand still between ticks and move together, so their difference is exact, and cheap.
  while (true) {
    const Time monotonic = coarse_now();
    const Duration wall = coarse_wall_time();
    if (coarse_now() == monotonic) return wall - monotonic.time_since_epoch();
  }
}

/// Adds up the time for which the machine has been suspended: the monotonic clock stands still then, and the wall clock
/// leaps forward on waking. Setting the time forward counts too, since that is how a virtual machine catches up.
class SuspensionMeter {
 public:
  Duration total() {
    if (const Duration tick = coarse_wall_time(); tick != wall_tick_) [[unlikely]] {
      wall_tick_ = tick;
      const Duration offset = wall_clock_offset();
      if (offset - offset_ >= kShortestSuspension) total_ += offset - offset_;
      offset_ = offset;
    }
    return total_;
  }

 private:
  /// Emulated kernels let the two clocks wander against each other, which must not add up.
  static constexpr Duration kShortestSuspension = std::chrono::milliseconds(100);

  Duration offset_ = wall_clock_offset();
  Duration wall_tick_{};  ///< The coarse wall clock when `offset_` was read.
  Duration total_{};
};

}  // namespace sennit
