// Tells the helper thread when the application has left. It is a dead man's handle: a caller that makes progress keeps
// pushing a kernel timer away, and the helper sleeps on that timer, so beside a busy caller it never runs at all.
// Moving the timer costs microseconds, so it is moved only when it is about to fire. See journal/progress.md.
#pragma once

#include <atomic>
#include <chrono>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class TakeoverTimer {
 public:
  TakeoverTimer();

  int descriptor() const { return timer_.get(); }
  bool expired(Time now) const { return now >= expiry_; }
  /// Whether a caller has been here since the last `stand_in`. The helper may ask without the lock.
  bool attended() const { return attended_.load(std::memory_order_relaxed); }

  /// A caller has made progress, and has nothing urgent to do.
  void idled(Time now) { push(now, kIdleMargin); }
  /// A caller has made progress, and leaves with results.
  void served(Time now, bool holding_back) {
    if (holding_back) hurry(now);
    push(now, kBusyMargin);
  }
  /// A caller has posted. That takes nothing in, so however long it goes on, it does not keep the helper away.
  void posted(Time now, bool holding_back) {
    if (holding_back) hurry(now);
    if (!attended()) attend(now);
  }

  /// Nobody relies on a caller's return any more: the timer is to fire at `when`.
  void stand_in(Time when);

 private:
  static constexpr Duration kAbsence = std::chrono::milliseconds(1);
  static constexpr Duration kAbsenceWhileHolding = std::chrono::microseconds(250);
  // The larger margin moves the timer while there is time to spare, and so seldom between a request and its reply.
  static constexpr Duration kIdleMargin = std::chrono::microseconds(70);
  static constexpr Duration kBusyMargin = std::chrono::microseconds(30);

  void push(Time now, Duration margin) {
    if (!attended() || now + margin > expiry_) attend(now);
  }
  // It lasts a while, or a caller who holds back at every other call would move the timer at each.
  void hurry(Time now) {
    hurried_until_ = now + kAbsence;
    if (expiry_ > now + 2 * kAbsenceWhileHolding) attend(now);
  }
  void attend(Time now);
  void set(Time when);

  FileDescriptor timer_;
  Time expiry_ = kNever;
  Time hurried_until_{};
  std::atomic<bool> attended_ = false;
};

}  // namespace sennit::fabric
