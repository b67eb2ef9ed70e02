#include "fabric/takeover_timer.hpp"

#include <sys/timerfd.h>

#include <algorithm>

#include "base/clock.hpp"

namespace sennit::fabric {

TakeoverTimer::TakeoverTimer() : timer_(own_or_throw(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "make a timer")) {}

void TakeoverTimer::stand_in(Time when) {
  attended_.store(false, std::memory_order_relaxed);
  set(when);
}

void TakeoverTimer::attend(Time now) {
  attended_.store(true, std::memory_order_relaxed);
  set(now + (now < hurried_until_ ? kAbsenceWhileHolding : kAbsence));
}

void TakeoverTimer::set(Time when) {
  if (when == expiry_) return;
  expiry_ = when;
  itimerspec setting{};  // All zero stops it.
  if (when != kNever) setting.it_value = to_timespec(std::max(when.time_since_epoch(), Duration(1)));
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace sennit::fabric
