// Tells the progress thread when the application has left the library. A caller only stores the time of each visit. The
// progress thread sleeps until the last visit that it knows of would be too long ago, and then looks again, without the
// lock. So beside a busy caller it wakes about once a millisecond, and the caller makes no system call for it: moving a
// kernel timer costs 13 µs in a virtual machine.
//
// Where processes outnumber cores, those wake-ups add up, and mostly find a caller that is in the library and waiting
// for its core. Each such find doubles the gap between looks, and any other halves it. See journal/takeover.md.
#pragma once

#include <atomic>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class HandoffTimer {
 public:
  HandoffTimer();

  // For callers, who hold the lock.

  /// Call when an application thread has made progress. `holding_back` is true if it leaves something unsent.
  void served(Time now, bool holding_back = false) {
    served_at_.store(now, std::memory_order_relaxed);
    held_at_.store(holding_back ? now : kNever, std::memory_order_relaxed);
    if (!caller_in_charge()) resume_caller();
  }
  /// Call when an application thread has posted. A post reads no arrivals, so it does not put off the progress thread's
  /// takeover.
  void posted(Time now, bool holding_back) {
    if (!caller_in_charge()) return served(now, holding_back);
    if (holding_back) held_at_.store(now, std::memory_order_relaxed);
  }
  /// Records that no application thread is expected back, and sets the timer to wake the progress thread at `when`.
  void take_over(Time when);

  // For the progress thread, which need not hold it.

  int descriptor() const { return timer_.get(); }
  void acknowledge();
  /// Whether an application thread has been in the library since the last `take_over`.
  bool caller_in_charge() const { return caller_in_charge_.load(); }
  /// When the progress thread should take over, unless the application comes back before then.
  Time due() const;
  /// When the progress thread should next wake to check `due`.
  Time next_look(Time now);
  /// When the progress thread should next wake, if the application is overdue only because it has lost its core inside
  /// the library.
  Time next_look_after_preemption(Time now);
  /// Call when the progress thread takes over from an application that stayed away.
  void note_absence(Time now);

 private:
  Duration shrink_gap();
  [[gnu::noinline]] void resume_caller();
  void set(Time when);

  FileDescriptor timer_;
  Time alarm_ = kNever;
  bool armed_ = false;
  std::atomic<bool> caller_in_charge_ = false;
  std::atomic<Time> served_at_{};
  std::atomic<Time> held_at_ = kNever;
  /// The least time between two wake-ups of the progress thread. It doubles whenever that finds a preempted caller, and
  /// else halves.
  std::atomic<Duration> least_gap_{};
  /// Until when the progress thread wakes more often, because the application lately went away with something held
  /// back.
  Time wary_until_{};
};

}  // namespace sennit::fabric
