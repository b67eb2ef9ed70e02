#include "job/collectives/exchange_role.hpp"

#include <algorithm>

#include "job/collectives/algorithms/subtree.hpp"

namespace sennit::collectives {
namespace {

// If any rank would have to send to more subtrees than this, the root is kept. Direct exchange takes a number of
// messages that grows with the square of their number, and each of them may be lost.
constexpr std::size_t kMostDirectSends = 3;

/// How many ranks, from the first of a child of the root, may be its gateways.
std::size_t gateway_count(const Hierarchy& tree, NodeId child) {
  const Hierarchy::Node& beside = tree[tree[tree[child].begin].parent];
  const bool crosses_network = tree[tree.root()].level >= tree.first_network_level();
  return crosses_network && beside.level < tree.first_network_level() ? beside.child_count : 1;
}

/// The gateway of one child of the root to another, both given by their indices.
Rank gateway(const Hierarchy& tree, std::size_t from, std::size_t to) {
  const std::span<const NodeId> children = tree.children(tree.root());
  const std::size_t distance = (to + children.size() - from - 1) % children.size();
  return tree.rank_at(tree[children[from]].begin + distance % gateway_count(tree, children[from]));
}

bool exchanges_directly(const Hierarchy& tree) {
  const std::span<const NodeId> children = tree.children(tree.root());
  return !children.empty() && std::ranges::all_of(children, [&](NodeId child) {
    return children.size() - 1 <= kMostDirectSends * gateway_count(tree, child);
  });
}

}  // namespace

ExchangeRole::ExchangeRole(const Hierarchy& tree, Rank rank) {
  const TreeView view{tree, {}, tree.position_of(rank)};
  top = view.top();
  if (exchanges_directly(tree)) {
    const std::span<const NodeId> all = tree.children(tree.root());
    own_index = tree.child_index(tree.root(), view.self);
    const bool represents = view.self == tree[all[own_index]].begin;
    if (represents) top = all[own_index];
    for (std::size_t other = 0; other < all.size(); ++other) {
      if (other == own_index) continue;
      const Rank near = gateway(tree, own_index, other);
      const Edge across{all[other], gateway(tree, other, own_index)};
      if (represents) {
        siblings.push_back(near == rank ? across : Edge{all[other], near, kGatewayLane});
      } else if (near == rank) {
        served.push_back(across);
      }
    }
  }
  for (const Edge& sibling : siblings) {
    if (std::ranges::count(outlets, sibling.rank, &Edge::rank) == 0) outlets.push_back(sibling);
  }
  // The gateways first, so that they work while this rank sends its own packets.
  std::ranges::partition(outlets, [](const Edge& edge) { return edge.lane == kGatewayLane; });
  if (siblings.empty() && top != tree.root()) parent = view.rank_for(tree[top].parent);
  view.for_each_child(top, [&](NodeId node, Rank child) { children.push_back({node, child}); });
}

std::vector<Rank> ExchangeRole::neighbours() const {
  std::vector<Rank> ranks;
  if (parent) ranks.push_back(*parent);
  for (const std::vector<Edge>* edges : {&siblings, &served, &children}) {
    for (const Edge& edge : *edges) ranks.push_back(edge.rank);
  }
  return ranks;
}

}  // namespace sennit::collectives
