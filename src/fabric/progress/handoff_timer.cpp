#include "fabric/progress/handoff_timer.hpp"

#include <sys/timerfd.h>

#include <algorithm>
#include <tuple>

#include "base/clock.hpp"

namespace sennit::fabric {
namespace {

// See journal/takeover.md for these. A look in every millisecond costs a job more than a sixteenth of its time.
constexpr int kPresencePerSlack = 16;
constexpr Duration kMostSlack = std::chrono::milliseconds(10);
// Taking a computing caller's core gains nothing in an absence that is shorter than this.
constexpr Duration kLongAbsence = std::chrono::milliseconds(4);
// Reached only after the caller has been kept waiting for as long, and nothing beside any deadline.
constexpr Duration kLongestGap = std::chrono::milliseconds(64);

}  // namespace

HandoffTimer::HandoffTimer()
    : timer_(own_or_throw(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "make a timer")) {}

void HandoffTimer::take_over(Time when) {
  caller_in_charge_ = false;
  wake_by(when);
}

void HandoffTimer::hand_over(Time now) {
  served_at_.store(Time{}, std::memory_order_relaxed);
  take_over(now);
}

void HandoffTimer::waited_for_core(Duration length) {
  if (length > std::max(kLongestGap, least_gap_.load(std::memory_order_relaxed)))
    least_gap_.store(std::min(length, kLongestPreemption), std::memory_order_relaxed);
}

bool HandoffTimer::caller_back_soon(Time now) const {
  return std::max(last_absence_, now - served_at_.load(std::memory_order_relaxed)) < kLongAbsence;
}

void HandoffTimer::came_back(Time now) {
  last_absence_ = now - served_at_.exchange(now, std::memory_order_relaxed);
  const Duration left = std::max(slack(now - last_absence_) - last_absence_, Duration::zero());
  earning_since_.store(now - kPresencePerSlack * left, std::memory_order_relaxed);
  if (!caller_in_charge_.exchange(true)) wake_by(std::max(due(), now + least_gap_.load(std::memory_order_relaxed)));
}

void HandoffTimer::acknowledge() {
  std::uint64_t firings = 0;
  std::ignore = read(timer_.get(), &firings, sizeof firings);
}

Duration HandoffTimer::slack(Time now) const {
  const Duration earned = (now - earning_since_.load(std::memory_order_relaxed)) / kPresencePerSlack;
  return std::clamp(earned, Duration::zero(), kMostSlack);
}

Time HandoffTimer::next_look(Time now, bool may_use_slack) {
  return std::max(due(), now + std::max(may_use_slack ? slack(now) : Duration::zero(), shrink_gap()));
}

Time HandoffTimer::next_look_after_preemption(Time now) {
  const Duration before = least_gap_.load(std::memory_order_relaxed);
  const Duration gap = std::max(before, std::clamp(2 * before, kAbsence, kLongestGap));
  least_gap_.store(gap, std::memory_order_relaxed);
  const Time limit = due() + kLongestPreemption;
  return now < limit ? std::min(now + gap, limit) : now + gap;
}

Duration HandoffTimer::shrink_gap() {
  const Duration half = least_gap_.load(std::memory_order_relaxed) / 2;
  const Duration gap = half < kAbsence ? Duration::zero() : half;
  least_gap_.store(gap, std::memory_order_relaxed);
  return gap;
}

void HandoffTimer::wake_by(Time when) {
  if (when == kNever || (alarm_ <= when && now() < alarm_)) return;
  alarm_ = when;
  itimerspec setting{};
  setting.it_value = to_timespec(std::max(when.time_since_epoch(), Duration(1)));  // Zero would stop it.
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace sennit::fabric
