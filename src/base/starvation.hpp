// Tells a process that only waits for a core from one that is paused, by asking the kernel.
//
// On a crowded core a process can be silent for many seconds: one of its threads is preempted while it holds a lock,
// the library's or the kernel's, and the thread that would answer sleeps on that. It is *starved* if one thread has
// been runnable all the time between two looks, and the whole process has had under a sixteenth of a core meanwhile.
// One that is stopped, frozen, stuck in a driver, or spinning on a core of its own is not. See
// journal/starved-processes.md.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "sennit/time.hpp"

namespace sennit {

/// Starvation excuses a silence for at most so many peer timeouts, so that no wait is endless.
inline constexpr int kTimeoutsOfStarvation = 2;

/// What all threads of the process have used. Nothing if it cannot be seen from here, or is the caller.
std::optional<Duration> processor_time_of(pid_t process);

/// What the kernel says of a process that has a runnable thread.
struct Runnable {
  std::uint64_t spell;      ///< Names that thread, and changes whenever it has slept. It is not 0.
  Duration processor_time;  ///< Of the whole process, since it began.
};

/// Nothing if the process has no runnable thread, has been told to stop or die, cannot be seen from here, or is the
/// caller. It names the `last_spell` if that still lasts, and else the next thread in turn, so that one which keeps
/// waking does not hide one that never sleeps.
std::optional<Runnable> runnable_state(pid_t process, std::uint64_t last_spell = 0);

/// The last look at one process. It starts as zeros, and may lie in memory that several observers share.
class StarvationCheck {
 public:
  /// Takes another look, and returns whether the process has been starved since the last.
  bool is_starved(const std::optional<Runnable>& state, Time now) {
    const Runnable seen = state.value_or(Runnable{});
    const Duration passed = now - looked_at_.exchange(now);
    const Duration used = seen.processor_time - processor_time_.exchange(seen.processor_time);
    return spell_.exchange(seen.spell) == seen.spell && state && used * kRivalsForCore < passed;
  }
  std::uint64_t spell() const { return spell_; }
  Time looked_at() const { return looked_at_; }

 private:
  static constexpr int kRivalsForCore = 16;

  std::atomic<std::uint64_t> spell_;
  std::atomic<Duration> processor_time_;
  std::atomic<Time> looked_at_;
};

}  // namespace sennit
