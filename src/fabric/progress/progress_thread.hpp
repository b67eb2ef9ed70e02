#pragma once

#include <functional>
#include <thread>

namespace sennit::fabric {

/// A domain's progress thread, which the lock must be able to tell from the application's threads. The destructor joins
/// it.
class ProgressThread {
 public:
  /// Starts the thread, which runs `body`. Throws `Error` if it cannot be started.
  explicit ProgressThread(std::function<void()> body);

  static bool is_current();
  /// Chooses whether this thread, which must be a progress thread, takes a busy core when it wakes. Otherwise it runs
  /// once a core is idle or yielded, or a time slice has ended. It does nothing unless the thread has the ordinary
  /// policy.
  static void set_preempting(bool preempting);

 private:
  std::jthread thread_;
};

}  // namespace sennit::fabric
