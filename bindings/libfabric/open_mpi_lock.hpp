#pragma once

#include <mutex>
#include <thread>
#include <utility>

namespace sennit::plugin {

/// The lock that Open MPI 4 lacks under MPI_THREAD_MULTIPLE. The thread that makes, starts or frees a request of
/// `pml/cm` and the thread that completes it change the same fields, so both hold this. No holder waits for a peer.
class OpenMpiLock {
 public:
  /// Call in the main thread, before any other uses MPI. Until then the queue takes no lock.
  static void enable() { is_enabled_ = is_main_thread_ = true; }

  /// Holds the lock for a scope. A completion's callback may call MPI, so a thread can hold it more than once.
  class Guard {
   public:
    Guard() { lock(); }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { unlock(); }
  };

  /// Call as a read of the queue returns entries. Open MPI runs their callbacks, and then always reads again.
  static void hold_until_next_read() { hold(awaits_read_); }
  static void note_read() { release(awaits_read_); }

  /// For a blocking send, which must not hold the lock while it waits.
  static void hold_until_next_send() { hold(awaits_send_); }
  static void note_send() { release(awaits_send_); }

  static bool is_held() { return depth_ != 0; }

  /// Whether this thread's inject must pass the limit on copies. A safe program's send may wait only behind those of
  /// its own thread, so the limit is left to one thread, and only while that does not hold up the others.
  static bool forbids_waiting() { return is_enabled_ && (!is_main_thread_ || is_held()); }

 private:
  // It does not sleep: a reader that waits here has the lock of Open MPI's queue, so nobody else can poll.
  static void lock() {
    if (depth_++ != 0) return;
    while (!mutex_.try_lock()) std::this_thread::yield();
  }
  static void unlock() {
    if (--depth_ == 0) mutex_.unlock();
  }
  static void hold(bool& is_holding) {
    if (is_enabled_ && !std::exchange(is_holding, true)) lock();
  }
  static void release(bool& is_holding) {
    if (is_enabled_ && std::exchange(is_holding, false)) unlock();
  }

  static inline bool is_enabled_ = false;
  static inline constinit std::mutex mutex_;
  static inline constinit thread_local int depth_ = 0;
  static inline constinit thread_local bool is_main_thread_ = false;
  static inline constinit thread_local bool awaits_read_ = false, awaits_send_ = false;
};

}  // namespace sennit::plugin
