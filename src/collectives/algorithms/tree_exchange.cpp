#include "collectives/algorithms/tree_exchange.hpp"

#include "collectives/algorithms/subtree.hpp"

namespace sennit::collectives {
namespace {

// A root with more children than this is reached in two hops, since each child would spend longer on sending to all.
constexpr std::size_t kMostDirectPeers = 4;

constexpr Hierarchy::Choice kFirstRanks;

/// A rank's place in the exchange.
struct Role {
  Role(const Hierarchy& tree, Rank rank) : view{tree, kFirstRanks, tree.position_of(rank)}, top(view.top()) {
    if (tree.size() == 1) return;
    const bool narrow = tree.children(tree.root()).size() <= kMostDirectPeers;
    if (narrow && top == tree.root()) top = tree.children(top).front();
    if (narrow && tree[top].parent == tree.root()) {
      siblings = tree.children(tree.root());
    } else if (top != tree.root()) {
      parent = view.rank_for(tree[top].parent);
    }
  }

  TreeView view;
  NodeId top;  ///< The highest node for which the rank collects.
  std::optional<Rank> parent;
  std::span<const NodeId> siblings;  ///< The nodes that exchange directly, if `top` is one of them.
};

}  // namespace

Task exchange_combined(Call& call, const Reduction& reduction, ConstBytes in, Bytes out) {
  const Role role(call.layout().by_machine(), call.rank());
  const std::size_t size = in.size();
  const Scratch scratch(call, std::max<std::size_t>(role.siblings.size(), 1) * size);
  Operands operands;
  Bytes partial = scratch.bytes();
  Batch above(call, kExchangeLane);
  if (role.parent) above.receive(*role.parent, out);
  for (const NodeId sibling : role.siblings) {
    const Bytes slot = scratch.bytes().subspan(operands.size() * size, size);
    operands.add(slot);
    if (sibling == role.top) {
      partial = slot;
    } else {
      above.receive(role.view.rank_for(sibling), slot);
    }
  }
  if (role.top == role.view.tree.root()) partial = out;
  if (role.view.tree.is_leaf(role.top)) {
    copy_bytes(in, partial);
  } else {
    co_await reduce_subtree(call, kExchangeLane, role.view, role.top, reduction, in, partial);
  }

  if (role.parent) above.send(*role.parent, partial);
  for (const NodeId sibling : role.siblings) {
    if (sibling != role.top) above.send(role.view.rank_for(sibling), partial);
  }
  co_await above;
  if (!role.siblings.empty()) operands.combine(reduction, out, out);
  role.view.for_each_child(role.top, [&](NodeId, Rank child) { above.send(child, out); });
  co_await above;
}

Task exchange_concatenated(Call& call, Blocks blocks, Bytes all) {
  const Role role(call.layout().by_machine(), call.rank());
  const Hierarchy& tree = role.view.tree;
  const auto share_of = [&](NodeId node) { return blocks.range(all, tree[node].begin, tree[node].end); };
  // A subtree that gave all of the data, as that of a broadcast's root does, needs none of it back.
  const auto result_for = [&](NodeId node) { return share_of(node).size() == all.size() ? Bytes() : all; };

  Batch below(call, kExchangeLane), above(call, kExchangeLane);
  role.view.for_each_child(role.top, [&](NodeId node, Rank child) { below.receive(child, share_of(node)); });
  if (role.parent) above.receive(*role.parent, result_for(role.top));
  for (const NodeId sibling : role.siblings) {
    if (sibling != role.top) above.receive(role.view.rank_for(sibling), share_of(sibling));
  }
  co_await below;

  if (role.parent) above.send(*role.parent, share_of(role.top));
  for (const NodeId sibling : role.siblings) {
    if (sibling != role.top) above.send(role.view.rank_for(sibling), share_of(role.top));
  }
  co_await above;
  role.view.for_each_child(role.top, [&](NodeId node, Rank child) { below.send(child, result_for(node)); });
  co_await below;
}

std::vector<Rank> exchange_neighbours(const Hierarchy& tree, Rank rank) {
  const Role role(tree, rank);
  std::vector<Rank> neighbours;
  if (role.parent) neighbours.push_back(*role.parent);
  for (const NodeId sibling : role.siblings) {
    if (sibling != role.top) neighbours.push_back(role.view.rank_for(sibling));
  }
  role.view.for_each_child(role.top, [&](NodeId, Rank child) { neighbours.push_back(child); });
  return neighbours;
}

}  // namespace sennit::collectives
