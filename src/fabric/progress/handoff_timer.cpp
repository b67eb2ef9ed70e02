#include "fabric/progress/handoff_timer.hpp"

#include <sys/timerfd.h>

#include <algorithm>
#include <tuple>

#include "base/clock.hpp"

#include "base/trial.hpp"
namespace sennit::fabric {
namespace {

#define kAbsence Duration(std::chrono::microseconds(X(A,1000)))
#define kAbsenceWhileHolding Duration(std::chrono::microseconds(X(A,1000) > 1000 ? X(A,1000) : X(H,250)))
// Looking often enough to keep the shorter bound costs CPU, so it is done only after a caller has broken it.
constexpr Duration kWaryFor = std::chrono::milliseconds(5);
// Reached only after the caller has been kept waiting for as long, and nothing beside any deadline.
constexpr Duration kLongestGap = std::chrono::milliseconds(64);

}  // namespace

HandoffTimer::HandoffTimer()
    : timer_(own_or_throw(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "make a timer")) {}

void HandoffTimer::take_over(Time when) {
  caller_in_charge_ = false;
  set(when);
}

void HandoffTimer::resume_caller() {
  caller_in_charge_ = true;
  set(std::max(due(), served_at_.load(std::memory_order_relaxed) + least_gap_.load(std::memory_order_relaxed)));
}

void HandoffTimer::acknowledge() {
  std::uint64_t firings = 0;
  std::ignore = read(timer_.get(), &firings, sizeof firings);
}

Time HandoffTimer::due() const {
  const Time held_at = held_at_.load(std::memory_order_relaxed);
  return std::min(served_at_.load(std::memory_order_relaxed) + kAbsence,
                  held_at == kNever ? kNever : held_at + kAbsenceWhileHolding);
}

Time HandoffTimer::next_look(Time now) {
  return std::max(std::min(due(), now < wary_until_ ? now + kAbsenceWhileHolding : kNever), now + shrink_gap());
}

Time HandoffTimer::next_look_after_preemption(Time now) {
  const Duration gap = std::clamp(2 * least_gap_.load(std::memory_order_relaxed), kAbsence, kLongestGap);
  least_gap_.store(gap, std::memory_order_relaxed);
  return now + gap;
}

Duration HandoffTimer::shrink_gap() {
  const Duration half = least_gap_.load(std::memory_order_relaxed) / 2;
  const Duration gap = half < kAbsence ? Duration::zero() : half;
  least_gap_.store(gap, std::memory_order_relaxed);
  return gap;
}

void HandoffTimer::note_absence(Time now) {
  shrink_gap();
  if (held_at_.load(std::memory_order_relaxed) != kNever) wary_until_ = now + kWaryFor;
}

void HandoffTimer::set(Time when) {
  if (X(LAZY,0) && alarm_ <= when && alarm_ > now()) return;
  alarm_ = when;
  if (!std::exchange(armed_, when != kNever) && when == kNever) return;
  ++COUNT(timer_sets);
  itimerspec setting{};  // All zero stops it.
  if (when != kNever) setting.it_value = to_timespec(std::max(when.time_since_epoch(), Duration(1)));
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace sennit::fabric
