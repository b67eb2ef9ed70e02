#pragma once

#include <algorithm>

#include "gil.hpp"
#include "sennit/time.hpp"

namespace sennit::python {

/// The longest that a blocking call sleeps before Python's signal handlers get their turn.
inline constexpr Duration kSignalCheckPeriod = std::chrono::milliseconds(100);

/// Repeats `attempt(slice)` until it returns true or the time is up, and returns which. Python's signal handlers run
/// between the attempts, and may throw. Needs the GIL, which the attempt releases.
template <class Attempt>
bool interruptibly(Duration timeout, Attempt attempt) {
  const Time start = std::chrono::steady_clock::now();
  for (Duration left = timeout; !attempt(std::min(left, kSignalCheckPeriod));) {
    check_signals();
    left = timeout - (std::chrono::steady_clock::now() - start);
    if (left <= Duration::zero()) return false;
  }
  return true;
}

}  // namespace sennit::python
