#include "job/collectives/algorithms/gather_scatter.hpp"

#include "job/collectives/algorithms/subtree.hpp"

namespace sennit::collectives {
namespace {

/// The blocks that one rank handles: those of the highest node that it represents.
struct Share {
  Share(const Call& call, Rank root, const Blocks& all_blocks)
      : view{call.layout().by_rank(), {.pinned = root}, call.rank()}, blocks(all_blocks), top(view.top()) {}

  bool at_root() const { return top == view.tree.root(); }
  bool at_leaf() const { return view.tree.is_leaf(top); }
  Rank parent() const { return view.rank_for(view.tree[top].parent); }
  std::size_t scratch_bytes() const {
    return at_root() || at_leaf() ? 0 : blocks.offset(view.tree[top].end) - blocks.offset(view.tree[top].begin);
  }
  template <class Byte>
  std::span<Byte> part(std::span<Byte> share, NodeId node) const {
    return blocks.range(share, view.tree[node].begin, view.tree[node].end, view.tree[top].begin);
  }

  TreeView view;
  const Blocks& blocks;
  NodeId top;
};

}  // namespace

Task gather_blocks(Call& call, Rank root, const Blocks& blocks, ConstBytes own, Bytes all) {
  const Share share(call, root, blocks);
  const Scratch scratch(call, share.scratch_bytes());
  const Bytes held = share.at_root() ? all : scratch.bytes();
  Batch batch(call, kFirstDataLane);
  if (!share.at_leaf()) {
    share.view.for_each_child(share.top,
                              [&](NodeId node, Rank child) { batch.receive(child, share.part(held, node)); });
    copy_bytes(own, share.part(held, call.rank()));
    co_await batch;
  }
  if (!share.at_root()) batch.send(share.parent(), share.at_leaf() ? own : held);
  co_await batch;
}

Task scatter_blocks(Call& call, Rank root, const Blocks& blocks, ConstBytes all, Bytes own) {
  const Share share(call, root, blocks);
  const Scratch scratch(call, share.scratch_bytes());
  const ConstBytes held = share.at_root() ? all : scratch.bytes();
  Batch batch(call, kFirstDataLane);
  if (!share.at_root()) batch.receive(share.parent(), share.at_leaf() ? own : scratch.bytes());
  co_await batch;
  if (share.at_leaf()) co_return;
  share.view.for_each_child(share.top, [&](NodeId node, Rank child) { batch.send(child, share.part(held, node)); });
  copy_bytes(share.part(held, call.rank()), own);
  co_await batch;
}

}  // namespace sennit::collectives
