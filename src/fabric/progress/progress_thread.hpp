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

 private:
  std::jthread thread_;
};

}  // namespace sennit::fabric
