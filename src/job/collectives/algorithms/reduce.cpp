#include "job/collectives/algorithms/reduce.hpp"

#include "job/collectives/algorithms/pipeline.hpp"
#include "job/collectives/algorithms/subtree.hpp"
#include "job/collectives/combine.hpp"

namespace sennit::collectives {
namespace {

constexpr std::size_t kMostOwnersOfSegment = 128;

Task all_reduce_segment(Call& call, Lane lane, TreeView view, ConstBytes in, Bytes out) {
  const NodeId top = view.top();
  const bool is_leaf = view.tree.is_leaf(top);
  Batch batch(call, lane);
  if (!is_leaf) co_await reduce_subtree(call, lane, view, top, call.arguments().reduction, in, out);
  if (top != view.tree.root()) {
    // The answer cannot arrive before the parent has all of what is sent, so the two may share their memory.
    const Rank parent = view.rank_for(view.tree[top].parent);
    batch.receive(parent, out);
    batch.send(parent, is_leaf ? in : out);
    co_await batch;
  } else {
    finish_reduction(call.arguments().reduction, out, view.tree.size());
  }
  view.for_each_child(top, [&](NodeId, Rank child) { batch.send(child, out); });
  co_await batch;
}

/// Reduces one segment, `in`, which starts at `offset` in the array, and sends the result to the ranks that `owners`
/// names.
Task reduce_segment(Call& call, Lane lane, TreeView view, ConstBytes in, std::size_t offset, const Blocks& owners) {
  const auto part_of = [&](std::size_t owner) {
    const std::size_t begin = std::clamp(owners.offset(owner), offset, offset + in.size());
    return std::pair(begin, std::clamp(owners.offset(owner + 1), offset, offset + in.size()) - begin);
  };
  const auto [own_begin, own_size] = part_of(call.rank());
  const Bytes own =
      own_size == 0 ? Bytes() : call.arguments().out.subspan(own_begin - owners.offset(call.rank()), own_size);
  const NodeId top = view.top();
  const bool is_leaf = view.tree.is_leaf(top);
  const Scratch partial(call, is_leaf ? 0 : in.size());
  Batch batch(call, lane);
  if (!is_leaf) co_await reduce_subtree(call, lane, view, top, call.arguments().reduction, in, partial.bytes());
  if (top != view.tree.root()) {
    batch.receive(view.rank_for(view.tree.root()), own);
    batch.send(view.rank_for(view.tree[top].parent), is_leaf ? in : partial.bytes());
  } else {
    finish_reduction(call.arguments().reduction, partial.bytes(), view.tree.size());
    for (std::size_t owner = owners.index_at(offset); owner <= owners.index_at(offset + in.size() - 1); ++owner) {
      const auto [begin, size] = part_of(owner);
      const ConstBytes part = partial.bytes().subspan(begin - offset, size);
      owner == call.rank() ? copy_bytes(part, own) : batch.send(static_cast<Rank>(owner), part);
    }
  }
  co_await batch;
}

}  // namespace

const Hierarchy& reduction_tree(const Call& call) {
  const bool any_order = call.arguments().reduction.commutative == Commutative::yes;
  return any_order ? call.layout().by_machine() : call.layout().by_rank();
}

Task all_reduce_segments(Call& call) {
  const Hierarchy& tree = reduction_tree(call);
  const Arguments& arguments = call.arguments();
  const Segments segments(arguments.in.size(), arguments.element.size_bytes, tree);
  const auto step = [&](Lane lane, std::size_t i) {
    return all_reduce_segment(call, lane, {tree, tree.choice_for(i), tree.position_of(call.rank())},
                              segments.of(arguments.in, i), segments.of(arguments.out, i));
  };
  co_await run_pipeline(call, segments.count(), std::ref(step));
}

Task reduce_segments(Call& call, Blocks owners) {
  const Hierarchy& tree = reduction_tree(call);
  const Arguments& arguments = call.arguments();
  // One rank sends a segment's result to all of its owners, so where blocks are small, segments must be too.
  const bool scatters = arguments.kind == Collective::Kind::reduce_scatter;
  const std::size_t most_bytes =
      scatters ? arguments.in.size() * kMostOwnersOfSegment / tree.size() : arguments.in.size();
  const Segments segments(arguments.in.size(), arguments.element.size_bytes, tree, most_bytes + 1);
  const auto step = [&](Lane lane, std::size_t i) {
    return reduce_segment(call, lane, {tree, tree.choice_for(i), tree.position_of(call.rank())},
                          segments.of(arguments.in, i), segments.offset(i), owners);
  };
  co_await run_pipeline(call, segments.count(), std::ref(step));
}

}  // namespace sennit::collectives
