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
  explicit Layout(std::vector<Address> members, TableStore* store = nullptr);

  std::uint32_t size() const { return static_cast<std::uint32_t>(members_.size()); }
  const Address& address_of(Rank rank) const { return members_[rank]; }

  /// The hierarchy in which each machine's ranks lie together, however they are numbered.
  const Hierarchy& by_machine() const { return by_machine_; }
  /// The hierarchy whose positions are ranks, in which each run of consecutive ranks on one machine counts as a
  /// machine. It is the same as `by_machine` when ranks are placed in blocks, as they usually are.
  const Hierarchy& by_rank() const { return by_rank_ ? *by_rank_ : by_machine_; }

 private:
  Table<Address> members_;
  Hierarchy by_machine_;
  std::optional<Hierarchy> by_rank_;
};

}  // namespace sennit::collectives
