#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::sim {

/// A machine's monotonic clock, as it differs from the world's: by where it stands, and by how fast it runs.
struct Clock {
  /// The most that a good quartz is off.
  static constexpr double kMostDrift = 50e-6;

  Time read(Time world) const { return world + offset + scaled(world - since, drift); }
  /// The world's time by which this clock has reached `local`.
  Time when(Time local) const {
    if (local == kNever) return kNever;
    const Time uncorrected = local - offset;
    return uncorrected - scaled(uncorrected - since, drift / (1 + drift)) + Duration(2);
  }
  static Duration scaled(Duration span, double factor) {
    return Duration(static_cast<std::int64_t>(span.count() * factor));
  }

  Time since{};
  Duration offset{};
  double drift = 0;
};

}  // namespace sennit::sim
