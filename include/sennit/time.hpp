#pragma once

#include <chrono>
#include <functional>

namespace sennit {

using Duration = std::chrono::nanoseconds;
/// A reading of the monotonic clock, or of the simulator's.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// As a timeout: wait without limit.
inline constexpr Duration kForever = Duration::max();
/// As a deadline: there is none.
inline constexpr Time kNever = Time::max();

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// For interfaces that count in seconds. A negative number, or one too large for a `Duration`, is `kForever`.
constexpr Duration timeout_from_seconds(double seconds) {
  const std::chrono::duration<double> timeout(seconds);
  return seconds >= 0 && timeout < kForever / 2 ? std::chrono::duration_cast<Duration>(timeout) : kForever;
}

/// Called several times a second while a call waits. Throw from it to give up, as on Ctrl-C.
using OnWait = std::function<void()>;

}  // namespace sennit
