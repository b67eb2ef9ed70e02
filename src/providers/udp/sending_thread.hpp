#pragma once

#include <array>
#include <atomic>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "providers/udp/burst_sender.hpp"

namespace sennit::udp {

/// A trial: makes the system calls that send on a thread of its own, so that the caller can go on. It takes bursts of
/// one piece only, and assumes that a core is idle.
class SendingThread {
 public:
  explicit SendingThread(const Socket& socket) : sender_(socket) {}
  ~SendingThread() {
    stopping_ = true;
    ++head_;
    head_.notify_one();
  }

  std::size_t send(std::span<const Burst> bursts) {
    unsigned head = head_;
    for (const Burst& burst : bursts) jobs_[head++ % jobs_.size()] = {burst.to, burst.pieces[0], burst.packet_bytes};
    head_ = head;
    if (asleep_) head_.notify_one();
    return bursts.size();
  }
  std::size_t unfinished() const { return head_ - tail_; }

 private:
  static constexpr Duration kSpin = std::chrono::microseconds(300);

  struct Job {
    Address to;
    BurstPiece piece;
    std::size_t packet_bytes;
  };

  void work() {
    for (unsigned tail = 0;;) {
      for (const Time end = now() + kSpin; head_ == tail && now() < end;) continue;
      if (head_ == tail) {
        asleep_ = true;
        head_.wait(tail);
        asleep_ = false;
      }
      if (stopping_) return;
      const Job job = jobs_[tail % jobs_.size()];
      const Burst burst{job.to, {&job.piece, 1}, job.packet_bytes};
      if (sender_.send({&burst, 1}) != 0) tail_ = ++tail;
    }
  }

  BurstSender sender_;
  std::array<Job, 128> jobs_;
  alignas(128) std::atomic<unsigned> head_ = 0;
  alignas(128) std::atomic<unsigned> tail_ = 0;
  alignas(128) std::atomic<bool> stopping_ = false, asleep_ = false;
  std::jthread thread_ = start_library_thread("sennit-send", [this] { work(); });
};

}  // namespace sennit::udp
