// The real clock. The protocol core never includes this: time is its argument.
#pragma once

#include <chrono>

#include "sennit/time.hpp"

namespace sennit {

inline Time now() { return std::chrono::steady_clock::now(); }

/// `timeout` after `start`, without overflow: `kForever` gives `kNever`.
inline Time deadline_after(Time start, Duration timeout) {
  return timeout >= kNever - start ? kNever : start + timeout;
}

}  // namespace sennit
