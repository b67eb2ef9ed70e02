#pragma once

#include "job/collectives/hierarchy.hpp"
#include "sennit/address.hpp"

namespace sennit::collectives {

/// Who is in a group, and on which machines. Every member computes the same from the same list, in which addresses
/// with one IP address are one machine.
class Layout {
 public:
  static constexpr std::size_t kMostRanks = 1 << 20;

  /// With a store, the processes of a machine keep it once. That is for few groups, since the kernel limits segments.
  /// If `machines` has a number for each member, the hierarchies go by those, and not by the addresses.
  explicit Layout(std::vector<Address> members, TableStore* store = nullptr, std::span<const int> machines = {});

  std::uint32_t size() const { return static_cast<std::uint32_t>(members_.size()); }
  const Address& address_of(Rank rank) const { return members_[rank]; }
  /// The lowest rank that is really on that rank's machine.
  Rank lowest_rank_beside(Rank rank) const;
  /// Whether the hierarchies' machines are those that the members are really on.
  bool has_real_machines() const { return has_real_machines_; }

  /// The hierarchy in which each machine's ranks lie together, however they are numbered.
  const Hierarchy& by_machine() const { return by_machine_; }
  /// The hierarchy whose positions are ranks, in which each run of consecutive ranks on one machine counts as a
  /// machine. It is the same as `by_machine` when ranks are placed in blocks, as they usually are.
  const Hierarchy& by_rank() const { return by_rank_ ? *by_rank_ : by_machine_; }

 private:
  Table<Address> members_;
  Hierarchy by_machine_;
  std::optional<Hierarchy> by_rank_;
  bool has_real_machines_;
};

}  // namespace sennit::collectives
