#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace sennit::plugin {

/// The reads of the queue of `mtl/ofi`. They tell when Open MPI has done all that it does for the completions which it
/// has read. One thread at a time reads the queue and acts on the entries, under a lock. So it has done so for any
/// entry once a later read has begun.
class OpenMpiPolls {
 public:
  using Progress = void (*)();

  /// From now on this thread calls `progress`, unless that is null, before each read. Returns what it called until now.
  static Progress precede_with(Progress progress) { return std::exchange(preceding_, progress); }

  /// Call as a read begins.
  static void note() {
    if (const Progress progress = precede_with(nullptr)) {  // It reads too.
      progress();
      precede_with(progress);
    }
    last_poller_.store(&this_thread_, std::memory_order_release);
    count_.store(count_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  /// Calls `progress` until no other thread can still be acting on an entry whose effects this thread has seen.
  static void await_callbacks(Progress progress) {
    const std::uint64_t seen = count_;
    while (seen != 0 && count_ == seen && last_poller_ != &this_thread_) progress();
  }

 private:
  static inline constinit thread_local Progress preceding_ = nullptr;
  static inline constinit thread_local char this_thread_ = 0;
  static inline std::atomic<const char*> last_poller_;
  static inline std::atomic<std::uint64_t> count_;
};

}  // namespace sennit::plugin
