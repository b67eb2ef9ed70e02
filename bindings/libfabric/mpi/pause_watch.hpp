// Notices that this whole process has been stopped. A thread of the program cannot tell that from a time in which it
// has computed, so this one does nothing but read the clock.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "sennit/time.hpp"

namespace sennit::plugin {

class PauseWatch {
 public:
  /// Every pause of over `length` is noticed, and none of under seven eighths of it.
  explicit PauseWatch(Duration length);
  PauseWatch(const PauseWatch&) = delete;
  ~PauseWatch();

  /// Whether there has been such a pause since the last call.
  bool take_pause();

 private:
  void read_the_clock();

  const Duration length_;
  std::mutex mutex_;
  std::condition_variable ending_;
  Time ran_at_;
  bool has_paused_ = false, is_ending_ = false;
  std::jthread thread_;
};

}  // namespace sennit::plugin
