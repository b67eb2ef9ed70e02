#include "messaging/matching/unexpected_messages.hpp"

#include <atomic>

#include "base/assert.hpp"

namespace sennit::messaging {
namespace {

// All endpoints of a process share the count, so that a claim means nothing at another, such as that of the next epoch.
// The top bit is left to the claims of received messages.
Claim new_claim(std::uint32_t slot) {
  constexpr std::uint64_t kSerials = (std::uint64_t{1} << 63) / kSlots - 1;
  static std::atomic<std::uint64_t> claims = 0;
  return Claim{(claims++ % kSerials + 1) * kSlots + slot};
}

/// Visits the peer's messages, claimed or not. A visit may remove its own.
template <class Visit>
void for_each_of(PeerState& peer_state, Visit visit) {
  for (const PeerUnexpectedList* list : {&peer_state.unexpected.unclaimed, &peer_state.unexpected.claimed}) {
    for (UnexpectedMessage* next = list->front(); next != nullptr;)
      visit(*std::exchange(next, PeerUnexpectedList::next(*next)));
  }
}

}  // namespace

UnexpectedMessages::UnexpectedMessages(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers,
                                       Completions& completions, Statistics& statistics, const Settings& settings)
    : peer_states_(peer_states),
      control_messages_(control_messages),
      buffers_(buffers),
      completions_(completions),
      statistics_(statistics),
      eager_bytes_(eager_bytes_in(settings)),
      index_(slab_),
      headers_(std::min<std::uint64_t>(settings.unexpected_messages, kSlots / 2)),
      bytes_(settings.unexpected_bytes) {}

void UnexpectedMessages::reserve_headers(PeerState& peer_state, std::uint32_t count) {
  headers_.take(count);
  peer_state.unexpected.headers += count;
}

void UnexpectedMessages::release_headers(PeerState& peer_state, std::uint32_t count) {
  SENNIT_ASSERT(count <= peer_state.unexpected.headers);
  headers_.give_back(count);
  peer_state.unexpected.headers -= count;
}

UnexpectedMessage* UnexpectedMessages::keep(PeerState& peer_state, const MessageHeader& message, ConstBytes first) {
  UnexpectedMessage* unexpected = slab_.take();
  if (unexpected == nullptr) return nullptr;
  unexpected->message = message;
  unexpected->payload = nullptr;
  unexpected->claim = {};
  unexpected->filled = 0;
  unexpected->arrived_at = completions_.stamp();
  unexpected->lost = Errc::ok;
  peer_state.unexpected.unclaimed.push_back(*unexpected);
  arrived_.push_back(*unexpected);
  reserve_headers(peer_state, 1);

  if (message.eager != 0 && !keep_payload(peer_state, *unexpected, first)) {
    unexpected->message.eager = 0;
    if (message.size > kInlineBytes) control_messages_.advise(peer_state, true);
    if (first.size() + peer_state.arrival.left < message.eager) control_messages_.skip(peer_state, message.id);
  }
  ++(unexpected->payload || message.size == 0 ? statistics_.unexpected_with_payload
                                              : statistics_.unexpected_header_only);
  adopt_if_due(peer_state, *unexpected);
  return unexpected;
}

bool UnexpectedMessages::keep_payload(PeerState& peer_state, UnexpectedMessage& unexpected, ConstBytes first) {
  const std::size_t size = unexpected.message.eager;
  unexpected.payload = size <= unexpected.tiny.size() ? unexpected.tiny.data() : take_block(peer_state, size);
  if (unexpected.payload == nullptr) return false;
  copy_bytes(unexpected.payload, first);
  unexpected.filled = first.size();
  if (unexpected.filled < size) peer_state.unexpected.arriving = &unexpected;
  return true;
}

std::byte* UnexpectedMessages::take_block(PeerState& peer_state, std::size_t size) {
  if (size > BufferPool::kLargest) return nullptr;
  const std::size_t cost = BufferPool::cost(size);
  std::byte* block = cost <= bytes_.allowance(peer_state.unexpected.bytes) ? buffers_.take(size) : nullptr;
  if (block) {
    bytes_.take(cost);
    peer_state.unexpected.bytes += cost;
  }
  return block;
}

void UnexpectedMessages::reconsider_advice(PeerState& peer_state, const MessageHeader& message, bool matched) {
  const bool keeping_up = matched && peer_state.unexpected.unclaimed.empty();
  const std::size_t cost = BufferPool::cost(std::min(message.size, eager_bytes_));
  if (keeping_up || (bytes_.half_free() && cost <= bytes_.allowance(peer_state.unexpected.bytes))) {
    control_messages_.advise(peer_state, false);
  }
}

void UnexpectedMessages::landed(PeerState& peer_state, std::size_t size) {
  UnexpectedMessage& unexpected = *peer_state.unexpected.arriving;
  unexpected.filled += size;
  SENNIT_ASSERT(unexpected.filled <= unexpected.message.eager);
  if (unexpected.filled != unexpected.message.eager) return;
  peer_state.unexpected.arriving = nullptr;
  adopt_if_due(peer_state, unexpected);
}

void UnexpectedMessages::eager_part_withdrawn(PeerState& peer_state) {
  UnexpectedMessage& unexpected = *peer_state.unexpected.arriving;
  drop_payload(peer_state, unexpected);
  unexpected.payload = nullptr;
  unexpected.filled = unexpected.message.eager = 0;
}

void UnexpectedMessages::remove(PeerState& peer_state, UnexpectedMessage& unexpected) {
  if (unexpected.arrival_hook.linked()) {
    unlist(peer_state, unexpected);
  } else {
    peer_state.unexpected.claimed.remove(unexpected);
  }
  drop_payload(peer_state, unexpected);
  slab_.give_back(unexpected);
}

Claim UnexpectedMessages::claim(PeerState& peer_state, UnexpectedMessage& unexpected) {
  SENNIT_ASSERT(unexpected.arrival_hook.linked() && unexpected.claim == Claim{});
  unlist(peer_state, unexpected);
  peer_state.unexpected.claimed.push_back(unexpected);
  return unexpected.claim = new_claim(slot_of(unexpected.id));
}

UnexpectedMessage* UnexpectedMessages::find_claimed(Claim claim) const {
  UnexpectedMessage* unexpected = slab_.find_in_slot(static_cast<std::uint64_t>(claim) % kSlots);
  return unexpected && claim != Claim{} && unexpected->claim == claim ? unexpected : nullptr;
}

void UnexpectedMessages::adopt_all(PeerState& peer_state) {
  if (peer_state.requests.peer_is_closing) return;
  peer_state.requests.peer_is_closing = 1;
  for_each_of(peer_state, [&](UnexpectedMessage& unexpected) { adopt_if_due(peer_state, unexpected); });
}

void UnexpectedMessages::adopt_if_due(PeerState& peer_state, UnexpectedMessage& unexpected) {
  MessageHeader& message = unexpected.message;
  if (!peer_state.requests.peer_is_closing || !message.quiet || message.orphaned || unexpected.filled != message.size)
    return;
  message.adopted = true;
  control_messages_.urgent(peer_state, Adopted{message.id});
}

void UnexpectedMessages::session_ended(PeerState& peer_state, Errc reason) {
  while (UnexpectedMessage* last = peer_state.unexpected.unclaimed.back()) {
    if (last->message.adopted || last->message.orphaned) break;
    ++statistics_.unexpected_purged;
    remove(peer_state, *last);
  }
  const UnexpectedMessage* const last_kept = peer_state.unexpected.unclaimed.back();
  for_each_of(peer_state, [&](UnexpectedMessage& unexpected) {
    unexpected.precedes_adopted = last_kept != nullptr && unexpected.message.place < last_kept->message.place;
    if (!std::exchange(unexpected.message.orphaned, true) && !unexpected.message.adopted)
      lose(peer_state, unexpected, reason);
  });
}

void UnexpectedMessages::drop_orphans(PeerState& peer_state, Claim before) {
  for_each_of(peer_state, [&](UnexpectedMessage& unexpected) {
    if (!unexpected.message.orphaned || unexpected.message.place >= before) return;
    if (!unexpected.arrival_hook.linked()) return lose(peer_state, unexpected, Errc::peer_restarted);
    ++statistics_.unexpected_purged;
    remove(peer_state, unexpected);
  });
}

void UnexpectedMessages::disown(PeerState& peer_state) {
  for_each_of(peer_state, [](UnexpectedMessage& unexpected) { unexpected.message.adopted = false; });
}

void UnexpectedMessages::lose(PeerState& peer_state, UnexpectedMessage& unexpected, Errc reason) {
  if (!unexpected.arrival_hook.linked()) peer_state.unexpected.claimed.remove(unexpected);
  drop_payload(peer_state, unexpected);
  unexpected.lost = reason;
}

void UnexpectedMessages::drop_payload(PeerState& peer_state, UnexpectedMessage& unexpected) {
  if (peer_state.unexpected.arriving == &unexpected) peer_state.unexpected.arriving = nullptr;
  if (unexpected.payload == nullptr || unexpected.payload == unexpected.tiny.data()) return;
  const std::size_t cost = BufferPool::cost(unexpected.message.eager);
  SENNIT_ASSERT(cost <= peer_state.unexpected.bytes);
  bytes_.give_back(cost);
  peer_state.unexpected.bytes -= cost;
  buffers_.give_back(std::exchange(unexpected.payload, nullptr), unexpected.message.eager);
}

void UnexpectedMessages::unlist(PeerState& peer_state, UnexpectedMessage& unexpected) {
  index_.remove(unexpected);
  peer_state.unexpected.unclaimed.remove(unexpected);
  arrived_.remove(unexpected);
  release_headers(peer_state, 1);
}

}  // namespace sennit::messaging
