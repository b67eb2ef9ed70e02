// Virtual time. It stands still while an event runs, and then jumps to the next.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::sim {

/// Something that happens at one time. It is in the scheduler at most once; scheduling it again moves it.
class Event {
 public:
  Event() = default;
  Event(const Event&) = delete;
  virtual ~Event() = default;
  virtual void fire() = 0;

 private:
  friend class Scheduler;
  static constexpr std::uint32_t kUnscheduled = ~0U;
  std::uint32_t position_ = kUnscheduled;
};

class Scheduler {
 public:
  explicit Scheduler(Time start) : now_(start) {}

  Time now() const { return now_; }
  /// A time in the past means now, and `kNever` cancels. Events at one time fire in the order scheduled.
  void schedule(Event& event, Time when);
  void cancel(Event& event);
  Time time_of(const Event& event) const {
    return event.position_ == Event::kUnscheduled ? kNever : heap_[event.position_].when;
  }

  Time next_time() const { return heap_.empty() ? kNever : heap_.front().when; }

  /// Fires events until `done()` holds, which it returns, or until `limit`.
  template <class Done>
  bool run_until(Time limit, Done done) {
    while (!done()) {
      if (!fire_next(limit)) return false;
    }
    return true;
  }
  void run_to(Time limit) {
    run_until(limit, [] { return false; });
  }
  void run_for(Duration span) { run_to(now_ + span); }

 private:
  struct Entry {
    Time when;
    std::uint64_t order;
    Event* event;

    bool before(const Entry& other) const { return when != other.when ? when < other.when : order < other.order; }
  };

  bool fire_next(Time limit);
  /// Puts `entry` in the hole at `position`, or above or below it as the heap's order demands.
  void settle(std::size_t position, Entry entry);
  void put(std::size_t position, const Entry& entry);

  Time now_;
  std::uint64_t scheduled_ = 0;
  std::vector<Entry> heap_;
};

}  // namespace sennit::sim
