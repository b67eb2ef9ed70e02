// The real clock. The protocol core never includes this: time is its argument.
#pragma once

#include <chrono>
#include <ctime>

#include "sennit/time.hpp"

namespace sennit {

inline Time now() { return std::chrono::steady_clock::now(); }

inline timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {seconds.count(), (duration - seconds).count()};
}

inline Duration to_duration(const timespec& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec); }

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

/// The clock of `now` as of the kernel's last tick: up to a few milliseconds behind, and several times cheaper to read.
inline Time coarse_now() { return Time(read_clock(CLOCK_MONOTONIC_COARSE)); }

/// `timeout` after `start`, without overflow: `kForever` gives `kNever`.
inline Time deadline_after(Time start, Duration timeout) {
  return timeout >= kNever - start ? kNever : start + timeout;
}

/// How often a call that waits calls its `OnWait`.
inline constexpr Duration kOnWaitPeriod = std::chrono::milliseconds(100);

}  // namespace sennit
