#include "fabric/progress.hpp"

#include <sched.h>

#include "base/clock.hpp"

namespace sennit::fabric {
namespace {

// A poll must return soon even under a flood; what it leaves is the next one's, or the helper's.
constexpr int kMostPassesPerPoll = 4;

constexpr auto kNoGoal = [] { return false; };

}  // namespace

Progress::Progress() {
  driver_bell_.descriptor();  // Made now, since waiting must not fail.
  helper_.emplace([this] { run_helper(); });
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
    if (satisfied || !busy || passes == kMostPassesPerPoll) return leave(now, satisfied || busy);
  }
}

bool Progress::wait(Goal goal, Duration timeout) {
  Time now = lanes_.read_clock();
  const Time deadline = deadline_after(now, timeout);
  for (; driver_ != nullptr; now = lanes_.read_clock()) {
    if (goal.met() || now >= deadline) return goal.met();
    follow(goal, deadline);
  }
  driver_ = &goal;
  spin_.wait_began(now);
  const bool satisfied = drive(goal, now, deadline);
  if (timeout > Duration::zero()) spin_.wait_ended(now, satisfied);
  driver_ = nullptr;
  leave(now, satisfied);
  return satisfied;
}

void Progress::hand_over() {
  // Doing the helper's last pass for it would not spare its wake-up, since it sleeps on the timer alone.
  if (takeover_.attended()) takeover_.stand_in(lanes_.read_clock());
}

void Progress::recall_watchers() {
  if (watchers_ == 0) return;
  if (driver_asleep_) driver_bell_.raise();
  takeover_.stand_in(Time{});
  while (watchers_ != 0) sched_yield();
}

Progress::Pass Progress::pass(Time now, Goal goal, bool dwell) {
  lanes_stirred_ = true;
  const bool traffic = (dwell && lanes_.dwell(now)) || lanes_.receive(now);
  const bool satisfied = goal.met();
  const bool more = lanes_.transmit(now, satisfied ? Moment::returning : Moment::waiting);
  return {traffic || more, satisfied || goal.met()};
}

void Progress::leave(Time now, bool with_results) {
  if (driver_ == nullptr) takeover_.served(now, with_results && lanes_.holding_back(now));
}

bool Progress::drive(Goal goal, Time& now, Time deadline) {
  for (bool idle = false;; now = lanes_.read_clock()) {
    if (takeover_.attended()) takeover_.served(now);
    const auto [busy, satisfied] = pass(now, goal, idle);
    if (satisfied || now >= deadline) return satisfied;
    idle = !busy;
    if (!followers_.empty()) rouse_waiters();
    if (busy) spin_.saw_traffic(now);
    const SpinPolicy::Step step = busy ? SpinPolicy::Step::spin : spin_.next_step(now);
    if (step == SpinPolicy::Step::sleep) {
      sleep_as_driver(now, deadline);
    } else if (step == SpinPolicy::Step::offer_core) {
      lock_.unlock();
      const bool taken = SpinPolicy::offer_core();
      lock_.lock();
      spin_.offered_core(lanes_.read_clock(), taken);
    }
    lock_.let_others_in();
  }
}

void Progress::sleep_as_driver(Time now, Time deadline) {
  Watchlist watched(driver_bell_.descriptor());
  const std::optional<Time> next_pass = lanes_.prepare_to_sleep(now, watched);
  if (!next_pass || driver_->met()) return;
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
}

void Progress::follow(Goal goal, Time deadline) {
  Follower self{goal};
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
    if (follower->goal.met() || std::exchange(post_vacant, false)) follower->turn.notify_one();
  }
}

void Progress::run_helper() {
  const Watchlist timer_alone(takeover_.descriptor());
  Watchlist watched = timer_alone;
  Time next_look = kNever;
  for (bool standing_in = false;;) {
    const bool timer_fired = watched.sleep_until(std::exchange(next_look, kNever));
    watched = timer_alone;
    const bool was_standing_in = std::exchange(standing_in, false);
    if (was_standing_in) --watchers_;
    if (timer_fired) takeover_.acknowledge();
    if (takeover_.attended()) {
      const Time woke = now();
      if (woke < takeover_.due()) {  // The caller is about, and need not be disturbed.
        next_look = takeover_.next_look(woke);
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
    lock_.let_others_in();
  }
  return false;
}

}  // namespace sennit::fabric
