// Virtual time. It stands still while an event runs, and then jumps to the next.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "sim/world/calendar.hpp"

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
  /// Cheaper, for an event that is not scheduled, and that nobody will move, cancel or ask the time of.
  void schedule_for_good(Event& event, Time when);
  Time time_of(const Event& event) const {
    return event.position_ == Event::kUnscheduled ? kNever : heap_[event.position_].when;
  }

  Time next_time() const { return std::min(heap_.empty() ? kNever : heap_.front().when, calendar_.next_time()); }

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
  using Entry = Appointment;

  bool fire_next(Time limit);
  /// Puts `entry` in the hole at `position`, or above or below it as the heap's order demands.
  void settle(std::size_t position, Entry entry);
  void put(std::size_t position, const Entry& entry);

  Time now_;
  std::uint64_t scheduled_ = 0;
  std::vector<Entry> heap_;
  Calendar calendar_;
};

}  // namespace sennit::sim
