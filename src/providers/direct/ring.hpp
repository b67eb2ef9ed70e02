#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

#include "base/cache_line.hpp"

namespace sennit::direct {

/// A queue of fixed depth between two threads, one at each end. Entries are written and read in place.
template <class Entry>
class Ring {
 public:
  explicit Ring(std::size_t depth) : entries_(depth) {}

  /// For the producer: the entry to fill before `publish`, or null if the ring is full.
  Entry* vacancy() {
    const std::size_t produced = produced_.load(std::memory_order_relaxed);
    const bool full = produced - consumed_.load(std::memory_order_acquire) == entries_.size();
    return full ? nullptr : &entries_[produced % entries_.size()];
  }
  void publish() { produced_.store(produced_.load(std::memory_order_relaxed) + 1); }
  bool push(const Entry& entry) {
    Entry* slot = vacancy();
    if (slot == nullptr) return false;
    *slot = entry;
    publish();
    return true;
  }

  /// For the consumer: the entry `index` places from the oldest, or null.
  const Entry* peek(std::size_t index = 0) const {
    const std::size_t wanted = consumed_.load(std::memory_order_relaxed) + index;
    return wanted < produced_.load() ? &entries_[wanted % entries_.size()] : nullptr;
  }
  void pop() { consumed_.store(consumed_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

 private:
  std::vector<Entry> entries_;
  /// How many entries have been published. It is sequentially consistent, so that "publish, then look for a sleeper"
  /// and "announce sleep, then peek" cannot both miss.
  alignas(kCacheLine) std::atomic<std::size_t> produced_ = 0;
  alignas(kCacheLine) std::atomic<std::size_t> consumed_ = 0;
};

}  // namespace sennit::direct
