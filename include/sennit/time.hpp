#pragma once

#include <chrono>

namespace sennit {

using Duration = std::chrono::nanoseconds;
/// A reading of the monotonic clock, or of the simulator's.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// As a timeout: wait without limit.
inline constexpr Duration kForever = Duration::max();
/// As a deadline: there is none.
inline constexpr Time kNever = Time::max();

}  // namespace sennit
