#include "job/collectives/algorithms/subtree.hpp"

#include "base/default_float_mode.hpp"

namespace sennit::collectives {

void Operands::combine(Batch& batch, const Reduction& reduction, Bytes running, Bytes result) const {
  if (result.empty()) return;
  batch.compute(reduction, [*this, &reduction, running, result] { combine_now(reduction, running, result); });
}

void Operands::combine_now(const Reduction& reduction, Bytes running, Bytes result) const {
  const DefaultFloatMode default_mode;
  const std::size_t elements = result.size() / reduction.element.size_bytes;
  const std::byte* left = operands_[0];
  for (std::size_t i = 1; i < count_; ++i) {
    std::byte* const target = i + 1 == count_ ? result.data() : running.data();
    reduction.combine(target, left, operands_[i], elements);
    left = target;
  }
}

Task reduce_subtree(Call& call, Lane lane, const TreeView& view, NodeId node, const Reduction& reduction,
                    ConstBytes own, Bytes result) {
  const std::span<const NodeId> children = view.tree.children(node);
  const NodeId own_child = view.tree.child_containing(node, view.self);
  const bool own_is_leaf = view.tree.is_leaf(own_child);
  const Scratch scratch(call, (children.size() - 1) * own.size());
  Batch batch(call, lane);
  Operands operands;
  Bytes free = scratch.bytes();
  for (const NodeId child : children) {
    if (child == own_child) {
      operands.add(own_is_leaf ? own : result);
      continue;
    }
    operands.add(free);
    batch.receive(view.rank_for(child), free.first(own.size()));
    free = free.subspan(own.size());
  }
  if (!own_is_leaf) co_await reduce_subtree(call, lane, view, own_child, reduction, own, result);
  co_await batch;
  operands.combine(batch, reduction, scratch.bytes().first(own.size()), result);
  co_await batch;
}

}  // namespace sennit::collectives
