// Who speaks to whom in one epoch. Only a machine's *head*, the first of its members that is not suspected, speaks to
// other machines, so what a machine handles grows with neither the job nor its own ranks. Of just two machines,
// the last member does so too.
//
// Votes travel on a tree. The members of a machine, and then the machines, are grouped by `radix` at each level, and
// the first unsuspected member of a group speaks for it: a k-nomial tree, whose root is the leader. When a parent is
// lost its successor takes over its children, so nobody has more than `radix - 1` for each level, whoever has failed.
//
// A tree alone would find a lost rack one timeout after another, and cannot report the loss of its own root. So the
// machines also stand in a ring, as do the members of each. Everyone watches a few that are ahead, at distances that
// grow geometrically as Chord's fingers do, and news is flooded both ways along those edges as well.
#pragma once

#include <memory>

#include "job/membership/view.hpp"

namespace sennit::membership {

class Overlay {
 public:
  static constexpr std::uint32_t kRadix = 8, kRingDistances = 4;

  struct Neighbours {
    const Member* parent = nullptr;  ///< The member that this one sends its votes to, or null if it is the leader.
    std::vector<const Member*> children, ahead, behind;
    /// A second member of each machine in `ahead`, watched to tell the loss of the machine from that of its head.
    std::vector<const Member*> second_ahead;
    SlotSet subtree;  ///< The unsuspected members at and below this one in the tree.
  };

  /// The view must be a running one, and contain `self`.
  Overlay(std::shared_ptr<const View> view, Slot self, std::uint32_t radix, TableStore* store = nullptr);

  /// This member's neighbours, given the members that have neither exited nor been lost (`possible`), and those of them
  /// that are not suspected (`present`).
  Neighbours neighbours(const SlotSet& present, const SlotSet& possible) const;
  /// The leader: the first member of `present`, which must not be empty.
  const Member& first_of(const SlotSet& present) const { return *first_of(present, 0, order_.size()); }
  /// The members of this machine.
  const SlotSet& local() const { return local_; }
  /// The members of the machine that has this one.
  SlotSet machine_of(Slot slot) const { return slots_on(machine_at(position_of(slot))); }
  /// The first of this machine's members that is among `slots`, or null.
  const Member* first_local_of(const SlotSet& slots) const {
    return first_of(slots, starts_[machine_], starts_[machine_ + 1]);
  }

 private:
  const Member& at(std::size_t position) const { return view_->members[order_[position]]; }
  std::size_t position_of(Slot slot) const { return positions_[view_->position_of(slot)]; }
  std::size_t machine_at(std::size_t position) const;
  SlotSet slots_on(std::size_t machine) const;
  const Member* first_of(const SlotSet& slots, std::size_t begin, std::size_t end) const;
  void add_machine_ring(Neighbours& neighbours, const SlotSet& present, const SlotSet& possible) const;

  std::shared_ptr<const View> view_;
  std::uint32_t radix_;
  SlotSet local_;
  Table<std::uint32_t> table_;  ///< The number of machines, and then the next three.
  /// The rank at each position, with each machine's ranks together. Machines are in the order of their lowest ranks.
  std::span<const std::uint32_t> order_;
  std::span<const std::uint32_t> positions_;  ///< The position of each rank.
  std::span<const std::uint32_t> starts_;     ///< The first position of each machine, and the end of the last.
  std::size_t machine_ = 0, position_ = 0;    ///< The index of this member's machine, and this member's position.
};

}  // namespace sennit::membership
