#include "job/membership/overlay.hpp"

#include <cmath>

namespace sennit::membership {
namespace {

/// The distances round a ring of this size at which neighbours are watched: from 1 to half of the ring, or further if
/// it is too small to have so many.
std::vector<std::size_t> ring_distances(std::size_t size) {
  std::vector<std::size_t> distances;
  for (std::size_t i = 0, distance = 0; i < Overlay::kRingDistances; ++i) {
    const double geometric = std::pow(static_cast<double>(size) / 2, 1.0 * i / (Overlay::kRingDistances - 1));
    distance = std::max<std::size_t>(distance + 1, std::lround(geometric));
    if (distance < size) distances.push_back(distance);
  }
  return distances;
}

/// Makes `Overlay::table_`, with room for as many machines as members.
std::vector<std::uint32_t> arrange(std::span<const Member> members) {
  struct Run {
    /// A run of consecutive ranks on one machine, and the lowest of all ranks on that machine.
    std::uint32_t begin, end, lowest;
  };
  std::vector<Run> runs;
  for (std::uint32_t rank = 0; rank < members.size(); ++rank) {
    if (rank == 0 || !members[rank].shares_machine(members[rank - 1])) runs.push_back({rank, rank, rank});
    ++runs.back().end;
  }
  std::ranges::stable_sort(runs, {}, [&](const Run& run) { return members[run.begin].monitor.ip; });
  for (std::size_t i = 1; i < runs.size(); ++i) {
    if (members[runs[i].begin].shares_machine(members[runs[i - 1].begin])) runs[i].lowest = runs[i - 1].lowest;
  }
  std::ranges::stable_sort(runs, {}, &Run::lowest);
  std::vector<std::uint32_t> table(3 * members.size() + 2);
  const std::span order = std::span(table).subspan(1), positions = order.subspan(members.size()),
                  starts = positions.subspan(members.size());
  std::uint32_t& machines = table.front();
  std::uint32_t position = 0;
  for (const Run& run : runs) {
    if (run.begin == run.lowest) starts[machines++] = position;
    for (std::uint32_t rank = run.begin; rank < run.end; ++rank) order[positions[rank] = position++] = rank;
  }
  starts[machines] = position;
  return table;
}

}  // namespace

Overlay::Overlay(std::shared_ptr<const View> view, Slot self, std::uint32_t radix, TableStore* store)
    : view_(std::move(view)), radix_(radix) {
  const Table<Member>& members = view_->members;
  table_ = Table<std::uint32_t>::find_or_make(store, table_name("overlay", members.name()), 3 * members.size() + 2,
                                              [&] { return arrange(members); });
  order_ = std::span(table_).subspan(1, members.size());
  positions_ = std::span(table_).subspan(1 + members.size(), members.size());
  starts_ = std::span(table_).subspan(1 + 2 * members.size(), table_.front() + 1);
  position_ = position_of(self);
  machine_ = machine_at(position_);
  local_ = slots_on(machine_);
}

std::size_t Overlay::machine_at(std::size_t position) const {
  return std::ranges::upper_bound(starts_, position) - starts_.begin() - 1;
}

SlotSet Overlay::slots_on(std::size_t machine) const {
  SlotSet slots;
  for (std::size_t position = starts_[machine]; position < starts_[machine + 1]; ++position)
    slots.append(at(position).slot);
  return slots;
}

const Member* Overlay::first_of(const SlotSet& slots, std::size_t begin, std::size_t end) const {
  while (begin < end && !slots.contains(at(begin).slot)) ++begin;
  return begin < end ? &at(begin) : nullptr;
}

Overlay::Neighbours Overlay::neighbours(const SlotSet& present, const SlotSet& possible) const {
  Neighbours neighbours;
  std::size_t begin = position_, end = position_ + 1;
  // Climbs through the groups of `count` units for as long as this member speaks for them. Returns whether it still
  // does.
  const auto climb = [&](std::size_t own, std::size_t count, auto start_of) {
    for (std::size_t width = 1; width < count; width *= radix_) {
      const std::size_t first = own - own % (width * radix_), last = std::min(first + width * radix_, count);
      neighbours.parent = first_of(present, start_of(first), begin);
      if (neighbours.parent != nullptr) return false;
      for (std::size_t unit = own - own % width + width; unit < last; unit += width) {
        if (const Member* child = first_of(present, start_of(unit), start_of(std::min(unit + width, last))))
          neighbours.children.push_back(child);
      }
      std::tie(begin, end) = std::pair(start_of(first), start_of(last));
    }
    return true;
  };
  const std::size_t base = starts_[machine_], size = starts_[machine_ + 1] - base, own = position_ - base;
  if (climb(own, size, [base](std::size_t unit) { return base + unit; })) {
    climb(machine_, starts_.size() - 1, [this](std::size_t unit) { return starts_[unit]; });
    add_machine_ring(neighbours, present, possible);
  } else if (starts_.size() - 1 == 2 && first_of(present, position_ + 1, base + size) == nullptr) {
    add_machine_ring(neighbours, present, possible);  // No third machine would notice while our head is paused.
  }
  for (const std::size_t distance : ring_distances(size)) {
    const Member &ahead = at(base + (own + distance) % size), &behind = at(base + (own + size - distance) % size);
    if (possible.contains(ahead.slot)) neighbours.ahead.push_back(&ahead);
    if (possible.contains(behind.slot)) neighbours.behind.push_back(&behind);
  }
  std::vector<std::uint32_t> ranks(order_.data() + begin, order_.data() + end);
  if (!std::ranges::is_sorted(ranks)) std::ranges::sort(ranks);
  for (const std::uint32_t rank : ranks) neighbours.subtree.append(view_->members[rank].slot);
  neighbours.subtree = neighbours.subtree & present;
  return neighbours;
}

// A machine that is only silent stays in the ring, and the nearest edges pass over those that are gone. So some edge
// crosses every partition, and finds out when it heals. A further edge passes over the silent ones too.
void Overlay::add_machine_ring(Neighbours& neighbours, const SlotSet& present, const SlotSet& possible) const {
  const std::size_t machines = starts_.size() - 1;
  const auto first_on = [&](std::size_t m, const SlotSet& slots) {
    return first_of(slots, starts_[m], starts_[m + 1]);
  };
  const auto link = [&](std::size_t machine, bool ahead) {
    const Member* head = first_on(machine, present);
    if (head == nullptr) head = first_on(machine, possible);
    if (head == nullptr || machine == machine_) return;
    (ahead ? neighbours.ahead : neighbours.behind).push_back(head);
    std::size_t last = starts_[machine + 1] - 1;
    while (&at(last) != head && !present.contains(at(last).slot)) --last;
    if (ahead) neighbours.second_ahead.push_back(&at(last));
  };
  for (const std::size_t distance : ring_distances(machines)) {
    for (const bool ahead : {true, false}) {
      const std::size_t step = ahead ? distance : machines - distance;
      std::size_t machine = (machine_ + step) % machines;
      while (distance == 1 && first_on(machine, possible) == nullptr) machine = (machine + step) % machines;
      link(machine, ahead);
      if (distance != 1 || first_on(machine, present) != nullptr) continue;
      // The next beyond a silent one may have lost all its watchers.
      while (machine != machine_ && first_on(machine, present) == nullptr) machine = (machine + step) % machines;
      link(machine, ahead);
    }
  }
}

}  // namespace sennit::membership
