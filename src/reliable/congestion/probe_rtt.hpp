// Drains the path now and then to check the minimum RTT, as BBR's ProbeRTT does.
//
// A queue that has been full since the first packet looks like no queue, and its drops then look like random loss. So
// while heavy loss is being put down to chance, the congestion window is held at its minimum for some round trips.
// One receiver cannot drain a port that others keep full. But the processes behind a port share a clock, so each drain
// begins when that clock reaches a multiple of a power of two, and they coincide without a word being exchanged.
//
// Invariant: the time between drains doubles each time, so a path that really is lossy pays for only a few.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "sennit/time.hpp"

namespace sennit::reliable {

class ProbeRtt {
 public:
  /// Returns whether the window is to be held at its minimum now.
  bool draining(bool heavy_loss, Duration min_rtt, Time now) {
    if (now < ends_) return true;
    if (!heavy_loss || min_rtt == kForever) return false;
    // A queue can be many times as long as a short path, but seldom as a long one.
    const Duration least = std::clamp(kUsualLength, kLeastRoundTrips * min_rtt, kMostRoundTrips * min_rtt);
    const Duration length(std::bit_ceil(static_cast<std::uint64_t>(least.count())));
    if (begins_ == kNever) {
      period_ = std::clamp<Duration>(2 * period_, length, length * (1 << 16));
      begins_ = now + (period_ - now.time_since_epoch() % period_);
    }
    if (now < begins_) return false;
    ends_ = std::exchange(begins_, kNever) + length;
    return now < ends_;
  }

 private:
  static constexpr int kLeastRoundTrips = 3, kMostRoundTrips = 16;
  static constexpr Duration kUsualLength = std::chrono::milliseconds(32);

  Duration period_{};
  Time begins_ = kNever;
  Time ends_{};
};

}  // namespace sennit::reliable
