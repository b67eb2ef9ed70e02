// Who is thought to have failed, in a form that can be gossiped and merged in any order. As in SWIM (Das, Gupta and
// Motivala, 2002), each member has a counter: an accuser makes it odd, the accused refutes that by making it even
// again, and the higher value wins. So the accusations that both sides of a partition have made vanish when it heals.
// That a process has exited is certain, and final.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "recovery/view.hpp"

namespace sennit::recovery {

class Suspicions {
 public:
  struct Entry {
    Slot slot = 0;
    std::uint32_t counter = 0;

    auto operator<=>(const Entry&) const = default;
  };

  bool suspected(Slot slot) const { return counter(slot) % 2 == 1; }
  bool exited(Slot slot) const { return counter(slot) == kExited; }
  /// The members that are suspected for their silence alone.
  std::vector<Entry> silent() const;
  bool any_silent() const { return !silent().empty(); }
  bool any() const;

  // Each of these returns whether anything changed.
  bool note_silence(Slot slot) { return raise(slot, counter(slot) | 1); }
  bool note_exit(Slot slot) { return raise(slot, kExited); }
  bool refute(Slot self) { return suspected(self) && !exited(self) && raise(self, counter(self) + 1); }
  bool merge(const std::vector<Entry>& entries, const View& view);

  static std::vector<Entry> exits_among(std::vector<Entry> entries);
  void forget_all_but(const View& view);
  std::vector<Entry> entries() const;

 private:
  static constexpr std::uint32_t kExited = UINT32_MAX;

  std::uint32_t counter(Slot slot) const;
  bool raise(Slot slot, std::uint32_t value);

  std::map<Slot, std::uint32_t> counters_;  ///< Those that are not 0.
};

}  // namespace sennit::recovery
