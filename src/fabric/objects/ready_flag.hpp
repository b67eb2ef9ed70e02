#pragma once

#include <sys/eventfd.h>

#include "base/file_descriptor.hpp"
#include "base/uncancelable.hpp"
#include "fabric/progress/wait_queue.hpp"

namespace sennit::fabric {

/// A boolean that can be slept on: its descriptor is readable while it is raised. Until somebody asks for the
/// descriptor there is none, and changes cost no system call.
class ReadyFlag {
 public:
  void raise() {
    waiters_.changed();
    if (!std::exchange(raised_, true) && event_) [[unlikely]] {
      const Uncancelable uncancelable;
      eventfd_write(event_.get(), 1);
    }
  }

  void lower() {
    if (!std::exchange(raised_, false) || !event_) return;
    const Uncancelable uncancelable;
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
  }

  int descriptor() {
    if (!event_)
      event_ = own_or_throw(eventfd(raised_ ? 1 : 0, EFD_CLOEXEC | EFD_NONBLOCK), "make an event descriptor");
    return event_.get();
  }

  /// The threads that sleep in the library, not on the descriptor. Every `raise` counts as a change for them.
  WaitQueue& waiters() { return waiters_; }

 private:
  WaitQueue waiters_;
  FileDescriptor event_;
  bool raised_ = false;
};

}  // namespace sennit::fabric
