// Which thread runs a domain's transports, and when. docs/internals/architecture.md has the whole picture.
//
// The application's threads do, while they are in the library, by the leader/followers pattern. Of the threads that
// wait, one is the leader: it spins, and then sleeps on the transports' own descriptors. Each follower sleeps until its
// predicate holds or the leader has left. A thread that has waited long leads no more once other callers are at work.
// When no caller has come for about a millisecond, the progress thread takes over. This lies between libfabric's manual
// and automatic progress: it has the speed of the first and the guarantees of the second.
//
// The invariant is that some thread is always either polling the transports, asleep on their descriptors, or due to
// wake by the hand-off timer.
#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/duration_counts.hpp"
#include "base/fork.hpp"
#include "fabric/objects/ready_flag.hpp"
#include "fabric/progress/biased_lock.hpp"
#include "fabric/progress/followers.hpp"
#include "fabric/progress/handoff_timer.hpp"
#include "fabric/progress/progress_thread.hpp"
#include "fabric/progress/spin_policy.hpp"
#include "fabric/progress/transport_poller.hpp"
#include "messaging/rma/region_table.hpp"

namespace sennit::fabric {

/// Runs a domain's transports. It is also the domain's lock, which all its other methods need. Unlocking wakes the
/// waiters whose predicates were met meanwhile.
class Progress {
 public:
  /// A side task for the progress thread, which it runs without the lock whenever the descriptor is readable.
  struct SideTask {
    int descriptor;
    std::function<void(Progress&)> run;
  };

  /// Asked before each pass once an exit has begun. Returns until when the calling thread must make none.
  /// `leader_asleep` says that another thread is waiting in the library.
  using ExitHold = std::function<Time(Time now, bool leader_asleep)>;

  /// `on_replacements` is called before a pass if `unannounced_replacements` has changed. `regions` must outlive this
  /// object.
  Progress(SideTask side_task, ExitHold exit_hold, std::function<void()> on_replacements,
           const messaging::RegionTable& regions);
  ~Progress();

  /// Takes the domain's lock. Throws `Error` in a forked child, where it may be held by a thread that does not exist.
  void lock() {
    owner_.check();
    lock_.lock();
  }
  void unlock() {
    if (leader_ != nullptr || followers_.need_waking()) [[unlikely]] {
      wake_waiters();
    }
    lock_.unlock();
  }

  bool inherited() const { return owner_.inherited(); }
  TransportPoller& poller() { return poller_; }

  /// Refreshes the rough clock from which operations take their ages, if it has stood still while everyone slept. Call
  /// it before a post.
  void wind_clock() {
    if (!clock_is_wound()) [[unlikely]] {
      poller_.recent_time();
    }
  }
  bool clock_is_wound() const { return handoff_.caller_in_charge(); }
  /// Sends what a post has queued. With `more`, that may wait for the next call.
  void posted(bool more = false) {
    wind_clock();
    if (more) {
      poller_.more_follows();
    } else {
      poller_.transmit_posted();
    }
    polled_since_sleep_ = true;
    if (leader_ == nullptr) handoff_.posted(poller_.clock());
  }
  /// Does a bounded slice of receiving and sending. Once the predicate is met, ACKs that a reply could carry are held
  /// back.
  void poll(WaitPredicate predicate);
  /// Does a bounded slice of receiving and sending, for a caller that waits for nothing in particular.
  [[gnu::noinline]] void poll();
  /// Makes progress until the predicate is met, and returns whether it was in time. If `queues` are given, the
  /// predicate must become true only with a change to one of them.
  [[gnu::noinline]] bool wait(WaitPredicate predicate, Duration timeout, std::span<WaitQueue* const> queues = {});
  bool wait(WaitPredicate predicate, Duration timeout, WaitQueue& queue) {
    return wait(predicate, timeout, std::array{&queue});
  }
  /// Says that the next wait is not worth spinning for.
  void expect_long_wait() { spin_.forgo_allowance(); }
  /// Lets the progress thread take over at once, because the caller is about to sleep outside the library.
  void hand_over();
  /// Wakes the threads that sleep on the transports' descriptors. Call it before destroying a transport, since such a
  /// thread would keep a closed socket's port bound.
  void recall_watchers();
  /// Has `ring` called before the first pass after this time. It replaces the last alarm.
  void set_alarm(Time time, std::function<void()> ring);
  bool has_alarm() const { return alarm_time_ != kNever; }
  bool has_waiters() const { return leader_ != nullptr || !followers_.empty(); }
  /// Call when `ExitHold` may give another answer than last time.
  void reconsider_hold();
  /// How much of the time from `from` to `now` a caller is known to have spent in the library with nothing to do: in
  /// the wait that it is in, or else in its last offer of its core.
  Duration idle_between(Time from, Time now) const;
  /// How long the program's threads have been in each call of `wait` that could block.
  const DurationCounts& waits() const { return waits_; }
  /// When a thread of the program was last seen to wait or poll during the exit, in any domain.
  static Time last_call_at_exit();

 private:
  struct Pass {
    bool busy;       ///< Whether something arrived in the pass, or more can be sent.
    bool satisfied;  ///< Whether the caller's predicate is met after the pass.
  };

  Time held_until(Time now) const;
  Pass pass(Time now, WaitPredicate predicate, bool idle = false);
  [[gnu::noinline]] void rest(SpinPolicy::Step step);
  [[gnu::noinline]] void ring_alarm();
  void leave(Time now);
  /// Waits as the leader. Returns whether the predicate was met in time, or nothing if it steps down because it is in
  /// other callers' way.
  std::optional<bool> lead(WaitPredicate predicate, Time& now, Time deadline, Time long_after);
  /// Sleeps on the transports' descriptors without the lock. Returns whether another caller came in meanwhile.
  [[gnu::noinline]] bool sleep_as_leader(Time now, Time deadline);
  [[gnu::noinline]] void wake_waiters();
  void run_progress_thread(const SideTask& side_task);
  bool take_over(PollList& watched);
  /// Whether a caller has yielded its core, and no other thread waits in the library meanwhile.
  bool waits_only_for_core() const { return yielding_ != 0 && followers_.empty(); }

  const OwningProcess owner_;
  BiasedLock lock_;
  TransportPoller poller_;
  HandoffTimer handoff_;
  SpinPolicy spin_;

  const WaitPredicate* leader_ = nullptr;  ///< The leader's predicate, while there is a leader.
  bool leader_asleep_ = false;
  bool leader_yielded_ = false;  ///< Whether it has offered its core. The progress thread stands in if that takes long.
  /// Whether the transports have been run since the leader prepared to sleep, which may have undone that preparation.
  bool polled_since_sleep_ = false;
  ReadyFlag leader_event_;
  Followers followers_;

  std::atomic<int> watchers_ = 0;  ///< How many threads are asleep on the transports' descriptors.
  /// How many callers have yielded their core inside the library, and will go on when they get it back.
  std::atomic<int> yielding_ = 0;
  Time last_offer_began_{}, last_offer_ended_{};
  Time alarm_time_ = kNever;
  std::function<void()> alarm_;
  bool stopping_ = false;
  const ExitHold exit_hold_;
  const std::function<void()> on_replacements_;
  const messaging::RegionTable& regions_;
  std::uint32_t replacements_seen_ = 0;  ///< The value of `unannounced_replacements` at the last pass.
  DurationCounts waits_;
  std::optional<ProgressThread> progress_thread_;
};

}  // namespace sennit::fabric
