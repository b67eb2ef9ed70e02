#include "bindings/libfabric/mpi/pause_watch.hpp"

#include <utility>

#include "src/base/clock.hpp"
#include "src/base/library_thread.hpp"

namespace sennit::plugin {

PauseWatch::PauseWatch(Duration length) : length_(length), ran_at_(now()) {
  thread_ = start_library_thread("sennit-pauses", [this] {
    std::unique_lock lock(mutex_);
    while (!ending_.wait_for(lock, length_ / 8, [this] { return is_ending_; })) read_the_clock();
  });
}

PauseWatch::~PauseWatch() {
  const std::lock_guard lock(mutex_);
  is_ending_ = true;
  ending_.notify_one();
}

bool PauseWatch::take_pause() {
  const std::lock_guard lock(mutex_);
  read_the_clock();  // The caller may have woken before the thread.
  return std::exchange(has_paused_, false);
}

void PauseWatch::read_the_clock() {
  const Time before = std::exchange(ran_at_, now());
  has_paused_ |= ran_at_ - before > length_;
}

}  // namespace sennit::plugin
