#include "chaos/worker/receiver.hpp"

#include "chaos/record/sparse.hpp"
#include "chaos/record/tiny.hpp"

namespace sennit::chaos {
namespace {

constexpr Instant kRestAfterVainPeek = 10 * kMillisecond;
constexpr Instant kRestAfterPeekAtNobody = 200 * kMillisecond;
/// How far beyond a message its buffer is watched.
constexpr std::size_t kMargin = 64;

}  // namespace

Receiver::Receiver(Workshop& shop, const Contact& contact, Desk& desk) : shop_(shop), contact_(contact), desk_(desk) {
  if (shop.features.multi_receive && shop.prng.one_in(2)) multi_.emplace(shop, contact, desk);
}

Bytes Receiver::buffer(std::uint8_t index, bool turn) const {
  return {desk_.receives[index][turn].data(), kRoles[index].capacity};
}

void Receiver::post_what_is_due(Instant now) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!shop_.features.overlapping_receives && index < kUntaggedSlot && index != kEitherSideSlot) continue;
    if (index == kUntaggedSlot && multi_) {
      multi_->post_if_due(now);
    } else if (slot.pending == nullptr && slot.due <= now) {
      slot.pending = post(index);
    }
  }
}

void Receiver::cancel_one() {
  Entry* entry = slots_[shop_.prng.below(slots_.size())].pending;
  if (entry != nullptr && entry->lane != kPeeked) shop_.library.cancel(entry);
}

Entry* Receiver::post(std::uint8_t index) {
  const Role& role = kRoles[index];
  const Bytes bytes = buffer(index, slots_[index].turn);
  Entry operation{.value = shop_.offset_of(bytes),
                  .rank = contact_.rank,
                  .kind = role.any_source ? Kind::receive_any : Kind::receive,
                  .slot = index,
                  .lane = role.lane};
  if (slots_[index].claimed) return take_claimed(operation, bytes);
  if (role.lane == kPeeked) operation.kind = Kind::peek;
  return shop_.post(operation, [&](Entry& entry) {
    const Peer from = role.any_source ? kAnyPeer : contact_.peer();
    if (role.lane == kPeeked) {
      return shop_.library.peek(from, tag_of(kPeeked), {.context = &entry, .ignore = kSequenceBits});
    }
    return shop_.library.receive(from, tag_of(role.lane), Pieces(bytes.data(), bytes.size(), shop_.prng),
                                 {.context = &entry,
                                  .ignore = role.either_side ? tag_of(kRight) : 0,
                                  .untagged = role.lane == kUntagged && shop_.has_untagged_lane});
  });
}

Entry* Receiver::take_claimed(Entry operation, Bytes bytes) {
  std::optional<Completion>& claimed = slots_[operation.slot].claimed;
  operation.incarnation = claimed->data;
  operation.sequence = claimed->tag & kSequenceBits;
  if (shop_.prng.one_in(3)) operation.kind = Kind::discard;
  Entry* posted = shop_.post(operation, [&](Entry& entry) {
    return entry.kind == Kind::discard ? shop_.library.discard(claimed->claim, {.context = &entry})
                                       : shop_.library.receive_claimed(claimed->claim, bytes, {.context = &entry});
  });
  if (posted != nullptr) claimed.reset();
  return posted;
}

void Receiver::complete(Entry& entry, const Completion& done) {
  if (entry.kind == Kind::multi_receive) return multi_->complete(entry, done);
  Slot& slot = slots_[entry.slot];
  slot.pending = nullptr;
  if (entry.kind == Kind::peek && done.status.ok()) {
    slot.claimed = done;
    entry.incarnation = done.data;
    entry.sequence = done.tag & kSequenceBits;
  }
  const Instant message_posted = is_receive(entry.kind) && done.status.ok() ? inspect(entry, done) : 0;
  shop_.end(entry, done.status);
  if (is_receive(entry.kind)) {
    entry.value = message_posted;
    retire_buffer(entry);
  }
  if (done.status == Errc::no_message) {
    slot.due = entry.ended + (contact_.reachable ? kRestAfterVainPeek : kRestAfterPeekAtNobody);
  } else if (!done.status.ok() && done.status != Errc::truncated && done.status != Errc::canceled) {
    slot.due = entry.ended + kRestAfterFailure;
  }
}

Instant Receiver::inspect(Entry& entry, const Completion& done) const {
  const Role& role = kRoles[entry.slot];
  const Bytes bytes = buffer(entry.slot, slots_[entry.slot].turn);
  const bool tiny = done.size < kSmallestPayload;
  std::optional<Stamp> stamp =
      tiny ? whole_tiny_message(bytes, done, shop_.incarnation()) : whole_payload(bytes, rank_of(shop_.incarnation()));
  if (!stamp) {
    entry.flaw = role.lane == kOversized ? Flaw::not_truncated : Flaw::wrong_bytes;
    entry.incarnation = 0;
    return 0;
  }
  if (tiny && role.lane == kIntroduction) stamp->lane = kIntroduction;
  const bool as_asked =
      role.takes(stamp->lane) && (role.any_source || rank_of(stamp->incarnation) == entry.rank) &&
      (role.lane != kPeeked || (stamp->incarnation == entry.incarnation && stamp->sequence == entry.sequence));
  const bool as_reported = done.size == stamp->size && done.peer == Peer(rank_of(stamp->incarnation)) &&
                           (role.lane == kUntagged || (done.tag & ~kSequenceBits) == tag_of(stamp->lane));
  if (!as_asked || !as_reported) entry.flaw = Flaw::wrong_report;
  entry.incarnation = stamp->incarnation;
  entry.sequence = stamp->sequence;
  entry.size = stamp->size;
  entry.lane = stamp->lane;
  return stamp->posted;
}

void Receiver::retire_buffer(Entry& entry) {
  Slot& slot = slots_[entry.slot];
  const Bytes used = buffer(entry.slot, slot.turn);
  std::size_t dirty = entry.incarnation != 0 && entry.succeeded() ? entry.size : used.size();
  if (!entry.succeeded() && blames_peer(entry.code)) {
    // A size marks a message that was cut off half way.
    entry.size = is_blank(used) ? 0 : 1;
    if (entry.size != 0) clear(used);
  } else {
    clear(used.first(dirty));
  }
  slot.turn = !slot.turn;
  const Bytes next(buffer(entry.slot, slot.turn).data(), std::min(slot.idle_bytes + kMargin, kHugePayload));
  if (!is_blank(next)) {
    entry.flaw = Flaw::touched_late;
    clear(next);
  }
  slot.idle_bytes = dirty;
}

}  // namespace sennit::chaos
