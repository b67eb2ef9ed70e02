#pragma once

#include "base/clock.hpp"
#include "night/process/usage.hpp"

namespace sennit::night {

/// A fixed amount of work, not of time: it takes longer on a core that is shared.
inline void burn(Duration work) {
  const Duration end = cpu_time(CLOCK_THREAD_CPUTIME_ID) + work;
  for (Duration left = work; left > Duration::zero(); left = end - cpu_time(CLOCK_THREAD_CPUTIME_ID)) {
    const Time until = now() + left;
    while (now() < until) {
    }
  }
}

}  // namespace sennit::night
