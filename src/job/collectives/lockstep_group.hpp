// Small collectives for a group whose messages another library carries, such as an MPI's communicator.
// Every call blocks, and all ranks make the same calls in the same order.
//
// The ranks of a machine meet in shared slots, after which each has the machine's value. Then, for each level of a
// hierarchy of machines, every machine gets the values of its sibling subtrees. Each of those comes to another of its
// ranks, the *gateway* to that sibling, and the ranks meet again to share them. So a level takes one trip through the
// network, for which a rank sends about one message.
//
// Ranks that have no slots, or have missed each other there, trade messages along their machine's hierarchy. Those
// name their sender, so the carrier notices a rank that has failed. Invariant: values are combined from left to right
// in the two hierarchies, so the result is the same at every rank and on either way. See journal/mpi-collectives.md.
//
// A broadcast or a reduction has no meeting, so that no rank waits for one whose data it does not need. One rank leads
// each machine, and the leaders form a binomial tree around the root. So do the seats of a machine around their leader,
// but outboxes let them skip its levels.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "job/collectives/algorithms/outboxes.hpp"
#include "job/collectives/algorithms/shared_slots.hpp"
#include "job/collectives/hierarchy.hpp"

namespace sennit::collectives {

class LockstepGroup {
 public:
  static constexpr std::size_t kMostBytes = SharedSlots::kMostBytes;

  /// What one call needs from the other library. It keeps any error to itself, and the call goes on to its end.
  class Carrier {
   public:
    /// The most receives that are posted before they are awaited.
    static constexpr std::size_t kMostReceives = Hierarchy::kNetworkFanOut - 1;

    /// The messages of one pair keep their order.
    virtual void post_receive(Rank from, Bytes room) = 0;
    /// It may wait until the receive is posted.
    virtual void send(Rank to, ConstBytes data) = 0;
    virtual void await_receives() = 0;
    /// Another rank has given a part of another size.
    virtual void note_wrong_size() = 0;
    /// Combines an operand into `value`. It need not be associative or commutative.
    virtual void accumulate(std::byte* value, const std::byte* operand) = 0;
    /// Called in each turn of a wait in the slots, with the turns so far. Returns whether it is worth another.
    virtual bool keep_waiting(std::uint64_t turns) = 0;
    /// As `SlotMemory::attach`.
    virtual std::shared_ptr<void> attach_memory(std::uint64_t name, std::size_t size_bytes) = 0;

   protected:
    ~Carrier() = default;
  };

  /// `machines` lists the ranks of each machine. All ranks must give the same lists.
  LockstepGroup(std::span<const std::vector<int>> machines, std::size_t own_machine, std::size_t seat);

  /// Replaces `value` by the combination of all ranks' values. With an empty one it is a barrier.
  void all_reduce(Carrier& carrier, Bytes value);
  /// Replaces `value` by the root's.
  void broadcast(Carrier& carrier, Bytes value, Rank root);
  /// Replaces the root's `value` by the combination of all, in an order that depends on the root. Others' are spoilt.
  void reduce(Carrier& carrier, Bytes value, Rank root);
  Rank own_rank() const { return machines_[own_machine_][seat_]; }
  bool has_slots() const { return slots_.has_value(); }

 private:
  /// This rank's trade with one sibling of the subtree that it is in.
  struct Link {
    std::size_t child;
    Rank source;
    std::vector<Rank> destinations;  ///< There is one, unless the two subtrees differ in size.
  };
  /// The joining of one node's children.
  struct Round {
    std::size_t children, own_child;
    std::vector<Link> links;
  };

  struct Place {
    std::uint32_t machine, seat;
  };

  template <class RankAt>
  static std::vector<Round> rounds_in(const Hierarchy& tree, Position self, RankAt rank_at);
  static void trade(Carrier& carrier, const Round& round, ConstBytes value, std::byte* parts);

  void combine_in_machine(Carrier& carrier, Bytes value);
  void combine_across(Carrier& carrier, const Round& round, Bytes value);
  template <class Accumulate>
  void combine_by_messages(Carrier& carrier, Bytes value, Accumulate accumulate) const;
  /// Gives all ranks of the machine the bits that any of them has set.
  void merge_by_messages(Carrier& carrier, Bytes bits) const;
  bool meet(Carrier& carrier, std::size_t size_bytes, ConstBytes part);
  void count_call(Carrier& carrier);
  void open_slots(Carrier& carrier);

  void reduce_in_machine(Carrier& carrier, Bytes value, std::size_t leader);
  std::size_t leading_seat(std::size_t machine, Rank root) const;
  Rank leader_of(std::size_t machine, Rank root) const { return machines_[machine][leading_seat(machine, root)]; }
  Rank neighbour(std::size_t seat) const { return machines_[own_machine_][seat]; }
  /// These two return false if the part must go by messages.
  bool give(Carrier& carrier, ConstBytes part);
  bool take(Carrier& carrier, std::size_t seat, Bytes room);

  std::vector<std::vector<int>> machines_;
  std::vector<Place> places_;  ///< By rank.
  std::size_t own_machine_, seat_;
  Hierarchy seats_;  ///< Its positions are the seats of this machine.
  std::vector<Round> local_rounds_, network_rounds_;
  std::shared_ptr<void> memory_;
  std::optional<SharedSlots> slots_;
  std::optional<Outboxes> outboxes_;
  std::uint64_t calls_ = 0;
  Sequence meetings_ = 0;
};

}  // namespace sennit::collectives
