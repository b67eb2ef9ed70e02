// How much of a span of time this process was awake for.
//
// Only time in which we could have asked a peer, and heard its answer, counts against that peer (P4). A process learns
// that it was stopped from its own timers: one that fires late by more than a scheduler explains marks a pause.
// Hadoop's JvmPauseMonitor finds pauses in the same way.
//
// Lateness is measured from the later of the timer's deadline and the previous run of the timers. A process that is
// merely behind with its work therefore stays awake, and still reports its errors.
#pragma once

#include <algorithm>
#include <vector>

#include "sennit/time.hpp"

namespace sennit {

class AwakeClock {
 public:
  /// Timers that fire up to `tolerance` late do not show a pause, so the clock advances however seldom the process
  /// runs.
  explicit AwakeClock(Duration tolerance) : tolerance_(tolerance) {}

  /// Call whenever timers run, with the time at which the earliest was `due`. If that is long past, a pause is
  /// recorded.
  void timers_ran(Time due, Time now) {
    const Time stopped = std::max(due, last_run_) + tolerance_;
    last_run_ = now;
    if (now <= stopped) return;
    if (pauses_.size() == kPausesKept) pauses_.erase(pauses_.begin());
    pauses_.push_back({stopped, now});
  }

  Duration awake_between(Time then, Time now) const {
    Duration awake = now - then;
    for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->ended > then; ++pause) {
      awake -= pause->ended - std::max(pause->began, then);
    }
    return awake;
  }

 private:
  // Each pause follows a `tolerance` of being awake, so these reach back further than any deadline.
  static constexpr std::size_t kPausesKept = 64;

  struct Pause {
    Time began, ended;
  };

  Duration tolerance_;
  Time last_run_{};
  std::vector<Pause> pauses_;  ///< The most recent spans in which this process was stopped, oldest first.
};

}  // namespace sennit
