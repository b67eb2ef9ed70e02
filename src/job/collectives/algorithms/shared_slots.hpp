// A meeting of the ranks of one machine in shared memory. Each writes its part of a call into its own slot, and reads
// all the others. That takes one crossing between cores, where the tree exchange takes one or more for each level.
//
// A rank waits here only briefly, and then the call is made by messages, which know how to sleep and how to fail. But
// those need every rank, so all must agree on which way the call goes. The invariant is that `meet` gives the same
// answer to all who call it for one call, and true only if every rank has written its slot. No rank needs another to
// get its answer, so any of them may be paused or killed at any instruction, or stay away. See journal/shared-slots.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/cache_line.hpp"
#include "job/collectives/hierarchy.hpp"
#include "sennit/buffers.hpp"

namespace sennit::collectives {

class SharedSlots {
 public:
  static constexpr std::size_t kMostBytes = 512;
  /// A group gets slots only after so many calls, since finding the memory costs as much as some dozens of them.
  static constexpr std::uint64_t kCallsBeforeOpening = 32;

  static std::size_t bytes_for(std::size_t ranks);

  /// `memory` has `bytes_for(ranks)` bytes, which were zero when the first rank got them. It lies at the same offset in
  /// a page for all ranks.
  SharedSlots(void* memory, std::size_t ranks, Rank self);

  /// Offers this rank's part of a call, and waits for the others' as long as `patient()`. Returns whether all have met
  /// with the same signature. Call it only once every rank has begun the call before this one.
  template <class Patient>
  bool meet(Sequence sequence, std::uint64_t signature, ConstBytes part, Patient patient) {
    arrive(sequence, signature, part);
    while (!all_present()) {
      if (verdict() == word_for(Verdict::missed)) return false;
      if (patient()) continue;
      doubt();
      return decide(all_present() ? Verdict::met : Verdict::missed) && all_signed(signature);
    }
    // Whoever doubts after this look will find all present too.
    return (verdict() < word_for(Verdict::doubted) || decide(Verdict::met)) && all_signed(signature);
  }
  /// What a rank offered to the last meeting. It stays there until this rank begins its next call.
  const std::byte* part_of(Rank rank) const { return slots()[rank].part.data(); }
  /// Combines those parts as a tree of two or more ranks orders them, by calls of `operation(result, left, right)`.
  template <class Operation>
  void combine(const Hierarchy& tree, Bytes result, Operation operation) const {
    combined(tree, tree.root(), result, operation);
  }

 private:
  /// Processors fetch cache lines in pairs.
  static constexpr std::size_t kApart = 2 * kCacheLine;

  enum class Verdict : std::uint8_t { doubted, met, missed };
  struct alignas(kApart) VerdictLine {
    std::atomic<std::uint64_t> word;
  };
  struct alignas(kApart) Slot {
    std::atomic<std::uint64_t> stamp;  ///< Stored last.
    std::uint64_t signature;
    std::array<std::byte, kMostBytes> part;
  };

  // A rank can be one call ahead of another, so calls take turns between two sets of slots.
  std::span<Slot> slots() const { return {slots_ + stamp_ % 2 * ranks_, ranks_}; }
  std::atomic<std::uint64_t>& verdict() const { return verdicts_[stamp_ % 2].word; }
  std::uint64_t word_for(Verdict verdict) const { return stamp_ << 2 | static_cast<std::uint64_t>(verdict); }

  /// Returns the value of a subtree, which is put in `room` unless the node is a leaf.
  template <class Operation>
  const std::byte* combined(const Hierarchy& tree, NodeId node, Bytes room, Operation& operation) const {
    if (tree.is_leaf(node)) return part_of(tree.rank_at(node));
    alignas(kCacheLine) std::array<std::byte, kMostBytes> spare;
    const std::byte* left = combined(tree, tree.children(node).front(), room, operation);
    for (const NodeId child : tree.children(node).subspan(1)) {
      operation(room.data(), left, combined(tree, child, {spare.data(), room.size()}, operation));
      left = room.data();
    }
    return left;
  }

  void arrive(Sequence sequence, std::uint64_t signature, ConstBytes part);
  bool all_present() const;
  bool all_signed(std::uint64_t signature) const;
  /// Makes every rank that has yet to find all present ask for the verdict.
  void doubt() const;
  /// The first proposal after a doubt becomes the verdict. Returns whether that is `met`.
  bool decide(Verdict proposal) const;

  VerdictLine* verdicts_;
  Slot* slots_;
  std::size_t ranks_;
  Rank self_;
  std::uint64_t stamp_ = 0;  ///< One more than the sequence number of the last call that was offered.
};

}  // namespace sennit::collectives
