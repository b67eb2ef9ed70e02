#include "providers/udp/arrival_clock.hpp"

#include "base/clock.hpp"

namespace sennit::udp {
Duration coarse_wall_time() { return read_clock(CLOCK_REALTIME_COARSE); }

// The coarse clocks stand still between ticks and move together, so their difference is exact, and cheap.
Duration wall_clock_offset() {
  while (true) {
    const Time monotonic = coarse_now();
    const Duration wall = coarse_wall_time();
    if (coarse_now() == monotonic) return wall - monotonic.time_since_epoch();
  }
}

}  // namespace sennit::udp
