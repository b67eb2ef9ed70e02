#include "chaos/worker/multi_receiver.hpp"

#include "chaos/record/sparse.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {

void MultiReceiver::post_if_due(Instant now) {
  if (pending_ || now < due_) return;
  const Entry operation{.value = shop_.offset_of(buffer_),
                        .rank = contact_.rank,
                        .kind = Kind::multi_receive,
                        .slot = kUntaggedSlot,
                        .lane = kUntagged,
                        .flaw = is_blank(buffer_) ? Flaw::none : Flaw::touched_late};
  pending_ = nullptr != shop_.post(operation, [&](Entry& entry) {
    return shop_.library.receive(contact_.peer(), 0, buffer_,
                                 {.context = &entry, .untagged = true, .multi_min_free = kMediumPayload});
  });
}

void MultiReceiver::complete(Entry& entry, const Completion& done) {
  if (done.status.ok() && done.size != 0) inspect(entry, done);
  if (!done.buffer_released) return;
  for (const auto& [place, message] : messages_) shop_.record.add(message);
  messages_.clear();
  shop_.end(entry, done.status);
  clear(buffer_);
  pending_ = false;
  if (!done.status.ok()) due_ = entry.ended + kRestAfterFailure;
}

void MultiReceiver::inspect(const Entry& whole, const Completion& done) {
  Entry message{
      .posted = whole.posted, .rank = whole.rank, .kind = Kind::receive, .slot = whole.slot, .lane = whole.lane};
  if (const std::optional<Stamp> stamp = whole_payload({done.buffer, done.size}, rank_of(shop_.incarnation()))) {
    message.incarnation = stamp->incarnation;
    message.value = stamp->posted;
    message.sequence = stamp->sequence;
    message.size = stamp->size;
    const bool as_asked = stamp->lane == kUntagged && rank_of(stamp->incarnation) == whole.rank;
    if (!as_asked || done.size != stamp->size || done.peer != Peer(whole.rank)) message.flaw = Flaw::wrong_report;
  } else {
    message.flaw = Flaw::wrong_bytes;
  }
  shop_.end(message, done.status);
  messages_.emplace(done.buffer, message);
}

}  // namespace sennit::chaos
