#pragma once

#include <array>
#include <mutex>
#include <thread>
#include <utility>

namespace sennit::plugin::open_mpi {

/// The lock that Open MPI lacks under MPI_THREAD_MULTIPLE. The thread that makes, starts or frees a request of
/// `pml/cm` and the thread that completes it change the same fields, so both hold this. No holder waits for a peer.
class RequestLock {
 public:
  /// Call in the main thread, before any other uses MPI. Until then the queue takes no lock.
  static void enable() { is_enabled_ = is_main_thread_ = true; }
  static bool is_enabled() { return is_enabled_; }

  /// Holds the lock for a scope. A completion's callback may call MPI, so a thread can hold it more than once.
  class Guard {
   public:
    Guard() { lock(); }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { unlock(); }
  };

  /// Call as a read of the queue returns entries. Open MPI 4 runs their callbacks, and then always reads again.
  static void hold_until_next_read() { hold(awaits_read_); }
  static void note_read() { release(awaits_read_); }

  /// Takes the lock for a read of Open MPI 5, unless another thread has it. That one may be polling for an answer, as
  /// in the first send in a session's communicator, and could not while this reader waited with the lock of the queue.
  static bool try_hold_for_read() {
    if (depth_ == 0 && !mutex_.try_lock()) return false;
    ++depth_;
    awaits_read_ = true;
    return true;
  }
  /// The context for an entry that ends such a hold: Open MPI 5 reads only once for each poll. It takes the context for
  /// part of a request, and calls a pointer near it.
  static void* context_that_releases() {
    using Callback = int (*)(void* entry, void* request);
    static auto request = [] {
      std::array<Callback, 64> callbacks{};
      callbacks.fill([](void*, void*) {
        note_read();
        return 0;
      });
      return callbacks;
    }();
    return &request[request.size() / 2];
  }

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

}  // namespace sennit::plugin::open_mpi
