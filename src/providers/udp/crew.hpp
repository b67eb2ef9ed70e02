#pragma once

#include <atomic>
#include <vector>

#include "base/clock.hpp"
#include "base/library_thread.hpp"

namespace sennit::udp {

/// Threads that join in a piece of the caller's work if they come in time. The caller waits only for those that did.
class Crew {
 public:
  explicit Crew(std::size_t size) : size_(size) {}
  ~Crew() {
    stopping_ = true;
    ++round_;
    round_.notify_all();
  }

  void run(const std::function<void(std::size_t)>& work) {
    while (threads_.size() + 1 < size_)
      threads_.push_back(start_library_thread("sennit-lane", [this, lane = threads_.size() + 1] { serve(lane); }));
    work_ = &work;
    door_ |= kOpen;
    ++round_;
    round_.notify_all();
    work(0);
    door_ &= ~kOpen;
    for (int spins = 0; door_ != 0; ++spins) {
      if (spins > 100'000) std::this_thread::yield();
    }
  }

 private:
  static constexpr std::uint32_t kOpen = 1U << 31;
  static constexpr Duration kSpin = std::chrono::microseconds(200);

  void serve(std::size_t lane) {
    for (int seen = 0; !stopping_;) {
      for (const Time until = now() + kSpin; round_ == seen && now() < until;) continue;
      round_.wait(seen);
      seen = round_;
      std::uint32_t door = door_;
      while ((door & kOpen) != 0 && !door_.compare_exchange_weak(door, door + 1)) continue;
      if ((door & kOpen) == 0) continue;
      (*work_)(lane);
      --door_;
    }
  }

  std::size_t size_;
  const std::function<void(std::size_t)>* work_ = nullptr;
  std::atomic<std::uint32_t> door_ = 0;  ///< `kOpen` while threads may join in, plus the number that are at work.
  std::atomic<int> round_ = 0;
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sennit::udp
