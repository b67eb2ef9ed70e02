#include "sim/world/scheduler.hpp"

#include <algorithm>
#include <utility>

namespace sennit::sim {
namespace {

// Four children to a node halve the levels, and so the cache misses.
constexpr std::size_t kChildren = 4;

}  // namespace

void Scheduler::schedule(Event& event, Time when) {
  if (when == kNever) return cancel(event);
  if (event.position_ == Event::kUnscheduled) {
    event.position_ = static_cast<std::uint32_t>(heap_.size());
    heap_.emplace_back();
  }
  settle(event.position_, {std::max(when, now_), scheduled_++, &event});
}

void Scheduler::schedule_for_good(Event& event, Time when) {
  if (!calendar_.book({when, scheduled_++, &event}, now_)) schedule(event, when);
}

void Scheduler::cancel(Event& event) {
  if (event.position_ == Event::kUnscheduled) return;
  const std::size_t hole = std::exchange(event.position_, Event::kUnscheduled);
  const Entry last = heap_.back();
  heap_.pop_back();
  if (hole < heap_.size()) settle(hole, last);
}

bool Scheduler::fire_next(Time limit) {
  const Entry* booked = calendar_.first_by(heap_.empty() ? limit : std::min(limit, heap_.front().when));
  const bool from_heap = !heap_.empty() && (booked == nullptr || heap_.front().before(*booked));
  const Entry* next = from_heap ? &heap_.front() : booked;
  if (next == nullptr || next->when > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  now_ = next->when;
  Event& event = *next->event;
  from_heap ? cancel(event) : calendar_.pop();
  event.fire();
  return true;
}

void Scheduler::settle(std::size_t position, Entry entry) {
  while (position > 0 && entry.before(heap_[(position - 1) / kChildren])) {
    const std::size_t parent = (position - 1) / kChildren;
    put(position, heap_[parent]);
    position = parent;
  }
  for (std::size_t first = position * kChildren + 1; first < heap_.size(); first = position * kChildren + 1) {
    std::size_t earliest = first;
    for (std::size_t child = first + 1; child < std::min(first + kChildren, heap_.size()); ++child) {
      if (heap_[child].before(heap_[earliest])) earliest = child;
    }
    if (!heap_[earliest].before(entry)) break;
    put(position, heap_[earliest]);
    position = earliest;
  }
  put(position, entry);
}

void Scheduler::put(std::size_t position, const Entry& entry) {
  heap_[position] = entry;
  entry.event->position_ = static_cast<std::uint32_t>(position);
}

}  // namespace sennit::sim
