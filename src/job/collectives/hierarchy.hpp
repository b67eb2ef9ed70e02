// The tree over a group's ranks that every algorithm works on. Ranks are the leaves, the ranks of a machine form a
// subtree, and machines are joined by at most eight at each level above that.
//
// An inner node is not a rank. For each piece of data one of the ranks below it, its representative, acts for it: a
// node picks one child, and takes that child's representative. Since the picks change from one segment of an array to
// the next, the work of the inner nodes is spread over all ranks, as in a reduce-scatter followed by an all-gather
// (Rabenseifner), while only one rank of a machine talks to other machines about any one segment.
//
// Invariant: every node covers a contiguous range of positions, and its children divide that range from left to right.
// Reductions combine children in that order, so a result depends on the tree alone, and not on who computed it or when.
#pragma once

#include <array>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "job/collectives/tags.hpp"
#include "job/tables/table.hpp"

namespace sennit::collectives {

/// A rank's place among the leaves. It is also the number of its leaf.
using Position = std::uint32_t;
using NodeId = std::uint32_t;

class Hierarchy {
 public:
  static constexpr std::size_t kLocalFanOut = 16, kNetworkFanOut = 8, kMostLevels = 16;
  static constexpr NodeId kNoNode = ~NodeId{0};

  struct Node {
    Position begin = 0, end = 0;
    NodeId parent = kNoNode;
    std::uint32_t first_child = 0;  ///< The index in `children_` at which this node's children begin.
    std::uint8_t child_count = 0, level = 0;

    bool contains(Position position) const { return begin <= position && position < end; }
  };

  /// Decides the representatives for one piece of data. The default picks the first child of every node.
  struct Choice {
    std::array<std::uint8_t, kMostLevels> child_at_level{};
    /// A position that is to represent every node which contains it, from `pinned_level` upwards; if there is one.
    std::optional<Position> pinned{};
    std::uint8_t pinned_level = 0;
  };

  /// Builds the tree. `ranks` are in the order of their positions, and `machine_sizes` cuts them into machines.
  Hierarchy(std::vector<Rank> ranks, std::span<const std::uint32_t> machine_sizes, TableStore* store = nullptr)
      : Hierarchy(std::move(ranks), machine_sizes, store, kLocalFanOut) {}
  /// A tree of one machine whose positions are its ranks, with a fan-out from 3 to `kLocalFanOut`.
  static Hierarchy even(std::size_t size, std::size_t fan_out);

  std::uint32_t size() const { return static_cast<std::uint32_t>(ranks_.size()); }
  Rank rank_at(Position position) const { return ranks_[position]; }
  Position position_of(Rank rank) const { return positions_[rank]; }

  const Node& operator[](NodeId node) const { return nodes_[node]; }
  NodeId root() const { return static_cast<NodeId>(nodes_.size() - 1); }
  bool is_leaf(NodeId node) const { return node < size(); }
  std::span<const NodeId> children(NodeId node) const {
    return std::span(children_).subspan(nodes_[node].first_child, nodes_[node].child_count);
  }
  /// The index, among the node's children, of the one that contains the position.
  std::size_t child_index(NodeId node, Position position) const;
  NodeId child_containing(NodeId node, Position position) const { return children(node)[child_index(node, position)]; }

  /// The node of each machine, from left to right.
  std::span<const NodeId> machines() const { return machines_; }
  /// The index, in `machines`, of the machine that has this position.
  std::size_t machine_of(Position position) const;
  /// The lowest level of the tree whose nodes join several machines.
  std::uint8_t first_network_level() const { return first_network_level_; }

  /// The representatives for a segment. Consecutive segments get different ones at every level, and in the long run
  /// each rank gets its share.
  Choice choice_for(std::uint64_t segment) const;
  Position representative(NodeId node, const Choice& choice) const;
  Rank representative_rank(NodeId node, const Choice& choice) const { return rank_at(representative(node, choice)); }
  /// The highest node that the position represents, which may be its own leaf.
  NodeId highest_represented(Position position, const Choice& choice) const;

 private:
  /// The arrays of `nodes_` and `children_`, while they are being built.
  struct Draft {
    std::vector<Node> nodes;
    std::vector<NodeId> children;
  };

  Hierarchy(std::vector<Rank> ranks, std::span<const std::uint32_t> machine_sizes, TableStore* store,
            std::size_t local_fan_out);

  /// Joins nodes under new ones until one is left, and returns that. `level` is left above the last one used.
  NodeId join(Draft& draft, std::vector<NodeId> nodes, std::size_t fan_out, std::uint8_t& level);
  std::size_t picked_child(NodeId node, const Choice& choice) const;

  Table<Rank> ranks_;
  Table<Position> positions_;
  Table<Node> nodes_;
  Table<NodeId> children_;
  std::vector<NodeId> machines_;
  std::vector<std::uint8_t> widths_;  ///< For each level, the most children that a node has.
  std::uint8_t first_network_level_ = 0;
};

}  // namespace sennit::collectives
