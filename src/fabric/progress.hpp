// Who runs a domain's transports, and when. docs/progress.md has the whole picture.
//
// The caller's thread does, while it is in the library. Of the threads that wait, one is the driver: it spins, then
// sleeps on the transports' own descriptors. The others follow: each sleeps until what it waits for has come, or the
// driver has left. A driver that has waited long and is disturbed by other callers stands by: it follows, and is never
// asked to drive again. With no caller about, the helper thread stands in.
#pragma once

#include <condition_variable>
#include <functional>
#include <optional>

#include "base/intrusive_list.hpp"
#include "fabric/biased_lock.hpp"
#include "fabric/handoff_timer.hpp"
#include "fabric/progress_thread.hpp"
#include "fabric/ready_flag.hpp"
#include "fabric/spin_policy.hpp"
#include "fabric/transport_poller.hpp"

namespace sennit::fabric {

/// A borrowed predicate: whether a caller has what it came for. It is asked under the lock, by any thread.
class WaitPredicate {
 public:
  template <class Predicate>
  WaitPredicate(const Predicate& predicate)
      : predicate_(&predicate), ask_([](const void* self) { return (*static_cast<const Predicate*>(self))(); }) {}

  bool met() const { return ask_(predicate_); }

 private:
  const void* predicate_;
  bool (*ask_)(const void*);
};

/// Also the domain's lock, which all else here needs. Unlocking wakes the waiters whose goals were met meanwhile.
class Progress {
 public:
  /// A side job for the helper, which it runs without the lock whenever the descriptor is readable.
  struct SideTask {
    int descriptor;
    std::function<void(Progress&)> run;
  };

  explicit Progress(SideTask side_task);
  ~Progress();

  void lock() { lock_.lock(); }
  void unlock() {
    if (leader_ != nullptr || !followers_.empty()) [[unlikely]] {
      wake_waiters();
    }
    lock_.unlock();
  }

  TransportPoller& poller() { return poller_; }

  /// Before a post. The lanes' clock stands still while everyone sleeps, and operations take their ages from it.
  void wind_clock() {
    if (!handoff_.caller_in_charge()) [[unlikely]] {
      poller_.recent_time();
    }
  }
  /// After lanes were left notes. With `more`, they may wait for the next call.
  void posted(bool more = false);
  /// A bounded slice of work. Once the goal is met, what a reply could carry is held back for one.
  void poll(WaitPredicate predicate);
  /// The same for a caller that wants nothing in particular.
  void poll();
  /// Makes progress until the goal is met, and returns whether it was in time.
  bool wait(WaitPredicate predicate, Duration timeout);
  /// The caller is about to sleep elsewhere.
  void hand_over();
  /// Before a lane goes. A thread that sleeps on a socket keeps its port bound, even once it is closed.
  void recall_watchers();

 private:
  struct Follower {
    WaitPredicate predicate;
    bool standing_by;
    std::condition_variable_any turn{};
    ListHook<Follower> hook{};
  };
  struct Pass {
    bool busy;       ///< Something arrived, or more can be sent.
    bool satisfied;  ///< The goal is met.
  };

  Pass pass(Time now, WaitPredicate predicate, bool idle = false);
  void rest(SpinPolicy::Step step);
  void leave(Time now, bool with_results);
  /// Returns whether the goal was met in time, or nothing if the driver is in others' way.
  std::optional<bool> lead(WaitPredicate predicate, Time& now, Time deadline, Time long_after);
  /// Returns whether another caller came meanwhile.
  bool sleep_as_leader(Time now, Time deadline);
  void follow(WaitPredicate predicate, Time deadline, bool standing_by);
  void wake_waiters();
  void run_progress_thread(const SideTask& side_task);
  bool take_over(PollList& watched);

  BiasedLock lock_;
  TransportPoller poller_;
  HandoffTimer handoff_;
  SpinPolicy spin_;

  const WaitPredicate* leader_ = nullptr;  ///< The driver's goal, while there is a driver.
  bool leader_asleep_ = false;
  bool polled_since_sleep_ = false;  ///< They were run since the driver prepared its sleep, which may have undone that.
  ReadyFlag leader_event_;
  IntrusiveList<Follower, &Follower::hook> followers_;

  std::atomic<int> watchers_ = 0;  ///< Threads that sleep on the lanes' descriptors.
  bool stopping_ = false;
  std::optional<ProgressThread> progress_thread_;
};

}  // namespace sennit::fabric
