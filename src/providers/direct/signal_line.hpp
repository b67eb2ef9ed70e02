#pragma once

#include <sys/eventfd.h>

#include <atomic>

#include "base/cache_line.hpp"
#include "base/file_descriptor.hpp"
#include "base/uncancelable.hpp"

namespace sennit::direct {

/// A doorbell, or an interrupt: one side raises it, the other sleeps on it. It costs a system call only while armed.
class SignalLine {
 public:
  int descriptor() const { return event_.get(); }

  /// Makes the next `raise` wake the descriptor. The sleeper must then look for work once more before it sleeps.
  void arm() {
    if (unread_.load() > 0) {
      const Uncancelable uncancelable;
      eventfd_t count = 0;
      if (::eventfd_read(event_.get(), &count) == 0) unread_ -= count;
    }
    armed_ = true;
  }
  void disarm() {
    if (armed_.load(std::memory_order_relaxed)) armed_ = false;
  }

  void raise() {
    if (!armed_.load() || !armed_.exchange(false)) return;
    ++unread_;
    const Uncancelable uncancelable;
    ::eventfd_write(event_.get(), 1);
  }

 private:
  FileDescriptor event_ = own_or_throw(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an event descriptor");
  alignas(kCacheLine) std::atomic<bool> armed_ = false;
  std::atomic<eventfd_t> unread_ = 0;
};

}  // namespace sennit::direct
