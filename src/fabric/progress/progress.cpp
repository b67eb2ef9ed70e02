#include "fabric/progress/progress.hpp"

#include <sched.h>

#include "base/assert.hpp"
#include "base/at_exit.hpp"
#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "base/replaced_incarnations.hpp"
#include "base/uncancelable.hpp"

namespace sennit::fabric {
namespace {

// A poll must return soon even under a flood; what it leaves is the next one's, or the progress thread's.
constexpr int kMostPassesPerPoll = 4;

// To a thread that has waited this long, a hand-off through the progress thread adds little. See journal/progress.md.
constexpr Duration kLongWait = std::chrono::milliseconds(10);

constexpr Duration kLongestSleepAtExit = std::chrono::milliseconds(10);

constexpr auto kNeverMet = [] { return false; };

constinit std::atomic<Time> last_call{};

/// Notes that this thread is in the library during an exit. Returns when it must wake to say so again.
Time note_call_at_exit(Time now) {
  if (!exit_has_begun.load(std::memory_order_relaxed) || is_library_thread()) return kNever;
  last_call = now;
  return now + kLongestSleepAtExit;
}

}  // namespace

Progress::Progress(SideTask side_task, ExitHold exit_hold, std::function<void()> on_replacements,
                   const messaging::RegionTable& regions)
    : exit_hold_(std::move(exit_hold)), on_replacements_(std::move(on_replacements)), regions_(regions) {
  leader_event_.descriptor();  // Made now, since waiting must not fail.
  progress_thread_.emplace([this, side_task = std::move(side_task)] { run_progress_thread(side_task); });
}

Progress::~Progress() {
  lock();
  stopping_ = true;
  handoff_.take_over(Time{});
  unlock();
  progress_thread_.reset();
}

void Progress::poll(WaitPredicate predicate) {
  for (int passes = 1;; ++passes) {
    const Time now = poller_.read_clock();
    const auto [busy, satisfied] = pass(now, predicate);
    if (!satisfied && busy && passes < kMostPassesPerPoll) continue;
    leave(now);
    if (leader_ != nullptr) return;
    if (satisfied || busy || passes > 1) return spin_.poll_found_work();
    // A caller that spins in a loop of its own, as MPI does, yields its core as one that waits does, though it never
    // sleeps.
    const SpinPolicy::Step step =
        spin_.naps_in_vain(now, poller_.busy_until()) ? SpinPolicy::Step::offer_core : spin_.polled_in_vain(now);
    // It may be doing a little work between its polls, so it is not made to idle. It is spared system calls instead.
    if (step == SpinPolicy::Step::relax) {
      poller_.rest_sockets(now);
    } else if (step == SpinPolicy::Step::offer_core) {
      rest(step);
    } else if (spin_.is_in_tight_loop(now)) {
      poller_.rest_quiet_sockets(now);
    }
    // Looking at memory alone is over so soon that the clock would take as long again.
    return spin_.poll_ended(step != SpinPolicy::Step::offer_core && !poller_.made_system_call() ? now
                                                                                                : poller_.read_clock());
  }
}

void Progress::poll() { poll(kNeverMet); }

bool Progress::wait(WaitPredicate predicate, Duration timeout, std::span<WaitQueue* const> queues) {
  Time now = poller_.read_clock();
  const Time deadline = deadline_after(now, timeout);
  const Time long_after = now + kLongWait;
  const auto count_wait = [&, began = now] {
    if (timeout > Duration::zero() && !is_library_thread()) waits_.add(now - began);
  };
  for (bool standing_by = false;; now = poller_.read_clock()) {
    if (leader_ != nullptr || standing_by) {
      if (predicate.met() || now >= deadline) {
        count_wait();
        return predicate.met();
      }
      polled_since_sleep_ |= !standing_by;  // So that a leader who has slept long makes way.
      wake_waiters();
      followers_.follow(lock_, predicate, queues, std::min(deadline, note_call_at_exit(now)), long_after, !standing_by);
      continue;
    }
    if (timeout <= Duration::zero()) {
      poll(predicate);
      return predicate.met();
    }
    leader_ = &predicate;
    handoff_.served(now);  // Or the next arrival would bring the progress thread for the lock.
    spin_.wait_began(now);
    const std::optional<bool> verdict = lead(predicate, now, deadline, long_after);
    if (verdict) {
      spin_.wait_ended(now, *verdict);
      count_wait();
    }
    leader_ = nullptr;
    leave(now);
    if (verdict == false && spin_.naps_in_vain(now, poller_.busy_until())) {
      rest(SpinPolicy::Step::offer_core);
      return predicate.met();
    }
    if (verdict) return *verdict;
    standing_by = true;
  }
}

void Progress::hand_over() {
  // Doing the progress thread's last pass for it would not spare its wake-up, since it sleeps on the timer alone.
  if (handoff_.caller_in_charge()) handoff_.hand_over(poller_.read_clock());
}

void Progress::reconsider_hold() {
  handoff_.take_over(Time{});
  followers_.wake_all();
}

// A thread that sleeps already is not woken. It heeds the alarm once anything has arrived.
void Progress::set_alarm(Time time, std::function<void()> ring) {
  alarm_time_ = time;
  alarm_ = std::move(ring);
}

void Progress::ring_alarm() {
  alarm_time_ = kNever;
  std::exchange(alarm_, {})();
}

void Progress::recall_watchers() {
  if (watchers_ == 0) return;
  if (leader_asleep_) leader_event_.raise();
  handoff_.take_over(Time{});
  const Uncancelable uncancelable;
  // Yielding would not help a thread of lower priority to run.
  while (watchers_ != 0) std::this_thread::sleep_for(std::chrono::microseconds(20));
}

Duration Progress::idle_between(Time from, Time now) const {
  if (leader_ != nullptr) return now - std::max(from, spin_.began());
  return std::max(last_offer_ended_ - std::max(from, last_offer_began_), Duration::zero());
}

Time Progress::last_call_at_exit() { return last_call; }

inline Time Progress::held_until(Time now) const {
  if (!exit_has_begun.load(std::memory_order_relaxed)) return {};
  note_call_at_exit(now);
  return exit_hold_(now, leader_asleep_);
}

[[gnu::always_inline, gnu::flatten]] inline Progress::Pass Progress::pass(Time now, WaitPredicate predicate,
                                                                          bool idle) {
  if (now < held_until(now)) [[unlikely]] {
    return {false, predicate.met()};
  }
  if (const std::uint32_t replacements = unannounced_replacements; replacements != replacements_seen_) [[unlikely]] {
    replacements_seen_ = replacements;
    on_replacements_();
  }
  if (now >= alarm_time_) [[unlikely]] {
    ring_alarm();
  }
  polled_since_sleep_ = true;
  const bool traffic = poller_.receive(now, idle);
  const bool satisfied = predicate.met();
  const bool more = poller_.transmit(now, satisfied ? Moment::returning : Moment::waiting);
  return {traffic || more, satisfied || predicate.met()};
}

void Progress::rest(SpinPolicy::Step step) {
  if (step == SpinPolicy::Step::relax) SpinPolicy::relax();
  if (step != SpinPolicy::Step::offer_core || is_library_thread()) return;
  // The progress thread must look for a leader too, which has called that off if it has slept.
  leader_ == nullptr ? wake_waiters() : handoff_.served(poller_.clock());
  ++yielding_;
  lock_.unlock();
  const Time offered = now();
  sched_yield();
  lock_.lock();
  --yielding_;
  last_offer_began_ = offered, last_offer_ended_ = poller_.read_clock();
  spin_.offered_core(last_offer_began_, last_offer_ended_);
  handoff_.waited_for_core(last_offer_ended_ - last_offer_began_);
}

inline void Progress::leave(Time now) {
  if (leader_ == nullptr) handoff_.served(now);
}

[[gnu::flatten, gnu::hot]] std::optional<bool> Progress::lead(WaitPredicate predicate, Time& now, Time deadline,
                                                              Time long_after) {
  for (bool idle = false;; now = poller_.read_clock()) {
    if (handoff_.caller_in_charge()) handoff_.served(now);
    const auto [busy, satisfied] = pass(now, predicate, idle);
    if (satisfied || now >= deadline) return satisfied;
    idle = !busy;
    if (followers_.need_waking()) [[unlikely]] {
      if (now > long_after && followers_.has_recent_heir(now)) return std::nullopt;
      wake_waiters();
    }
    if (busy) spin_.saw_traffic(now);
    const SpinPolicy::Step step = busy ? SpinPolicy::Step::spin : spin_.next_step(now);
    if (step == SpinPolicy::Step::sleep) {
      if (sleep_as_leader(now, deadline) && (now = poller_.read_clock()) > long_after) return std::nullopt;
    } else {
      leader_yielded_ = step == SpinPolicy::Step::offer_core;
      rest(step);
      leader_yielded_ = false;
    }
    lock_.let_others_in();
  }
}

bool Progress::sleep_as_leader(Time now, Time deadline) {
  SENNIT_ASSERT(leader_ != nullptr && !leader_asleep_);
  PollList watched(leader_event_.descriptor());
  const std::optional<Time> next_pass = poller_.prepare_to_sleep(now, watched);
  if (!next_pass || leader_->met()) return false;
  handoff_.take_over(kNever);
  leader_asleep_ = true;
  polled_since_sleep_ = false;
  ++watchers_;
  lock_.unlock();
  watched.sleep_until(std::min({*next_pass, deadline, alarm_time_, note_call_at_exit(now)}));
  --watchers_;
  lock_.lock();
  leader_asleep_ = false;
  leader_event_.lower();
  return polled_since_sleep_;
}

void Progress::wake_waiters() {
  if (leader_asleep_ && (polled_since_sleep_ || leader_->met())) leader_event_.raise();
  followers_.wake(leader_ == nullptr);
}

void Progress::run_progress_thread(const SideTask& side_task) {
  PollList always(handoff_.descriptor());
  always.add(side_task.descriptor);
  PollList watched = always;
  Time next_look = kNever;
  for (bool in_charge = false;;) {
    const bool timer_fired = watched.sleep_until(std::exchange(next_look, kNever));
    const bool side_task_due = std::exchange(watched, always).readable(1);
    const bool was_in_charge = std::exchange(in_charge, false);
    if (was_in_charge) --watchers_;
    if (side_task_due) side_task.run(*this);
    if (timer_fired) handoff_.acknowledge();
    if (handoff_.caller_in_charge()) {
      const Time woke = now();
      if (woke < handoff_.due()) {  // The caller has been here lately, and need not be disturbed.
        next_look = handoff_.next_look(woke, !regions_.has_been_accessed());
        continue;
      }
      // It is not away, but has lost its core. Contending would cost it the core again.
      if ((yielding_ != 0 || lock_.seems_held()) && woke - handoff_.due() < HandoffTimer::kLongestPreemption) {
        next_look = handoff_.next_look_after_preemption(woke);
        continue;
      }
    } else if (!timer_fired && !was_in_charge) {
      continue;  // The caller sleeps on the transports itself, and sets the timer when it leaves.
    }
    const std::scoped_lock locked(*this);
    in_charge = take_over(watched);
    if (stopping_) return;
    if (in_charge) ++watchers_;
    if (handoff_.caller_in_charge())
      next_look = waits_only_for_core() ? handoff_.next_look_after_preemption(now()) : handoff_.due();
  }
}

// Returns whether the progress thread is still in charge, and so must watch the transports.
bool Progress::take_over(PollList& watched) {
  if (handoff_.caller_in_charge()) {
    const Time now = poller_.read_clock();
    if (now < handoff_.due()) return false;
    if (!waits_only_for_core()) handoff_.note_absence();
  }
  handoff_.take_over(kNever);
  while ((leader_ == nullptr || leader_yielded_) && !handoff_.caller_in_charge() && !stopping_) {
    const Time now = poller_.read_clock();
    if (const Time until = held_until(now); now < until) return handoff_.take_over(until), false;
    ProgressThread::set_preempting(!regions_.empty() || !handoff_.caller_back_soon(now));
    if (!pass(now, kNeverMet).busy) {
      // Waking for each arrival would take the very core that the caller waits for. So this counts as its turn.
      if (waits_only_for_core()) return handoff_.served(now), false;
      if (const std::optional<Time> next_pass = poller_.prepare_to_sleep(now, watched)) {
        handoff_.take_over(std::min(*next_pass, alarm_time_));
        return true;
      }
    }
    wake_waiters();
    lock_.let_others_in();
  }
  return false;
}

}  // namespace sennit::fabric
