// Which cores a worker may use. The kernel wakes a thread on an idle core if it has one, so a worker need only find out
// whether it has been given one, and go back to sleep if not.
#pragma once

#include <cstddef>
#include <string_view>

#include "sennit/time.hpp"

namespace sennit::lanes {

/// How many cores this thread may keep busy, by its affinity and the quota of its control groups.
std::size_t usable_cores();
/// How many lanes a process with so many cores gets, for this value of the setting.
std::size_t lanes_for(std::size_t cores, std::size_t setting);
/// The whole cores that the text of a `cpu.max` file allows, or `SIZE_MAX` if it sets no quota.
std::size_t cores_in_quota(std::string_view text);

/// Whether a third of the machine's cores are idle just now. With fewer, an idle one is likely to be the other hardware
/// thread of a busy one, which it would slow down by more than it gains. See journal/cost-per-byte.md.
bool machine_has_room();

/// Tells whether the thread that made it shares its core.
class CoreWatch {
 public:
  explicit CoreWatch(Time now) : asked_at_(now) {}

  Time asked_at() const { return asked_at_; }
  /// Offers the core to others, and returns whether somebody keeps wanting it. A brief visitor does not count.
  bool is_wanted();

 private:
  static long count_preemptions();

  Time asked_at_;
  long preemptions_ = count_preemptions();
};

}  // namespace sennit::lanes
