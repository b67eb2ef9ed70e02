#pragma once

#include <functional>
#include <thread>

namespace sennit::fabric {

/// A thread of the library's own: named, and deaf to the application's signals. The destructor joins it.
class HelperThread {
 public:
  /// Throws `Error` if no thread can be made.
  explicit HelperThread(std::function<void()> body);

  static bool is_current();

 private:
  std::jthread thread_;
};

}  // namespace sennit::fabric
