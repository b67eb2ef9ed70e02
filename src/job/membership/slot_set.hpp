// A set of slots, kept as runs. The members of a subtree are usually one run, so a vote of thousands takes a few bytes.
// Unlike a count, a set can be merged twice and by any route, which is what lets the tree change in mid-agreement.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/assert.hpp"

namespace sennit::membership {

/// The rank that the launcher gave. Unlike a rank it stays the same when the job shrinks.
using Slot = std::uint32_t;
inline constexpr Slot kNoSlot = UINT32_MAX;

struct SlotSet {
  static SlotSet of(Slot slot) { return {{slot, slot + 1}}; }
  /// The set of these slots, which may be in any order.
  static SlotSet of_all(std::vector<Slot> slots) {
    std::ranges::sort(slots);
    SlotSet set;
    for (const Slot slot : slots) {
      if (set.empty() || set.bounds.back() <= slot) set.append(slot);
    }
    return set;
  }

  bool empty() const { return bounds.empty(); }
  bool contains(Slot slot) const { return (std::ranges::upper_bound(bounds, slot) - bounds.begin()) % 2 == 1; }
  bool includes(const SlotSet& other) const { return (other - *this).empty(); }
  /// The lowest slot that is in both sets, or `kNoSlot`. It allocates nothing.
  Slot lowest_in(const SlotSet& other) const {
    Slot lowest = kNoSlot;
    for (const SlotSet* set : {this, &other}) {
      for (const Slot bound : set->bounds) {
        if (contains(bound) && other.contains(bound)) lowest = std::min(lowest, bound);
      }
    }
    return lowest;
  }
  std::size_t size() const {
    std::size_t count = 0;
    for (std::size_t i = 0; i < bounds.size(); i += 2) count += bounds[i + 1] - bounds[i];
    return count;
  }
  /// Adds a slot, which must be higher than all that are in the set.
  void append(Slot slot) {
    SENNIT_ASSERT(bounds.empty() || bounds.back() <= slot);
    if (bounds.empty() || bounds.back() != slot) bounds.insert(bounds.end(), {slot, slot});
    ++bounds.back();
  }
  void operator|=(const SlotSet& other) { *this = combine(other, std::logical_or()); }
  void operator-=(const SlotSet& other) { *this = *this - other; }
  SlotSet operator&(const SlotSet& other) const { return combine(other, std::logical_and()); }
  SlotSet operator-(const SlotSet& other) const { return combine(other, std::greater()); }
  bool operator==(const SlotSet&) const = default;

  /// The slots for which `keep(is in this, is in other)` holds.
  SlotSet combine(const SlotSet& other, auto keep) const {
    SlotSet result;
    result.bounds.reserve(std::max(bounds.size(), other.bounds.size()));
    for (std::size_t i = 0, j = 0; i < bounds.size() || j < other.bounds.size();) {
      const Slot slot =
          std::min(i < bounds.size() ? bounds[i] : kNoSlot, j < other.bounds.size() ? other.bounds[j] : kNoSlot);
      if (i < bounds.size() && bounds[i] == slot) ++i;
      if (j < other.bounds.size() && other.bounds[j] == slot) ++j;
      if (keep(i % 2 == 1, j % 2 == 1) != (result.bounds.size() % 2 == 1)) result.bounds.push_back(slot);
    }
    return result;
  }

  /// The runs of slots, in ascending order: for each its first slot, and the one after its last.
  std::vector<Slot> bounds;
};

}  // namespace sennit::membership
