// Who is thought to have failed, in a form that can be gossiped and merged in any order. As in SWIM (Das, Gupta and
// Motivala, 2002), each member has a counter: an accuser makes it odd, the accused refutes that by making it even
// again, and the higher value wins. So the accusations that both sides of a partition have made vanish when it heals.
// A suspicion begins as a *question*, when a member is overdue, and sets the counter's lowest bit. It becomes an
// *accusation*, which sets the next bit too, when somebody has missed the member for the whole timeout.
// The third bit says that the accuser has found the member's whole machine *dark*: nothing there answers at all.
// That a process has exited is certain, and final.
#pragma once

#include <map>
#include <ranges>

#include "job/membership/slot_set.hpp"

namespace sennit::membership {

struct Suspicions {
  static constexpr std::uint32_t kExited = UINT32_MAX;
  /// The low bits of a counter at each stage of a suspicion.
  static constexpr std::uint32_t kQuestion = 1, kAccusation = 3, kDark = 7;

  std::uint32_t counter(Slot slot) const {
    const auto found = std::ranges::find_if(by_counter, [&](const auto& entry) { return entry.second.contains(slot); });
    return found == by_counter.end() ? 0 : found->first;
  }
  bool suspected(Slot slot) const { return counter(slot) % 2 == 1; }
  const SlotSet& exited() const {
    static const SlotSet none;
    return by_counter.contains(kExited) ? by_counter.at(kExited) : none;
  }
  /// The slots of all members that are suspected or have exited.
  SlotSet suspected() const {
    SlotSet all;
    for (const auto& [value, slots] : by_counter) all |= value % 2 == 1 ? slots : SlotSet{};
    return all;
  }
  /// The standing suspicions of silence, each at the counter that it began with.
  Suspicions questions() const {
    Suspicions asked;
    for (const auto& [value, slots] : by_counter) {
      if (value % 2 == 1 && value != kExited) asked.by_counter[(value & ~kDark) | kQuestion] |= slots;
    }
    return asked;
  }
  /// Those of them that have become accusations.
  Suspicions accusations(std::uint32_t stage = kAccusation) const {
    Suspicions made = *this;
    std::erase_if(made.by_counter,
                  [&](const auto& each) { return (each.first & stage) != stage || each.first == kExited; });
    return made;
  }

  void raise(SlotSet slots, std::uint32_t to) {
    // Most of what is heard is known, and the work below grows with all that is.
    if (const auto same = by_counter.find(to); same != by_counter.end()) slots -= same->second;
    if (slots.empty()) return;
    for (auto& [value, others] : by_counter | std::views::reverse) {
      if (slots.empty()) break;
      value >= to ? slots -= others : others -= slots;
    }
    by_counter[to] |= slots;
    std::erase_if(by_counter, [](const auto& entry) { return entry.second.empty(); });
  }
  void note_silence(Slot slot) { raise(SlotSet::of(slot), counter(slot) | kQuestion); }
  /// Makes accusations of the questions about these members.
  void confirm(const SlotSet& slots, std::uint32_t stage = kAccusation) {
    const Suspicions standing = questions();
    for (const auto& [value, asked] : standing.by_counter) raise(asked & slots, value | stage);
  }
  void refute(Slot slot) { raise(SlotSet::of(slot), (counter(slot) | kDark) + 1); }
  void note_exit(Slot slot) { raise(SlotSet::of(slot), kExited); }
  /// Takes in what another knows of these members.
  void merge(const Suspicions& other, const SlotSet& members) {
    for (const auto& [value, slots] : other.by_counter) {
      const auto same = by_counter.find(value);
      if (same == by_counter.end() || same->second != slots) raise(slots & members, value);
    }
  }
  bool operator==(const Suspicions&) const = default;

  /// The slots, grouped by the value of their counter. Those whose counter is 0 are left out.
  std::map<std::uint32_t, SlotSet> by_counter;
};

}  // namespace sennit::membership
