// The waits of joining a job. They share one deadline, give the application a chance to interrupt them, and say in the
// log what they are waiting for: after 5 s, and then whenever the time waited has doubled.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "base/clock.hpp"
#include "base/log.hpp"

namespace sennit::bootstrap {

/// Decides when a long wait is next worth a line in the log.
class Reminder {
 public:
  Time due() const { return started_ + next_; }
  /// If a line is due, returns the whole seconds waited so far.
  std::optional<long> take() {
    const Duration waited = now() - started_;
    if (waited < next_) return std::nullopt;
    next_ = 2 * waited;
    return std::chrono::floor<std::chrono::seconds>(waited).count();
  }

 private:
  Time started_ = now();
  Duration next_ = std::chrono::seconds(5);
};

class JoinWait {
 public:
  /// Makes a wait that writes no log and cannot be interrupted.
  JoinWait(Time deadline) : deadline_(deadline) {}
  JoinWait(Time deadline, const Settings& settings, std::function<void()> on_wait)
      : deadline_(deadline), log_(std::in_place, settings), on_wait_(std::move(on_wait)) {}

  Time deadline() const { return deadline_; }
  /// The latest time at which to call `still_waiting` again.
  Time next_check() const { return on_wait_ ? now() + kOnWaitPeriod : log_ ? reminder_.due() : kNever; }

  /// Calls the application's `on_wait`, if there is one, and lets whatever it throws pass.
  void interrupt() const {
    if (on_wait_) on_wait_();
  }
  /// Calls `interrupt`, and logs a reminder if one is due. `what` completes "has waited 5 s for".
  void still_waiting(std::string_view what, LogLevel level = LogLevel::warn) const {
    interrupt();
    if (const auto seconds = log_ ? reminder_.take() : std::nullopt) {
      log_->write(level, "joining the job: waited {} s so far for {}", *seconds, what);
    }
  }

 private:
  Time deadline_;
  std::optional<Log> log_;
  std::function<void()> on_wait_;
  mutable Reminder reminder_;
};

}  // namespace sennit::bootstrap
