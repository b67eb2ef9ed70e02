// What the processes of one machine know of another machine.
//
// Each remote process has one time, by our clock, as of which it is known to have run and to have been reachable. It is
// given up one timeout after that. Only an echo advances the time, so a heartbeat that was held up or replayed proves
// nothing new. Every time here only grows, so in shared memory each update can be an atomic maximum, with no lock.
#pragma once

#include <vector>

#include "sim/machine_link/heartbeat.hpp"

namespace sennit::sim::machine_link {

class RemoteMachine {
 public:
  RemoteMachine(const Timing& timing, std::uint32_t processes, Time now)
      : timing_(timing), echoed_(now), last_sent_(now), deadlines_(processes, now + timing.timeout) {}

  /// When that process is given up, or was. Once it has passed it stands.
  Time deadline(std::uint32_t process) const { return deadlines_[process]; }

  /// Whether to send a heartbeat. News of an exit is repeated at every tick until it has been echoed.
  bool is_due(Time now, Time last_local_exit) const {
    const bool has_news = echoed_ < last_local_exit;
    if (has_news && last_sent_ < last_local_exit) return true;
    const Duration remaining = echoed_ + timing_.timeout - now;
    if (remaining < Duration::zero()) return false;
    return now - last_sent_ >= (has_news ? timing_.tick() : timing_.interval(remaining));
  }
  /// Whether the last heartbeat that wanted an answer has had none.
  bool is_unanswered() const { return echoed_ < last_asked_; }

  /// Fills in the times of a heartbeat that is about to leave.
  void stamp(Heartbeat& heartbeat, Time now) {
    heartbeat.sent = last_sent_ = now;
    heartbeat.echo = latest_heard_;
    heartbeat.held = now - heard_at_;
    if (heartbeat.wants_answer) last_asked_ = now;
  }

  /// Returns whether it is the newest so far.
  bool on_heartbeat(const Heartbeat& heartbeat, Time now) {
    if (heartbeat.sent <= latest_heard_) return false;
    latest_heard_ = heartbeat.sent;
    heard_at_ = now;
    echoed_ = std::max(echoed_, heartbeat.echo);
    for (std::uint32_t process = 0; process < deadlines_.size(); ++process) {
      Time& deadline = deadlines_[process];
      const std::uint8_t stall = heartbeat.stalls[process];
      const Time running = heartbeat.echo + std::min(Duration::zero(), heartbeat.held - stall * timing_.tick());
      if (now < deadline) deadline = stall == Heartbeat::kExited ? now : std::max(deadline, running + timing_.timeout);
    }
    return true;
  }

 private:
  Timing timing_;
  Time echoed_;                 ///< The latest of our times that has come back.
  Time last_sent_;              ///< When any heartbeat last left, answers included.
  Time last_asked_{};           ///< When one that wanted an answer did.
  Time latest_heard_{};         ///< The newest `sent` that has arrived, by the other machine's clock.
  Time heard_at_ = last_sent_;  ///< When that arrived, by ours.
  std::vector<Time> deadlines_;
};

}  // namespace sennit::sim::machine_link
