#pragma once

#include <array>
#include <cstdint>

#include "night/plan/tree.hpp"
#include "night/traffic/rank_context.hpp"

namespace sennit::night {

/// The sum of eight words, up a tree and down again, that ends each step and so keeps the ranks in lock step.
/// The first word is the ticket balance. In the others, rank r adds f(r + 1) - f(r) for a random f, so that every
/// rank knows what the sum must be.
class AllReduce {
 public:
  explicit AllReduce(RankContext& context);

  /// Posts the step's receives.
  void prepare();
  /// The rank's own traffic is over.
  void contribute();
  void complete(std::size_t index, std::size_t size_bytes);

  /// Receives that are posted and not complete.
  std::size_t listening() const { return missing_children_ + awaiting_parent_; }
  bool contributed() const { return contributed_; }
  /// The sum is checked, and on its way to the children.
  bool finished() const { return finished_; }

 private:
  using Words = std::array<std::uint64_t, 8>;
  // Buffers and tokens. A result may still be on its way down while the next is awaited, hence two of them.
  enum Slot : std::size_t { kPartial, kResult, kOtherResult, kFirstChild };

  void climb();
  void descend();
  Words terms(int first_rank, int end_rank) const;
  Bytes result() const { return context_.buffer(buffers_, kResult + context_.step() % 2); }
  void post(Request::Kind kind, int peer, Bytes buffer, std::size_t index);

  RankContext& context_;
  Tree tree_;
  Slots buffers_;
  std::size_t missing_children_ = 0;
  bool awaiting_parent_ = false, contributed_ = false, finished_ = false;
};

}  // namespace sennit::night
