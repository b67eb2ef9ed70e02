#include "providers/shm/background_close.hpp"

#include <pthread.h>

#include <mutex>
#include <new>
#include <vector>

#include "base/library_thread.hpp"

namespace sennit::shm {
namespace {

constexpr std::size_t kMostThreads = 32;

class Closers {
 public:
  /// Made without allocating, since destructors call this. Never destroyed, since a blocked thread may outlive `main`.
  static Closers& of_process() {
    alignas(Closers) static std::byte storage[sizeof(Closers)];
    static Closers* const closers = [] {
      pthread_atfork(nullptr, nullptr, [] { new (storage) Closers; });  // A child has none of the threads.
      return new (storage) Closers;
    }();
    return *closers;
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
  void run() {
    std::unique_lock locked(mutex_);
    while (!waiting_.empty()) {
      const int file = waiting_.back();
      waiting_.pop_back();
      locked.unlock();
      ::close(file);
      locked.lock();
    }
    --threads_;
  }

  std::mutex mutex_;
  std::vector<int> waiting_;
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
