#pragma once

#include <vector>

#include "job/bootstrap/messages.hpp"

namespace sennit::bootstrap {

/// The tree, rooted at rank 0, along which the address table travels. The lowest rank of each
/// machine leads it, and only leaders have edges between machines: M machines use M - 1 pairs, however ranks are
/// placed.
class RankTree {
 public:
  /// The most children of a node. It is wide, because each level may cost a first packet between two machines. See
  /// journal/joining.md.
  static constexpr std::size_t kFanOut = 8;

  explicit RankTree(std::span<const RankAddress> rank_addresses);

  std::optional<Rank> parent(Rank rank) const { return rank == 0 ? std::nullopt : std::optional(parents_[rank]); }
  /// The rank's children in the tree. Those on other machines come first, since they have the longer way to go.
  std::vector<Rank> children(Rank rank) const;

 private:
  static constexpr Rank kNone = ~0U;

  void link(std::span<const Rank> heap);

  std::vector<Rank> parents_, first_children_, next_siblings_;
};

}  // namespace sennit::bootstrap
