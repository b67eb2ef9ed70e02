#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/assert.hpp"
#include "sennit/time.hpp"

namespace sennit {

/// Things to do later, earliest first. Nothing is ever canceled: the owner ignores an entry that has gone stale.
template <class T>
class TimerHeap {
 public:
  void schedule(Time when, T what) {
    // A large job's heap is megabytes, so it does not double.
    if (entries_.size() == entries_.capacity()) entries_.reserve(entries_.size() + entries_.size() / 8 + kLeastGrowth);
    entries_.push_back({when.time_since_epoch().count(), what});
    std::ranges::push_heap(entries_, kLater);
    next_ = std::min(next_, when);
  }

  Time next_deadline() const { return next_; }

  /// What is to be done then, if anything is.
  std::optional<T> next() const { return entries_.empty() ? std::nullopt : std::optional<T>(T(entries_.front().what)); }

  std::optional<T> pop_due(Time now) {
    if (next_ > now || entries_.empty()) return std::nullopt;
    SENNIT_ASSERT(entries_.front().when() == next_);
    std::ranges::pop_heap(entries_, kLater);
    const T what = entries_.back().what;
    entries_.pop_back();
    next_ = entries_.empty() ? kNever : entries_.front().when();
    if (entries_.empty() && entries_.capacity() > kKeptCapacity) entries_ = std::vector<Entry>();
    return what;
  }

 private:
  // More is given back on draining, or one burst of contacts would cost each of those peers an entry for good.
  static constexpr std::size_t kKeptCapacity = 256;
  static constexpr std::size_t kLeastGrowth = 16;

  struct [[gnu::packed, gnu::aligned(4)]] Entry {
    Duration::rep ticks;
    T what;

    Time when() const { return Time(Duration(+ticks)); }
  };
  static constexpr auto kLater = [](const Entry& a, const Entry& b) { return a.ticks > b.ticks; };

  std::vector<Entry> entries_;
  Time next_ = kNever;  ///< The time of the earliest entry, or `kNever`. It is stored because every poll asks for it.
};

}  // namespace sennit
