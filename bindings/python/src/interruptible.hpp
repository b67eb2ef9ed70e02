#pragma once

#include <algorithm>

#include "gil.hpp"
#include "sennit/time.hpp"

namespace sennit::python {

/// Repeats `attempt(slice)` until it returns true or the time is up, and returns which. Python's signal handlers run
/// between the attempts, and may throw. Needs the GIL, which the attempt releases.
template <class Attempt>
bool interruptibly(Duration timeout, Attempt attempt) {
  constexpr Duration kSignalCheckPeriod = std::chrono::milliseconds(100);
  const Time start = std::chrono::steady_clock::now();
  for (Duration left = timeout; !attempt(std::min(left, kSignalCheckPeriod));) {
    check_signals();
    left = timeout - (std::chrono::steady_clock::now() - start);
    if (left <= Duration::zero()) return false;
  }
  return true;
}

}  // namespace sennit::python
