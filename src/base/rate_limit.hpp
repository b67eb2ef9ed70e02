#pragma once

#include <algorithm>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit {

/// Allows something once in each interval, and `burst` times at once after a rest.
class RateLimit {
 public:
  RateLimit(Duration interval, int burst) : interval_(interval), credit_(interval * burst) {}

  /// If the event is allowed, it counts as `weight` events.
  bool allows(Time now, std::uint32_t weight = 1) {
    if (paid_until_ > now + credit_) return false;
    paid_until_ = std::max(paid_until_, now) + interval_ * weight;
    return true;
  }
  /// Allows `count` more events at once, as far as the burst has room for them.
  void add(int count) { paid_until_ = std::max(paid_until_ - interval_ * count, Time{}); }

 private:
  Duration interval_, credit_;
  Time paid_until_{};
};

}  // namespace sennit
