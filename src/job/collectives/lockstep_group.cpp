#include "job/collectives/lockstep_group.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "base/byte_order.hpp"
#include "base/secret.hpp"

namespace sennit::collectives {
namespace {

// By messages, two levels of two take as long as one of four.
constexpr std::size_t kSeatFanOut = 4;
// In the slots a rank reads every part, and by messages only a few for each level.
constexpr std::size_t kMostBytesReadInSlots = 16 << 10;
constexpr std::size_t kMostPartsRead = kMostBytesReadInSlots / LockstepGroup::kMostBytes;
static_assert(std::has_single_bit(kMostPartsRead));

constexpr std::size_t kMostBytesOfRound = Hierarchy::kNetworkFanOut * LockstepGroup::kMostBytes;

/// A slot holds one part, so a machine has a gateway for each sibling. A rank that is alone needs no slots.
std::size_t fan_out_among(std::span<const std::vector<int>> machines) {
  std::size_t fan_out = Hierarchy::kNetworkFanOut;
  for (const std::vector<int>& machine : machines) {
    if (machine.size() > 1) fan_out = std::min(fan_out, machine.size() + 1);
  }
  return fan_out;
}

/// The seat, in a machine below one child of a node, of the gateway to another child.
std::size_t gateway_seat(std::size_t seats, std::size_t own_child, std::size_t child) {
  return seats == 1 ? 0 : child - (child > own_child ? 1 : 0);
}

/// Replaces the value of one of a node's children by that of the node.
template <class PartOf, class Accumulate>
void combine_children(std::size_t children, std::size_t own_child, Bytes value, PartOf part_of, Accumulate accumulate) {
  if (value.empty()) return;
  alignas(kCacheLine) std::array<std::byte, kMostBytesOfRound> own;
  if (own_child != 0) {
    std::memcpy(own.data(), value.data(), value.size());
    std::memcpy(value.data(), part_of(0), value.size());
  }
  for (std::size_t child = 1; child < children; ++child)
    accumulate(value.data(), child == own_child ? own.data() : part_of(child));
}

auto accumulate_by(LockstepGroup::Carrier& carrier) {
  return [&carrier](std::byte* value, const std::byte* operand) { carrier.accumulate(value, operand); };
}

void receive(LockstepGroup::Carrier& carrier, Rank from, Bytes room) {
  carrier.post_receive(from, room);
  carrier.await_receives();
}

/// One member's view of a binomial tree over the numbers below `size`.
class BinomialTree {
 public:
  BinomialTree(std::size_t size, std::size_t root, std::size_t self)
      : size_(size), self_(self), distance_((self + size - root) % size) {}

  /// How far behind the root it comes, counting round.
  std::size_t distance() const { return distance_; }
  /// Calls `from(parent)`, and then `to(child)` for each child, beginning with that of the largest subtree.
  void descend(auto from, auto to) const {
    if (distance_ != 0) from(parent());
    for (std::size_t step = std::bit_ceil(subtree()) / 2; step != 0; step /= 2) to((self_ + step) % size_);
  }
  /// The reverse.
  void ascend(auto from, auto to) const {
    for (std::size_t step = 1; step < subtree(); step *= 2) from((self_ + step) % size_);
    if (distance_ != 0) to(parent());
  }

 private:
  std::size_t step_to_parent() const { return distance_ & -distance_; }
  std::size_t parent() const { return (self_ + size_ - step_to_parent()) % size_; }
  std::size_t subtree() const { return distance_ == 0 ? size_ : std::min(step_to_parent(), size_ - distance_); }

  std::size_t size_, self_, distance_;
};

}  // namespace

// A position hears from the one at the same offset in each sibling, counting round again if that sibling is smaller.
template <class RankAt>
std::vector<LockstepGroup::Round> LockstepGroup::rounds_in(const Hierarchy& tree, Position self, RankAt rank_at) {
  std::vector<Round> rounds;
  for (NodeId node = self; node != tree.root(); node = tree[node].parent) {
    const std::span<const NodeId> children = tree.children(tree[node].parent);
    Round& round = rounds.emplace_back(Round{children.size(), tree.child_index(tree[node].parent, self), {}});
    const Position offset = self - tree[node].begin, own_size = tree[node].end - tree[node].begin;
    for (std::size_t child = 0; child < children.size(); ++child) {
      if (child == round.own_child) continue;
      const Hierarchy::Node& sibling = tree[children[child]];
      const auto rank_in_sibling = [&](Position at) { return rank_at(sibling.begin + at, child, round.own_child); };
      Link& link = round.links.emplace_back(Link{child, rank_in_sibling(offset % (sibling.end - sibling.begin)), {}});
      for (Position at = offset; at < sibling.end - sibling.begin; at += own_size)
        link.destinations.push_back(rank_in_sibling(at));
    }
  }
  return rounds;
}

LockstepGroup::LockstepGroup(std::span<const std::vector<int>> machines, std::size_t own_machine, std::size_t seat)
    : machines_(machines.begin(), machines.end()),
      own_machine_(own_machine),
      seat_(seat),
      seats_(Hierarchy::even(machines[own_machine].size(), kSeatFanOut)) {
  for (const std::vector<int>& ranks : machines) places_.resize(places_.size() + ranks.size());
  for (std::uint32_t machine = 0; machine < machines.size(); ++machine) {
    for (std::uint32_t each = 0; each < machines[machine].size(); ++each)
      places_[machines[machine][each]] = {machine, each};
  }
  local_rounds_ = rounds_in(seats_, seat, [&](Position other, std::size_t, std::size_t) {
    return static_cast<Rank>(machines[own_machine][other]);
  });
  network_rounds_ = rounds_in(
      Hierarchy::even(machines.size(), fan_out_among(machines)), own_machine,
      [&](Position machine, std::size_t its_child, std::size_t own_child) {
        return static_cast<Rank>(machines[machine][gateway_seat(machines[machine].size(), its_child, own_child)]);
      });
  for (Round& round : network_rounds_) {
    std::erase_if(round.links,
                  [&](const Link& link) { return gateway_seat(seats_.size(), round.own_child, link.child) != seat; });
  }
}

void LockstepGroup::all_reduce(Carrier& carrier, Bytes value) {
  SENNIT_ASSERT(value.size() <= kMostBytes);
  count_call(carrier);
  if (seats_.size() > 1) combine_in_machine(carrier, value);
  for (const Round& round : network_rounds_) combine_across(carrier, round, value);
}

void LockstepGroup::broadcast(Carrier& carrier, Bytes value, Rank root) {
  SENNIT_ASSERT(value.size() <= kMostBytes);
  count_call(carrier);
  const std::size_t leader = leading_seat(own_machine_, root);
  if (seat_ == leader) {
    BinomialTree(machines_.size(), places_[root].machine, own_machine_)
        .descend([&](std::size_t machine) { receive(carrier, leader_of(machine, root), value); },
                 [&](std::size_t machine) { carrier.send(leader_of(machine, root), value); });
  }
  if (!(seat_ == leader ? give(carrier, value) : take(carrier, leader, value))) {
    BinomialTree(seats_.size(), leader, seat_)
        .descend([&](std::size_t seat) { receive(carrier, neighbour(seat), value); },
                 [&](std::size_t seat) { carrier.send(neighbour(seat), value); });
  }
  if (outboxes_) outboxes_->end_call(leader);
}

void LockstepGroup::reduce(Carrier& carrier, Bytes value, Rank root) {
  SENNIT_ASSERT(value.size() <= kMostBytes);
  count_call(carrier);
  const std::size_t leader = leading_seat(own_machine_, root);
  reduce_in_machine(carrier, value, leader);
  if (seat_ != leader) return;
  alignas(kCacheLine) std::array<std::byte, kMostBytes> room;
  const Bytes operand(room.data(), value.size());
  const auto from_machine = [&](std::size_t machine) {
    receive(carrier, leader_of(machine, root), operand);
    carrier.accumulate(value.data(), operand.data());
  };
  BinomialTree(machines_.size(), places_[root].machine, own_machine_).ascend(from_machine, [&](std::size_t machine) {
    carrier.send(leader_of(machine, root), value);
  });
}

// With outboxes, the head of a subtree of up to `kMostPartsRead` reads all of its parts, and combines them as its
// members would have. So they cross between cores together, and not one level after the other.
void LockstepGroup::reduce_in_machine(Carrier& carrier, Bytes value, std::size_t leader) {
  const std::size_t seats = seats_.size(), span = outboxes_ ? kMostPartsRead : 1;
  const std::size_t distance = BinomialTree(seats, leader, seat_).distance();
  const auto hand_to = [&](std::size_t seat) {
    if (!give(carrier, value)) carrier.send(neighbour(seat), value);
  };
  if (distance % span != 0) {
    hand_to((seat_ + seats - distance % span) % seats);
  } else {
    for (std::size_t step = 1; step < std::min(span, seats - distance); ++step)
      outboxes_->expect((seat_ + step) % seats, value.size());
    const auto add_subtree = [&](const auto& add, Bytes sum, std::size_t seat) -> void {
      alignas(kCacheLine) std::array<std::byte, kMostBytes> room;
      const Bytes operand(room.data(), sum.size());
      if (!take(carrier, seat, operand)) receive(carrier, neighbour(seat), operand);
      if (const BinomialTree tree(seats, leader, seat); tree.distance() % span != 0)
        tree.ascend([&](std::size_t child) { add(add, operand, child); }, [](std::size_t) {});
      carrier.accumulate(sum.data(), operand.data());
    };
    BinomialTree(seats, leader, seat_)
        .ascend([&](std::size_t child) { add_subtree(add_subtree, value, child); }, hand_to);
  }
  if (outboxes_) outboxes_->end_call(std::nullopt);
}

// Elsewhere it is always the same rank, so that few pairs need a session.
std::size_t LockstepGroup::leading_seat(std::size_t machine, Rank root) const {
  return machine == places_[root].machine ? places_[root].seat : 0;
}

bool LockstepGroup::give(Carrier& carrier, ConstBytes part) {
  std::uint64_t turns = 0;
  return outboxes_ && outboxes_->give(
                          part, [&] { return carrier.keep_waiting(turns++); },
                          [&](std::size_t seat) { carrier.send(neighbour(seat), {}); });
}

bool LockstepGroup::take(Carrier& carrier, std::size_t seat, Bytes room) {
  if (!outboxes_) return false;
  std::uint64_t turns = 0;
  const std::optional<ConstBytes> part = outboxes_->take(
      seat, [&] { return carrier.keep_waiting(turns++); }, [&] { receive(carrier, neighbour(seat), {}); });
  if (!part) return false;
  if (part->size() != room.size()) carrier.note_wrong_size();
  std::copy_n(part->begin(), std::min(part->size(), room.size()), room.begin());
  return true;
}

void LockstepGroup::combine_in_machine(Carrier& carrier, Bytes value) {
  if (value.size() * seats_.size() > kMostBytesReadInSlots || !meet(carrier, value.size(), value))
    return combine_by_messages(carrier, value, accumulate_by(carrier));
  if (value.empty()) return;
  slots_->combine(seats_, value, [&](std::byte* result, const std::byte* left, const std::byte* right) {
    if (result != left) std::memcpy(result, left, value.size());
    carrier.accumulate(result, right);
  });
}

void LockstepGroup::combine_across(Carrier& carrier, const Round& round, Bytes value) {
  alignas(kCacheLine) std::array<std::byte, kMostBytesOfRound> parts;
  const std::size_t size = value.size();
  std::memset(parts.data(), 0, round.children * size);
  trade(carrier, round, value, parts.data());
  const auto received = [&](std::size_t child) -> const std::byte* { return parts.data() + child * size; };
  if (seats_.size() > 1) {
    if (meet(carrier, size, round.links.empty() ? ConstBytes() : ConstBytes(received(round.links[0].child), size))) {
      const auto in_slot = [&](std::size_t child) {
        return slots_->part_of(gateway_seat(seats_.size(), round.own_child, child));
      };
      return combine_children(round.children, round.own_child, value, in_slot, accumulate_by(carrier));
    }
    merge_by_messages(carrier, {parts.data(), round.children * size});
  }
  combine_children(round.children, round.own_child, value, received, accumulate_by(carrier));
}

void LockstepGroup::trade(Carrier& carrier, const Round& round, ConstBytes value, std::byte* parts) {
  for (const Link& link : round.links)
    carrier.post_receive(link.source, {parts + link.child * value.size(), value.size()});
  for (const Link& link : round.links) {
    for (const Rank rank : link.destinations) carrier.send(rank, value);
  }
  carrier.await_receives();
}

template <class Accumulate>
void LockstepGroup::combine_by_messages(Carrier& carrier, Bytes value, Accumulate accumulate) const {
  alignas(kCacheLine) std::array<std::byte, kSeatFanOut * kMostBytesOfRound> parts;
  for (const Round& round : local_rounds_) {
    trade(carrier, round, value, parts.data());
    const auto received = [&](std::size_t child) -> const std::byte* { return parts.data() + child * value.size(); };
    combine_children(round.children, round.own_child, value, received, accumulate);
  }
}

void LockstepGroup::merge_by_messages(Carrier& carrier, Bytes bits) const {
  combine_by_messages(carrier, bits, [size = bits.size()](std::byte* value, const std::byte* operand) {
    for (std::size_t at = 0; at < size; ++at) value[at] |= operand[at];
  });
}

// Whichever way the last meeting went, every rank of the machine has begun it, as the slots require.
bool LockstepGroup::meet(Carrier& carrier, std::size_t size_bytes, ConstBytes part) {
  std::uint64_t turns = 0;
  return slots_ && slots_->meet(meetings_++, size_bytes, part, [&] { return carrier.keep_waiting(turns++); });
}

// A group that got no memory asks again, since others may have given theirs back.
void LockstepGroup::count_call(Carrier& carrier) {
  if (!slots_ && seats_.size() > 1 && ++calls_ >= SharedSlots::kCallsBeforeOpening && std::has_single_bit(calls_))
    open_slots(carrier);
}

// The first word counts the ranks that have the memory. Some may have got none, or in a container one of their own.
// Once all have tried, either all find it complete or none does.
void LockstepGroup::open_slots(Carrier& carrier) {
  const std::size_t first_outbox = 1 + SharedSlots::bytes_for(seats_.size()) / sizeof(std::uint64_t);
  const std::size_t size_bytes = first_outbox * sizeof(std::uint64_t) + Outboxes::bytes_for(seats_.size());
  std::uint64_t name = seat_ == 0 ? unguessable_number() : 0;
  std::shared_ptr<void> memory = seat_ == 0 ? carrier.attach_memory(name, size_bytes) : nullptr;
  if (!memory) name = 0;
  merge_by_messages(carrier, std::as_writable_bytes(std::span(&name, 1)));
  if (name == 0) return;
  if (seat_ != 0) memory = carrier.attach_memory(name, size_bytes);
  auto* const words = static_cast<std::uint64_t*>(memory.get());
  if (memory) ++std::atomic_ref(*words);
  merge_by_messages(carrier, {});
  if (!memory || std::atomic_ref(*words) != seats_.size()) return;
  memory_ = std::move(memory);
  outboxes_.emplace(words + first_outbox, seats_.size(), seat_);
  slots_.emplace(words + 1, seats_.size(), seat_);
}

}  // namespace sennit::collectives
