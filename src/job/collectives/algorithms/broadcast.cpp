#include "job/collectives/algorithms/broadcast.hpp"

#include "job/collectives/algorithms/pipeline.hpp"
#include "job/collectives/algorithms/subtree.hpp"

namespace sennit::collectives {
namespace {

/// The route by which one segment spreads through the hierarchy from the source.
struct Route {
  TreeView view;
  Position source;
  /// A number that chooses the child which passes the segment on to its siblings. Empty if the parent sends to them
  /// all.
  std::optional<std::uint64_t> relay_draw;

  /// The child of `parent` whose representative sends the segment to that of `child`.
  NodeId feeder_of(NodeId parent, NodeId child) const {
    const Hierarchy& tree = view.tree;
    const std::span<const NodeId> children = tree.children(parent);
    const std::size_t holder = tree.child_index(parent, tree.representative(parent, view.choice));
    if (!relay_draw || tree[parent].level < tree.first_network_level()) return children[holder];
    const NodeId relay = children[(holder + 1 + *relay_draw % (children.size() - 1)) % children.size()];
    return child == relay || child == children[holder] ? children[holder] : relay;
  }
};

Task broadcast_segment(Call& call, Lane lane, Route route, Bytes data) {
  const TreeView& view = route.view;
  const Hierarchy& tree = view.tree;
  const NodeId top = view.top(), parent = tree[top].parent;
  const Rank source = tree.rank_at(route.source);
  Batch batch(call, lane);
  const auto send_for = [&](NodeId node) {
    if (const Rank to = view.rank_for(node); to != source) batch.send(to, data);
  };
  if (call.rank() == source) {
    send_for(tree.root());
  } else {
    batch.receive(top == tree.root() ? source : view.rank_for(route.feeder_of(parent, top)), data);
    co_await batch;
  }
  for (NodeId node = top == tree.root() ? top : parent; !tree.is_leaf(node);) {
    const NodeId own = tree.child_containing(node, view.self);
    for (const NodeId child : tree.children(node)) {
      if (child != own && route.feeder_of(node, child) == own) send_for(child);
    }
    node = own;
  }
  co_await batch;
}

}  // namespace

Task broadcast_segments(Call& call, Rank source, Bytes data) {
  const Hierarchy& tree = call.layout().by_machine();
  const Segments segments(data.size(), 1, tree);
  // A relay adds a hop, which only a pipeline hides.
  const bool relayed = segments.count() >= Hierarchy::kNetworkFanOut;
  const auto step = [&](Lane lane, std::size_t i) {
    Route route{{tree, tree.choice_for(i), tree.position_of(call.rank())}, tree.position_of(source), {}};
    route.view.choice.pinned = route.source;
    route.view.choice.pinned_level = segments.count() > 1 ? tree.first_network_level() : 0;
    if (relayed) route.relay_draw = mix(i);
    return broadcast_segment(call, lane, route, segments.of(data, i));
  };
  co_await run_pipeline(call, segments.count(), std::ref(step));
}

Task broadcast_blocks(Call& call, const Blocks& blocks, Bytes all) {
  const Hierarchy& tree = call.layout().by_machine();
  const auto segments_of = [&](std::size_t rank) { return Segments(blocks.size(rank)); };
  std::size_t rounds = 0;
  for (Rank rank = 0; rank < tree.size(); ++rank) rounds = std::max(rounds, segments_of(rank).count());
  const auto step = [&](Lane lane, std::size_t i) {
    const auto source = static_cast<Rank>(i % tree.size());
    const std::size_t round = i / tree.size();
    const Segments segments = segments_of(source);
    if (round >= segments.count()) return Task();
    // Every rank is a source, so the load is even without a hand-over or relays.
    const Position position = tree.position_of(source);
    Route route{{tree, tree.choice_for(position + round), tree.position_of(call.rank())}, position, {}};
    route.view.choice.pinned = position;
    return broadcast_segment(call, lane, route, segments.of(blocks.block(all, source), round));
  };
  co_await run_pipeline(call, rounds * tree.size(), std::ref(step));
}

}  // namespace sennit::collectives
