#pragma once

#include "sennit/time.hpp"

namespace sennit {

/// Calls an application's `OnWait`, and lets other calls find out that they are being made from one.
class InOnWait {
 public:
  static void call(const OnWait& on_wait) {
    if (!on_wait) return;
    const InOnWait mark;
    on_wait();
  }
  static bool this_thread() { return depth > 0; }

 private:
  InOnWait() { ++depth; }
  ~InOnWait() { --depth; }

  static inline thread_local int depth = 0;  ///< How many of this thread's calls are in their `OnWait`.
};

}  // namespace sennit
