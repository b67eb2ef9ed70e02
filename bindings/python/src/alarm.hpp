#pragma once

#include <sys/eventfd.h>
#include <unistd.h>

#include <cstdint>
#include <deque>
#include <optional>

#include "sennit/status.hpp"

namespace sennit::python {

/// Tells one event loop which of its tasks to wake, from any thread and without running Python code. Needs the GIL.
class Alarm {
 public:
  /// The loop's own number for one sleep of one task.
  using Token = std::uint64_t;

  Alarm() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (descriptor_ < 0) throw Error(Errc::out_of_resources, "no descriptor is left for the event loop to sleep on");
  }
  Alarm(const Alarm&) = delete;
  ~Alarm() { close(descriptor_); }

  /// Readable while there is a `first`.
  int descriptor() const { return descriptor_; }

  void ring(Token token) {
    rung_.push_back(token);
    if (rung_.size() == 1) eventfd_write(descriptor_, 1);
  }
  /// It stays until `pop`, so that an exception from a signal's handler loses no wake-up.
  std::optional<Token> first() const { return rung_.empty() ? std::nullopt : std::optional(rung_.front()); }
  void pop() {
    if (rung_.empty()) return;
    rung_.pop_front();
    if (eventfd_t count = 0; rung_.empty()) eventfd_read(descriptor_, &count);
  }

 private:
  int descriptor_;
  std::deque<Token> rung_;
};

}  // namespace sennit::python
