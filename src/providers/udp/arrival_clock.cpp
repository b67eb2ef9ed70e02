#include "providers/udp/arrival_clock.hpp"

#include <ctime>

namespace sennit::udp {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration coarse_wall_time() { return read_clock(CLOCK_REALTIME_COARSE); }

// The coarse clocks stand still between ticks and move together, so their difference is exact, and cheap.
Duration wall_clock_offset() {
  while (true) {
    const Duration monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const Duration wall = coarse_wall_time();
    if (read_clock(CLOCK_MONOTONIC_COARSE) == monotonic) return wall - monotonic;
  }
}

}  // namespace sennit::udp
