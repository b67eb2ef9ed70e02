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

  /// A caller has made progress. `holding_back`: it leaves something unsent.
  void served(Time now, bool holding_back = false) {
    served_at_.store(now, std::memory_order_relaxed);
    held_at_.store(holding_back ? now : kNever, std::memory_order_relaxed);
    if (!caller_in_charge()) resume_caller();
  }
  /// A caller has posted. That takes nothing in, so however long it goes on, it does not keep the progress thread away.
  void posted(Time now, bool holding_back) {
    if (!caller_in_charge()) return served(now, holding_back);
    if (holding_back) held_at_.store(now, std::memory_order_relaxed);
  }
  /// Nobody relies on a caller's return any more: the timer is to fire at `when`.
  void take_over(Time when);

  // For the progress thread, which need not hold it.

  int descriptor() const { return timer_.get(); }
  void acknowledge();
  /// Whether a caller has been here since the last `take_over`.
  bool caller_in_charge() const { return caller_in_charge_.load(); }
  /// When the caller will have been away for too long, unless it comes back.
  Time due() const;
  /// When to look at `due` again.
  Time next_look(Time now);
  /// The same, for a caller that is overdue only because it has lost its core inside the library.
  Time next_look_after_preemption(Time now);
  /// The progress thread is taking over from a caller that stayed away.
  void note_absence(Time now);

 private:
  Duration shrink_gap();
  [[gnu::noinline]] void resume_caller();
  void set(Time when);

  FileDescriptor timer_;
  bool armed_ = false;
  std::atomic<bool> caller_in_charge_ = false;
  std::atomic<Time> served_at_{};
  std::atomic<Time> held_at_ = kNever;
  std::atomic<Duration> least_gap_{};  ///< Between looks. Only the progress thread writes it.
  Time wary_until_{};                  ///< The progress thread's own.
};

}  // namespace sennit::fabric
