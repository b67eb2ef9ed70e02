#include "providers/shm/background_close.hpp"

#include <pthread.h>

#include <array>
#include <mutex>
#include <new>

#include "base/library_thread.hpp"

namespace sennit::shm {
namespace {

constexpr std::size_t kMostThreads = 32;
// No connection is made or accepted long before this, so only the descriptors that a holder of the key passes can reach
// it.
constexpr std::size_t kMostWaiting = 4096;

class Closers {
 public:
  /// The process's one instance. It is made without allocating, since destructors call this, and never destroyed, since
  /// a blocked thread may outlive `main`.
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
    if (count_ == waiting_.size()) return;  // It stays open, which is better than blocking.
    waiting_[count_++] = file;
    if (threads_ == kMostThreads) return;
    start_library_thread("sennit-close", [this] { run(); }).detach();
    ++threads_;
  }

  bool backlogged() {
    const std::scoped_lock locked(mutex_);
    return count_ >= kMostThreads;
  }

 private:
  void run() {
    std::unique_lock locked(mutex_);
    while (count_ != 0) {
      const int file = waiting_[--count_];
      locked.unlock();
      ::close(file);
      locked.lock();
    }
    --threads_;
  }

  std::mutex mutex_;
  std::array<int, kMostWaiting> waiting_{};
  std::size_t count_ = 0;
  std::size_t threads_ = 0;
};

}  // namespace

void close_in_background(FileDescriptor file) noexcept try {
  const int number = file.release();
  Closers::of_process().add(number);
} catch (const std::exception&) {
  // No thread could be started, so it waits for the next one.
}

bool background_close_is_backlogged() { return Closers::of_process().backlogged(); }

}  // namespace sennit::shm
