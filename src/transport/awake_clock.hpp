// How much of a span of time this process was awake for.
//
// A process that was stopped could neither ask a peer nor hear its answer, and must listen before it judges. It learns
// that it was stopped from its own timers: one that fires late by more than a scheduler explains marks a pause.
// Hadoop's JvmPauseMonitor finds pauses in the same way.
//
// Lateness is measured from the later of the timer's deadline and the previous run of the timers. A process that is
// merely behind with its work therefore stays awake, and still reports its errors.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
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
    const Time last_run = std::exchange(last_run_, now);
    if (now <= stopped) return;
    if (pauses_.size() == kPausesKept) pauses_.erase(pauses_.begin());
    pauses_.push_back({stopped, now, now - last_run});
  }
  /// Call when the process is running and no timer is due.
  void running(Time now) { last_run_ = now; }

  /// When the latest pause ended that may have lasted for `length` or longer, if that was after `then`.
  std::optional<Time> woke_since(Time then, Duration length) const {
    for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->ended > then; ++pause) {
      if (pause->at_most >= length) return pause->ended;
    }
    return std::nullopt;
  }

  Duration awake_between(Time then, Time now) const {
    Duration awake = now - then;
    for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->ended > then; ++pause) {
      awake -= pause->ended - std::max(pause->began, then);
    }
    return awake;
  }

  /// For how long since `then` timers were overdue because of pauses. Unlike `awake_between`, this has no tolerance.
  Duration stopped_since(Time then) const {
    Duration stopped{};
    for (auto pause = pauses_.rbegin(); pause != pauses_.rend() && pause->ended > then; ++pause) {
      stopped += pause->ended - std::max(pause->began - tolerance_, then);
    }
    return stopped;
  }

 private:
  // Each pause follows a `tolerance` of being awake, so these reach back further than any deadline.
  static constexpr std::size_t kPausesKept = 64;

  struct Pause {
    Time began, ended;  ///< The span in which the process was certainly not running.
    Duration at_most;   ///< How long it had not been seen to run.
  };

  Duration tolerance_;
  Time last_run_{};
  std::vector<Pause> pauses_;  ///< The most recent spans in which this process was stopped, oldest first.
};

}  // namespace sennit
