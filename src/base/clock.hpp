// The real clock. The protocol core never includes this: time is its argument.
#pragma once

#include <chrono>
#include <ctime>

#include "sennit/time.hpp"

namespace sennit {

inline Time now() { return std::chrono::steady_clock::now(); }

/// The same clock as of the kernel's last tick: up to a few milliseconds behind, and several times cheaper to read.
inline Time coarse_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

inline timespec to_timespec(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  return {seconds.count(), (duration - seconds).count()};
}

/// `timeout` after `start`, without overflow: `kForever` gives `kNever`.
inline Time deadline_after(Time start, Duration timeout) {
  return timeout >= kNever - start ? kNever : start + timeout;
}

}  // namespace sennit
