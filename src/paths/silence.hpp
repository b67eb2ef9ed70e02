#pragma once

#include <algorithm>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::paths {

/// A run of probes that one peer has not answered. Leaving a path that works has a cost, so the run must be longer
/// than random loss or a scheduler would commonly make it. Where probes are far apart, time alone decides.
struct Silence {
  Duration length{};  ///< Since the first of them left, less the time that answers are taking anyway.
  std::uint32_t probes = 0;

  /// One lost probe says nothing about a path, however long ago it left.
  bool is_one_loss() const { return probes < 2; }
  bool warrants_other_flow() const { return exceeds(2, std::chrono::milliseconds(3)); }
  /// Asking relays costs other machines something.
  bool warrants_asking_relays() const { return exceeds(3, std::chrono::milliseconds(10)); }
  /// A detour doubles the exposure to random loss. See journal/paths.md.
  bool warrants_detour() const { return exceeds(7, std::chrono::milliseconds(10)); }

 private:
  static constexpr Duration kLongEnoughAnyway = std::chrono::milliseconds(50);

  bool exceeds(std::uint32_t least_probes, Duration least_length) const {
    return length >= (probes >= least_probes ? least_length : kLongEnoughAnyway);
  }
};

/// Follows that run for an active session.
class SilenceTracker {
 public:
  /// A probe is leaving. Returns the run of those before it. `lag` is how long a late answer takes these days.
  Silence probed(Duration lag, Time now) {
    since_ = std::min(since_, now);
    return {std::max(now - since_ - 2 * lag, Duration::zero()), probes_++};
  }
  /// The run began before this tracker did.
  void resume(const Silence& earlier, Time now) {
    if (earlier.probes <= probes_) return;
    since_ = now - earlier.length;
    probes_ = earlier.probes;
  }
  void answered() { *this = {}; }

 private:
  Time since_ = kNever;
  std::uint32_t probes_ = 0;
};

}  // namespace sennit::paths
