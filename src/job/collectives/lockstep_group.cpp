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
    : seat_(seat), seats_(Hierarchy::even(machines[own_machine].size(), kSeatFanOut)) {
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
  if (seats_.size() > 1) {
    // A group that got no memory asks again, since others may have given theirs back.
    if (!slots_ && ++calls_ >= SharedSlots::kCallsBeforeOpening && std::has_single_bit(calls_)) open_slots(carrier);
    combine_in_machine(carrier, value);
  }
  for (const Round& round : network_rounds_) combine_across(carrier, round, value);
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

// The first word counts the ranks that have the memory. Some may have got none, or in a container one of their own.
// Once all have tried, either all find it complete or none does.
void LockstepGroup::open_slots(Carrier& carrier) {
  const std::size_t size_bytes = sizeof(std::uint64_t) + SharedSlots::bytes_for(seats_.size());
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
  slots_.emplace(words + 1, seats_.size(), seat_);
}

}  // namespace sennit::collectives
