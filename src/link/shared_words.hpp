// Building blocks for memory that several processes share. All start as zeros, and none is a lock, so a process that is
// paused or killed at any instruction holds up nobody.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::link {

/// A time by the machine's clock. It starts at the clock's origin.
class SharedTime {
 public:
  Time get() const { return Time(Duration(count_.load(std::memory_order_relaxed))); }
  /// Returns false, and changes nothing, if it no longer holds `seen`.
  bool replace(Time seen, Time time) {
    Duration::rep expected = seen.time_since_epoch().count();
    return count_.compare_exchange_strong(expected, time.time_since_epoch().count());
  }
  /// Returns false, and changes nothing, if it holds a later time.
  bool raise(Time time) {
    Time seen = get();
    while (seen < time && !replace(seen, time)) seen = get();
    return seen <= time;
  }
  /// A rate limit: returns true to one caller in each `gap`. The turns that went unused in the last `saved` are kept.
  bool take_turn(Duration gap, Time now, Duration saved = {}) {
    const Time last = get();
    return now - last >= gap && replace(last, std::max(last + gap, now - saved));
  }

 private:
  std::atomic<Duration::rep> count_;
};

/// A hash table with linear probing. Where a key finds no room, it takes the record that was used longest ago, as that
/// stands.
template <class Record, std::size_t Size>
class SharedTable {
 public:
  struct Claim {
    Record& record;
    bool is_new;  ///< Whether the key was not in the table.
  };

  /// `key` is a hash, and not 0.
  Record* find(std::uint64_t key) {
    for (std::size_t step = 0; step < kMostSteps; ++step) {
      Slot& slot = slot_at(key, step);
      const std::uint64_t holder = slot.key;
      if (holder == key) return &slot.record;
      if (holder == 0) break;
    }
    return nullptr;
  }

  Claim claim(std::uint64_t key, Time now) {
    Slot* oldest = &slot_at(key, 0);
    for (std::size_t step = 0; step < kMostSteps; ++step) {
      Slot& slot = slot_at(key, step);
      std::uint64_t holder = slot.key;
      const bool is_new = holder == 0 && slot.key.compare_exchange_strong(holder, key);
      if (is_new || holder == key) {
        // Most uses change nothing, and so leave the cache line with the other processes.
        slot.used_at.raise(std::chrono::floor<std::chrono::seconds>(now));
        return {slot.record, is_new};
      }
      if (slot.used_at.get() < oldest->used_at.get()) oldest = &slot;
    }
    oldest->key = key;
    oldest->used_at.raise(now);
    return {oldest->record, true};
  }

 private:
  static constexpr std::size_t kMostSteps = 128;

  struct Slot {
    std::atomic<std::uint64_t> key;
    SharedTime used_at;
    Record record;
  };

  Slot& slot_at(std::uint64_t key, std::size_t step) { return slots_[((key >> 32) + step) % Size]; }

  std::array<Slot, Size> slots_;
};

}  // namespace sennit::link
