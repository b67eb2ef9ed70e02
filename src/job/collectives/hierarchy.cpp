#include "job/collectives/hierarchy.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/assert.hpp"

namespace sennit::collectives {

Hierarchy Hierarchy::even(std::size_t size, std::size_t fan_out) {
  std::vector<Rank> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  return {std::move(ranks), std::array{static_cast<std::uint32_t>(size)}, nullptr, fan_out};
}

Hierarchy::Hierarchy(std::vector<Rank> ranks, std::span<const std::uint32_t> machine_sizes, TableStore* store,
                     std::size_t local_fan_out)
    : ranks_(Table(std::move(ranks)).kept_in(store)) {
  positions_ = Table<Position>::find_or_make(store, table_name("positions", ranks_.name()), size(), [this] {
    std::vector<Position> positions(size());
    for (Position position = 0; position < size(); ++position) positions[ranks_[position]] = position;
    return positions;
  });
  Draft draft;
  draft.nodes.reserve(2 * ranks_.size());
  draft.children.reserve(2 * ranks_.size());
  for (Position position = 0; position < size(); ++position)
    draft.nodes.push_back({.begin = position, .end = position + 1});
  Position first = 0;
  for (const std::uint32_t machine_size : machine_sizes) {
    std::vector<NodeId> leaves(machine_size);
    std::iota(leaves.begin(), leaves.end(), std::exchange(first, first + machine_size));
    std::uint8_t level = 0;
    machines_.push_back(join(draft, std::move(leaves), local_fan_out, level));
    first_network_level_ = std::max(first_network_level_, level);
  }
  std::uint8_t level = first_network_level_;
  const NodeId top = join(draft, machines_, kNetworkFanOut, level);
  const std::uint64_t shape = Table(std::vector(machine_sizes.begin(), machine_sizes.end())).name();
  nodes_ = Table(table_name("nodes", shape), std::move(draft.nodes)).kept_in(store);
  children_ = Table(table_name("children", shape), std::move(draft.children)).kept_in(store);
  SENNIT_ASSERT(first == size() && top == root() && level <= kMostLevels);
}

NodeId Hierarchy::join(Draft& draft, std::vector<NodeId> nodes, std::size_t fan_out, std::uint8_t& level) {
  for (; nodes.size() > 1; ++level) {
    if (widths_.size() == level) widths_.push_back(1);
    std::vector<NodeId> parents((nodes.size() + fan_out - 1) / fan_out);
    for (std::size_t i = 0; i < parents.size(); ++i) {
      const std::size_t from = i * nodes.size() / parents.size(), until = (i + 1) * nodes.size() / parents.size();
      parents[i] = static_cast<NodeId>(draft.nodes.size());
      draft.nodes.push_back({.begin = draft.nodes[nodes[from]].begin,
                             .end = draft.nodes[nodes[until - 1]].end,
                             .first_child = static_cast<std::uint32_t>(draft.children.size()),
                             .child_count = static_cast<std::uint8_t>(until - from),
                             .level = level});
      widths_[level] = std::max(widths_[level], draft.nodes.back().child_count);
      for (std::size_t child = from; child < until; ++child) {
        draft.nodes[nodes[child]].parent = parents[i];
        draft.children.push_back(nodes[child]);
      }
    }
    nodes = std::move(parents);
  }
  return nodes.front();
}

std::size_t Hierarchy::child_index(NodeId node, Position position) const {
  SENNIT_ASSERT(nodes_[node].contains(position));
  const std::span<const NodeId> all = children(node);
  return std::ranges::find_if(all, [&](NodeId child) { return position < nodes_[child].end; }) - all.begin();
}

std::size_t Hierarchy::machine_of(Position position) const {
  const auto end_of = [this](NodeId node) { return nodes_[node].end; };
  return std::ranges::upper_bound(machines_, position, {}, end_of) - machines_.begin();
}

// The picks are the digits of the segment's number in the mixed radix of the levels' widths. Adding each digit to the
// next keeps every combination, and makes the upper levels change with each segment too.
Hierarchy::Choice Hierarchy::choice_for(std::uint64_t segment) const {
  Choice choice;
  std::uint64_t below = 0;
  for (std::size_t level = 0; level < widths_.size(); segment /= widths_[level++]) {
    below = (segment + below) % widths_[level];
    choice.child_at_level[level] = static_cast<std::uint8_t>(below);
  }
  return choice;
}

std::size_t Hierarchy::picked_child(NodeId node, const Choice& choice) const {
  const Node& parent = nodes_[node];
  if (choice.pinned && parent.level >= choice.pinned_level && parent.contains(*choice.pinned)) {
    return child_index(node, *choice.pinned);
  }
  const std::size_t index = choice.child_at_level[parent.level];
  return index < parent.child_count ? index : index % parent.child_count;
}

Position Hierarchy::representative(NodeId node, const Choice& choice) const {
  while (!is_leaf(node)) node = children(node)[picked_child(node, choice)];
  return node;
}

NodeId Hierarchy::highest_represented(Position position, const Choice& choice) const {
  NodeId node = position;
  while (node != root() && children(nodes_[node].parent)[picked_child(nodes_[node].parent, choice)] == node) {
    node = nodes_[node].parent;
  }
  return node;
}

}  // namespace sennit::collectives
