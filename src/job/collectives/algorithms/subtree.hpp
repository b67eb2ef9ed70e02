// What the algorithms share: one rank's view of the hierarchy, and the reduction of a subtree to its representative.
#pragma once

#include <cstring>

#include "base/assert.hpp"
#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// The hierarchy with its representatives chosen, as seen from one position.
struct TreeView {
  const Hierarchy& tree;
  Hierarchy::Choice choice;
  Position self;

  /// The highest node that this rank represents.
  NodeId top() const { return tree.highest_represented(self, choice); }
  Rank rank_for(NodeId node) const { return tree.representative_rank(node, choice); }

  /// Calls `visit(child, its representative)` for each subtree that hangs from this rank, at `node` and below. The
  /// highest come first, since they have the longest way to go.
  template <class Visit>
  void for_each_child(NodeId node, Visit visit) const {
    for (; !tree.is_leaf(node); node = tree.child_containing(node, self)) {
      for (const NodeId child : tree.children(node)) {
        if (!tree[child].contains(self)) visit(child, rank_for(child));
      }
    }
  }
};

/// Copies the bytes, unless source and destination are the same memory. They must not overlap otherwise.
inline void copy_bytes(ConstBytes from, Bytes to) {
  if (!from.empty() && from.data() != to.data()) std::memcpy(to.data(), from.data(), from.size());
}

/// The values of a node's children, from left to right. There are at least two.
class Operands {
 public:
  std::size_t size() const { return count_; }
  void add(ConstBytes operand) {
    SENNIT_ASSERT(count_ < operands_.size());
    operands_[count_++] = operand.data();
  }
  /// Combines the operands from left to right into `result`, which is ready once `batch` has been awaited. `running`
  /// holds the partial results. It may be the first or second operand, or `result` if that is no later operand.
  void combine(Batch& batch, const Reduction& reduction, Bytes running, Bytes result) const;

 private:
  void combine_now(const Reduction& reduction, Bytes running, Bytes result) const;

  std::array<const std::byte*, Hierarchy::kLocalFanOut> operands_{};
  std::size_t count_ = 0;
};

/// Combines the values of the ranks below an inner node that this rank represents. `result` may be the same as `own`.
Task reduce_subtree(Call& call, Lane lane, const TreeView& view, NodeId node, const Reduction& reduction,
                    ConstBytes own, Bytes result);

}  // namespace sennit::collectives
