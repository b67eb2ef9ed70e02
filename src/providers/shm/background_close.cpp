#include "providers/shm/background_close.hpp"

#include <pthread.h>

#include <deque>
#include <mutex>

#include "base/library_thread.hpp"

namespace sennit::shm {
namespace {

constexpr std::size_t kMostThreads = 32;

class Closers {
 public:
  /// Never destroyed, since a blocked thread may outlive `main`.
  static Closers& of_process() {
    static const bool renewed_after_fork = pthread_atfork(nullptr, nullptr, [] { instance() = new Closers; }) == 0;
    static_cast<void>(renewed_after_fork);
    return *instance();
  }

  void add(int file) {
    const std::scoped_lock locked(mutex_);
    waiting_.push_back(file);
    if (threads_ == kMostThreads) return;
    start_library_thread("sennit-close", [this] { run(); }).detach();
    ++threads_;
  }

  bool backlogged() {
    const std::scoped_lock locked(mutex_);
    return waiting_.size() >= kMostThreads;
  }

 private:
  static Closers*& instance() {
    static auto* closers = new Closers;
    return closers;
  }

  void run() {
    std::unique_lock locked(mutex_);
    while (!waiting_.empty()) {
      const int file = waiting_.front();
      waiting_.pop_front();
      locked.unlock();
      ::close(file);
      locked.lock();
    }
    --threads_;
  }

  std::mutex mutex_;
  std::deque<int> waiting_;
  std::size_t threads_ = 0;
};

}  // namespace

void close_in_background(FileDescriptor file) noexcept try {
  const int number = file.release();
  Closers::of_process().add(number);
} catch (const std::exception&) {
  // Without a thread it waits for the next one, and without memory it stays open. Either is better than blocking.
}

bool background_close_is_backlogged() { return Closers::of_process().backlogged(); }

}  // namespace sennit::shm
