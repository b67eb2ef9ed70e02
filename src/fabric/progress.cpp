#include "fabric/progress.hpp"

#include <sched.h>

#include "base/clock.hpp"

namespace sennit::fabric {
namespace {

// A poll must return soon even under a flood; what it leaves is the next one's, or the helper's.
constexpr int kMostPassesPerPoll = 4;

// To a thread that has waited this long, a hand-off through the helper adds little. See journal/progress.md.
constexpr Duration kLongWait = std::chrono::milliseconds(10);

constexpr Duration kLookAgain = std::chrono::milliseconds(1);

constexpr auto kNoGoal = [] { return false; };

}  // namespace

Progress::Progress(Errand errand) {
  driver_bell_.descriptor();  // Made now, since waiting must not fail.
  helper_.emplace([this, errand = std::move(errand)] { run_helper(errand); });
}

Progress::~Progress() {
  lock();
  stopping_ = true;
  takeover_.stand_in(Time{});
  unlock();
  helper_.reset();
}

void Progress::posted(bool more) {
  if (more) lanes_.more_follows();
  const bool holding_back = more || lanes_.transmit_posted();
  lanes_stirred_ = true;
  if (driver_ == nullptr) takeover_.posted(lanes_.recent_time(), holding_back);
}

void Progress::poll(Goal goal) {
  for (int passes = 1;; ++passes) {
    const Time now = lanes_.read_clock();
    const auto [busy, satisfied] = pass(now, goal);
    if (!satisfied && busy && passes < kMostPassesPerPoll) continue;
    leave(now, satisfied || busy);
    if (satisfied || busy || driver_ != nullptr) return;
    // A caller that spins in a loop of its own, as MPI does, is as polite as one that waits, though it never sleeps.
    rest(spin_.polled_in_vain(now));
    return spin_.poll_ended(lanes_.read_clock());
  }
}

void Progress::poll() { poll(kNoGoal); }

bool Progress::wait(Goal goal, Duration timeout) {
  Time now = lanes_.read_clock();
  const Time deadline = deadline_after(now, timeout);
  const Time long_after = now + kLongWait;
  for (bool standing_by = false;; now = lanes_.read_clock()) {
    if (driver_ != nullptr || standing_by) {
      if (goal.met() || now >= deadline) return goal.met();
      follow(goal, deadline, standing_by);
      continue;
    }
    driver_ = &goal;
    spin_.wait_began(now);
    const std::optional<bool> verdict = drive(goal, now, deadline, long_after);
    if (verdict && timeout > Duration::zero()) spin_.wait_ended(now, *verdict);
    driver_ = nullptr;
    leave(now, verdict.value_or(false));
    if (verdict) return *verdict;
    standing_by = true;
  }
}

void Progress::hand_over() {
  // Doing the helper's last pass for it would not spare its wake-up, since it sleeps on the timer alone.
  if (takeover_.attended()) takeover_.stand_in(lanes_.read_clock());
}

void Progress::recall_watchers() {
  if (watchers_ == 0) return;
  if (driver_asleep_) driver_bell_.raise();
  takeover_.stand_in(Time{});
  // Yielding would not help a thread of lower priority to run.
  while (watchers_ != 0) std::this_thread::sleep_for(std::chrono::microseconds(20));
}

Progress::Pass Progress::pass(Time now, Goal goal, bool dwell) {
  lanes_stirred_ = true;
  const bool traffic = (dwell && lanes_.dwell(now)) || lanes_.receive(now);
  const bool satisfied = goal.met();
  const bool more = lanes_.transmit(now, satisfied ? Moment::returning : Moment::waiting);
  return {traffic || more, satisfied || goal.met()};
}

void Progress::rest(SpinPolicy::Step step) {
  if (step == SpinPolicy::Step::relax) SpinPolicy::relax();
  if (step != SpinPolicy::Step::offer_core) return;
  if (driver_ == nullptr) rouse_waiters();
  lock_.unlock();
  const Time offered = now();
  sched_yield();
  lock_.lock();
  spin_.offered_core(offered, lanes_.read_clock());
}

void Progress::leave(Time now, bool with_results) {
  if (driver_ == nullptr) takeover_.served(now, with_results && lanes_.holding_back(now));
}

std::optional<bool> Progress::drive(Goal goal, Time& now, Time deadline, Time long_after) {
  for (bool idle = false;; now = lanes_.read_clock()) {
    if (takeover_.attended()) takeover_.served(now);
    const auto [busy, satisfied] = pass(now, goal, idle);
    if (satisfied || now >= deadline) return satisfied;
    idle = !busy;
    if (!followers_.empty()) rouse_waiters();
    if (busy) spin_.saw_traffic(now);
    const SpinPolicy::Step step = busy ? SpinPolicy::Step::spin : spin_.next_step(now);
    if (step == SpinPolicy::Step::sleep) {
      if (sleep_as_driver(now, deadline) && (now = lanes_.read_clock()) > long_after) return std::nullopt;
    } else {
      rest(step);
    }
    lock_.let_others_in();
  }
}

bool Progress::sleep_as_driver(Time now, Time deadline) {
  Watchlist watched(driver_bell_.descriptor());
  const std::optional<Time> next_pass = lanes_.prepare_to_sleep(now, watched);
  if (!next_pass || driver_->met()) return false;
  takeover_.stand_in(kNever);
  driver_asleep_ = true;
  lanes_stirred_ = false;
  ++watchers_;
  lock_.unlock();
  watched.sleep_until(std::min(*next_pass, deadline));
  --watchers_;
  lock_.lock();
  driver_asleep_ = false;
  driver_bell_.lower();
  return lanes_stirred_;
}

void Progress::follow(Goal goal, Time deadline, bool standing_by) {
  Follower self{goal, standing_by};
  lanes_stirred_ |= !standing_by;  // So that a driver who has slept long makes way.
  rouse_waiters();
  followers_.push_back(self);
  if (deadline == kNever) {
    self.turn.wait(lock_);
  } else {
    self.turn.wait_until(lock_, deadline);
  }
  followers_.remove(self);
}

void Progress::rouse_waiters() {
  if (driver_asleep_ && (lanes_stirred_ || driver_->met())) driver_bell_.raise();
  bool post_vacant = driver_ == nullptr;
  for (Follower* follower = followers_.front(); follower != nullptr; follower = follower->hook.next) {
    if (follower->goal.met() || (!follower->standing_by && std::exchange(post_vacant, false)))
      follower->turn.notify_one();
  }
}

void Progress::run_helper(const Errand& errand) {
  Watchlist always(takeover_.descriptor());
  always.add(errand.descriptor);
  Watchlist watched = always;
  Time next_look = kNever;
  for (bool standing_in = false;;) {
    const bool timer_fired = watched.sleep_until(std::exchange(next_look, kNever));
    const bool errand_due = std::exchange(watched, always).readable(1);
    const bool was_standing_in = std::exchange(standing_in, false);
    if (was_standing_in) --watchers_;
    if (errand_due) errand.run(*this);
    if (timer_fired) takeover_.acknowledge();
    if (takeover_.attended()) {
      const Time woke = now();
      if (woke < takeover_.due()) {  // The caller is about, and need not be disturbed.
        next_look = takeover_.next_look(woke);
        continue;
      }
      if (lock_.seems_held()) {  // It is not away, but has lost its core. Contending would cost it the core again.
        next_look = woke + kLookAgain;
        continue;
      }
    } else if (!timer_fired && !was_standing_in) {
      continue;  // The caller sleeps on the lanes itself, and sets the timer when it leaves.
    }
    const std::scoped_lock locked(*this);
    standing_in = stand_in(watched);
    if (stopping_) return;
    if (standing_in) ++watchers_;
    if (takeover_.attended()) next_look = takeover_.due();
  }
}

// Returns whether the helper is still in charge, and so must watch the lanes.
bool Progress::stand_in(Watchlist& watched) {
  if (takeover_.attended()) {
    const Time now = lanes_.read_clock();
    if (now < takeover_.due()) return false;
    takeover_.note_absence(now);
  }
  takeover_.stand_in(kNever);
  while (driver_ == nullptr && !takeover_.attended() && !stopping_) {
    const Time now = lanes_.read_clock();
    if (!pass(now, kNoGoal).busy) {
      if (const std::optional<Time> next_pass = lanes_.prepare_to_sleep(now, watched)) {
        takeover_.stand_in(*next_pass);
        return true;
      }
    }
    rouse_waiters();
    lock_.let_others_in();
  }
  return false;
}

}  // namespace sennit::fabric
