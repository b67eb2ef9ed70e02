// Tells the progress thread when the application has left the library. A caller only stores the time of each visit. The
// progress thread sleeps until the last visit that it knows of would be too long ago, and then looks again, without the
// lock.
//
// In a virtual machine a look costs some rank's core about 30 µs, for which the whole of a lock-step job then waits,
// and moving a kernel timer costs 13. So the timer is only ever moved to an earlier time. And a caller that keeps
// coming back earns slack, which is the least gap between looks. It earns no more than the looks would have cost, and
// every absence takes its own length away again. The slack is not used once peers access the domain's memory: they need
// no call of ours for that, so nothing that the caller has done says when one will be kept waiting.
//
// Where processes outnumber cores, the looks mostly find a caller that is in the library and waiting for its core. Each
// such find doubles the gap between looks, and any other halves it. Nor do looks come sooner than the core has lately
// come back. See journal/takeover.md and journal/dense-steps.md.
#pragma once

#include <atomic>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class HandoffTimer {
 public:
  /// How long the application may stay out of the library before the progress thread should take over.
  static constexpr Duration kAbsence = std::chrono::milliseconds(1);
  /// A caller that holds the lock at every look for longer than this is more likely busy with calls that make no
  /// progress. One that has yielded its core for longer may not get it back in time for its peers.
  static constexpr Duration kLongestPreemption = std::chrono::milliseconds(250);

  HandoffTimer();

  // For callers, who hold the lock.

  /// Call when an application thread has made progress.
  void served(Time now) {
    if (now > due() || !caller_in_charge()) [[unlikely]] {
      return came_back(now);
    }
    served_at_.store(now, std::memory_order_relaxed);
  }
  /// Call when an application thread has posted. A post reads no arrivals, so it does not put off the progress thread's
  /// takeover.
  void posted(Time now) {
    if (!caller_in_charge()) came_back(now);
  }
  /// Call when an application thread has got back the core that it yielded.
  void waited_for_core(Duration length);
  /// Records that no application thread is expected back, and sets the timer to wake the progress thread by `when`.
  void take_over(Time when);
  /// Call when the application says that it leaves. It then loses its slack, and is not expected back soon.
  void hand_over(Time now);
  /// Whether the application's last absence was short, and this one is so far.
  bool caller_back_soon(Time now) const;

  // For the progress thread, which need not hold it.

  int descriptor() const { return timer_.get(); }
  void acknowledge();
  /// Whether an application thread has been in the library since the last `take_over`.
  bool caller_in_charge() const { return caller_in_charge_.load(); }
  /// When the progress thread should take over, unless the application comes back before then.
  Time due() const { return served_at_.load(std::memory_order_relaxed) + kAbsence; }
  /// When the progress thread should next wake to check `due`.
  Time next_look(Time now, bool may_use_slack = true);
  /// When the progress thread should next wake, if the application is overdue only because it has lost its core inside
  /// the library.
  Time next_look_after_preemption(Time now);
  /// Call when the progress thread takes over from an application that stayed away.
  void note_absence() { shrink_gap(); }

 private:
  Duration slack(Time now) const;
  Duration shrink_gap();
  [[gnu::noinline]] void came_back(Time now);
  void wake_by(Time when);

  FileDescriptor timer_;
  Time alarm_ = kNever;  ///< The time to which the timer was last set.
  std::atomic<bool> caller_in_charge_ = false;
  std::atomic<Time> served_at_{};
  /// From when the application has been earning slack. Each absence moves it forwards.
  std::atomic<Time> earning_since_{};
  Duration last_absence_ = kForever;
  /// The least time between two wake-ups of the progress thread. It doubles whenever that finds a preempted caller, and
  /// else halves.
  std::atomic<Duration> least_gap_{};
};

}  // namespace sennit::fabric
