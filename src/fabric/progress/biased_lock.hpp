// A biased lock, as in HotSpot (Dice, Moir and Scherer, "Quickly Reacquirable Locks"): it costs its usual holder no
// atomic instruction.
//
// An atomic instruction waits for the stores before it, and after a send over shared memory those are on their way to
// another core. So the first thread to take the lock many times in a row becomes its bias owner, for good, and then
// enters by a plain store and a plain load. Any other thread takes a mutex, revokes the bias, and has the kernel order
// the owner's two accesses (membarrier). Another streak earns the bias back. The invariant is that the owner is never
// inside while another thread holds the lock. See journal/progress.md.
//
// The mutex is eventually fair, as Go's is: a thread that keeps taking it while another waits steps aside after a time.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/clock.hpp"

namespace sennit::fabric {

class BiasedLock {
 public:
  BiasedLock();

  void lock() {
    if (bias_owner_.load(std::memory_order_relaxed) == __builtin_thread_pointer()) [[likely]] {
      owner_inside_.store(1, std::memory_order_relaxed);
      std::atomic_signal_fence(std::memory_order_seq_cst);
      if (biased_.load(std::memory_order_acquire)) [[likely]] {
        return;
      }
      leave_as_owner();
    }
    lock_mutex();
  }

  void unlock() {
    if (!mutex_held_.load(std::memory_order_relaxed)) [[likely]] {
      leave_as_owner();
    } else {
      mutex_held_.store(false, std::memory_order_relaxed);
      mutex_.unlock();
    }
  }

  /// Whether some thread seems to hold the lock. It is only a hint, for a caller that would rather not wait.
  bool seems_held() const {
    return owner_inside_.load(std::memory_order_relaxed) != 0 || mutex_held_.load(std::memory_order_relaxed);
  }

  /// If another thread waits for the lock, lets it have a turn and then takes the lock again. A holder that stays long
  /// calls it.
  void let_others_in() {
    if (contenders_.load(std::memory_order_relaxed) != 0) [[unlikely]] {
      step_aside();
    }
  }

 private:
  void leave_as_owner() {
    owner_inside_.store(0, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (!biased_.load(std::memory_order_relaxed)) [[unlikely]] {
      wake_revoker();
    }
  }
  [[gnu::noinline]] void wake_revoker();
  [[gnu::noinline]] void lock_mutex();
  bool spin_for_mutex();
  void revoke_bias();
  void count_streak();
  bool has_overtaken_for_long();
  [[gnu::noinline]] void step_aside();

  std::atomic<void*> bias_owner_ = nullptr;
  /// 1 while the bias owner holds the lock without the mutex, else 0. A thread that revokes the bias sleeps on it as a
  /// futex.
  std::atomic<std::uint32_t> owner_inside_ = 0;
  std::atomic<bool> biased_ = false;
  std::atomic<bool> revoking_ = false;
  std::atomic<std::uint32_t> contenders_ = 0;
  /// How often the lock has been taken through the mutex. A holder that steps aside sleeps on it as a futex.
  std::atomic<std::uint32_t> turns_ = 0;

  // The holder's.
  std::atomic<bool> mutex_held_ = false;
  std::atomic<int> progress_core_ =
      -1;  ///< The core on which the last holder took the mutex, if that is a progress thread.
  bool stepped_aside_ = false;
  void* last_holder_ = nullptr;
  std::uint32_t streak_ = 0;
  /// Since when the last holder has found another thread waiting at each of its turns, or `kNever` if it has not.
  Time overtaking_since_ = kNever;

  const bool can_bias_;
  std::mutex mutex_;
};

}  // namespace sennit::fabric
