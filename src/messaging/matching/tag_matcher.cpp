#include "messaging/matching/tag_matcher.hpp"

namespace sennit::messaging {

TagMatcher::TagMatcher(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers,
                       Completions& completions, Sink& sink, Statistics& statistics, const Settings& settings)
    : peer_states_(peer_states),
      control_messages_(control_messages),
      completions_(completions),
      statistics_(statistics),
      receives_(peer_states, buffers, completions, sink, statistics, settings),
      receiver_(peer_states, control_messages, sink, statistics, receives_),
      unexpected_(peer_states, control_messages, buffers, completions, statistics, settings),
      backpressure_(peer_states, control_messages, completions, statistics, receives_, unexpected_, returned_,
                    [this](PeerState& peer_state, Receive& receive, const MessageHeader& offer) {
                      return !give_older_returned(receive, offer) && give(peer_state, receive, offer, {});
                    }) {}

Status TagMatcher::receive(PeerIndex from, Tag tag, const IoVec& buffer, const ReceiveOptions& options) {
  const bool multi = options.multi_min_free.has_value();
  if (multi && (!options.untagged || buffer.pieces().size() != 1 || buffer.strides())) return Errc::invalid_argument;
  Receive* receive = nullptr;
  const Errc refusal = receives_.admit(multi ? Role::multi_receive : Role::receive, buffer, options, from, receive);
  if (refusal != Errc::ok) return refusal;
  receive->pattern = Pattern::of(from, tag, options.ignore, options.untagged);
  if (!returned_.empty() && fill_from_returned(*receive)) return {};
  if (!unexpected_.empty() && fill_from_unexpected(*receive)) return {};
  if (receives_.post(*receive)) backpressure_.receive_posted(*receive);
  return {};
}

// Returns whether the receive is done with.
[[gnu::noinline]] bool TagMatcher::fill_from_returned(Receive& receive) {
  const UnexpectedMessage* rival = unexpected_.find(receive.pattern);
  return returned_.give_earliest(receive, [&](PeerIndex from, Claim place) {
    if (returned_.is_behind_held(from, place) && !returned_.needs_no_match_request(receive, place)) return false;
    if (rival == nullptr) return true;
    // Held messages join the unexpected queue late, so only one sender's are there in the order of their places.
    Pattern from_sender = receive.pattern;
    from_sender.source = from;
    const UnexpectedMessage* sibling = unexpected_.find(from_sender);
    return place < rival->message.place && (sibling == nullptr || place < sibling->message.place);
  });
}

// Returns whether the receive is done with. One that is gone still reads as not accepting, because nothing can have
// taken its place yet.
[[gnu::noinline, gnu::flatten]] bool TagMatcher::fill_from_unexpected(Receive& receive) {
  while (UnexpectedMessage* unexpected = unexpected_.find(receive.pattern)) {
    give_unexpected(receive, *unexpected);
    if (!receive.accepting) return true;
  }
  return false;
}

Status TagMatcher::peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  if (action > PeekAction::discard) return Errc::invalid_argument;
  const Role role = action == PeekAction::look    ? Role::peek_look
                    : action == PeekAction::claim ? Role::peek_claim
                                                  : Role::peek_discard;
  Receive* peek = nullptr;
  if (const Errc refusal = receives_.admit(role, {}, options, std::nullopt, peek); refusal != Errc::ok) {
    return refusal;
  }
  peek->pattern = Pattern::of(from, tag, options.ignore, options.untagged);
  if (!returned_.empty() && fill_from_returned(*peek)) return {};
  if (UnexpectedMessage* unexpected = unexpected_.find(peek->pattern)) {
    give_unexpected(*peek, *unexpected);
  } else if (const std::uint32_t holders = backpressure_.holders(from); holders == 0) {
    receives_.fail(*peek, Errc::no_message);
  } else if (receives_.post(*peek)) {
    ++statistics_.peeks_deferred;
    peek->outstanding = holders;
    backpressure_.receive_posted(*peek);
  }
  return {};
}

Status TagMatcher::take_claimed(Claim claim, Role role, const IoVec& buffer, const ReceiveOptions& options) {
  if (completions_.closing()) return Errc::closed;
  UnexpectedMessage* unexpected = unexpected_.find_claimed(claim);
  if ((unexpected == nullptr && !returned_.is_claimed(claim)) || options.multi_min_free) return Errc::invalid_argument;
  Receive* receive = nullptr;
  const Errc refusal = receives_.admit(role, buffer, options, std::nullopt, receive);
  if (refusal != Errc::ok) return refusal;
  if (unexpected == nullptr) {
    returned_.give_claimed(*receive, claim);
    return {};
  }
  receive->pattern = Pattern::of(unexpected->envelope(), {});
  if (unexpected->lost == Errc::ok) {
    give_unexpected(*receive, *unexpected);
    return {};
  }
  if (unexpected->precedes_adopted) {
    receives_.fail_in_place_of(*receive, unexpected->message, unexpected->lost);
  } else {
    receives_.fail(*receive, unexpected->lost);
  }
  unexpected_.forget(*unexpected);
  return {};
}

void TagMatcher::give_unexpected(Receive& receive, UnexpectedMessage& unexpected) {
  const MessageHeader& message = unexpected.message;
  if (!message.adopted && !message.orphaned && peer_states_.is_overdue(message.envelope.peer)) [[unlikely]] {
    if (give_in_doubt(receive, unexpected)) return;
  }
  if (receive.role == Role::peek_look && unexpected.lost == Errc::ok) return show(receive, unexpected.message, {});
  PeerState& peer_state = *peer_states_.find(unexpected.envelope().peer);
  if (unexpected.lost != Errc::ok) [[unlikely]] {
    receives_.fail_in_place_of(receive, unexpected.message, unexpected.lost);
    unexpected_.remove(peer_state, unexpected);
  } else if (receive.role == Role::peek_claim) {
    show(receive, unexpected.message, {}, unexpected_.claim(peer_state, unexpected));
  } else {
    statistics_.unexpected_matched_in_flight += peer_state.unexpected.arriving == &unexpected;
    receiver_.begin(peer_state, receive, unexpected.message, unexpected.bytes());
    unexpected_.remove(peer_state, unexpected);
  }
  backpressure_.header_freed(peer_state);
  peer_states_.tidy(peer_state);
}

// The sender may have died long ago, unnoticed during our own pause (P5). The message matches as ever, but only its
// sender's next record completes the receive. Returns false if the receive needs more bytes, and so waits anyway.
[[gnu::noinline]] bool TagMatcher::give_in_doubt(Receive& receive, UnexpectedMessage& unexpected) {
  PeerState& peer_state = *peer_states_.find(unexpected.envelope().peer);
  if (std::min(unexpected.message.size, receive.buffer.size - receive.used) > unexpected.filled) return false;
  Delivery* delivery = receiver_.begin_in_doubt(peer_state, receive, unexpected.message, unexpected.bytes());
  if (delivery == nullptr || receive.role == Role::peek_look) return true;
  if (receive.role == Role::peek_claim) {
    delivery->claim = unexpected_.claim(peer_state, unexpected);
  } else {
    unexpected_.remove(peer_state, unexpected);
  }
  backpressure_.header_freed(peer_state);
  return true;
}

bool TagMatcher::message_arrived(PeerState& peer_state, const MessageHeader& message, ConstBytes first) {
  if (peer_state.eager_delivery || peer_state.unexpected.arriving) return false;
  if (peer_state.backpressure) [[unlikely]] {
    return held_message_arrived(peer_state, message, first);
  }
  if (message.candidate) return false;

  const bool matched = match(peer_state, message, first, kEveryReceive);
  if (!matched) {
    if (completions_.closing()) {
      refuse(peer_state, message);
    } else if (unexpected_.header_allowance(peer_state) == 0 || !keep_in_order(peer_state, message, first)) {
      backpressure_.hold(peer_state, message);
      return true;
    }
  }
  if (message.header_only) unexpected_.reconsider_advice(peer_state, message, matched);
  return true;
}

bool TagMatcher::held_message_arrived(PeerState& peer_state, MessageHeader message, ConstBytes first) {
  // The sender must hear at once that it need not hold what we take, so an unfinished eager part is not waited for.
  if (first.size() < message.size) {
    message.eager = 0;
    first = {};
  }
  if (message.candidate)
    return ReceiverBackpressure::answer_due(peer_state) && candidate_arrived(peer_state, message, first);
  const std::optional<Claim> place = peer_state.backpressure->places.add(receives_);
  if (!place) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return true;
  }
  message.place = *place;
  const std::uint64_t watermark = peer_state.backpressure->watermarks[message.envelope.untagged];
  backpressure_.announced(peer_state, message.envelope, match(peer_state, message, first, watermark));
  return true;
}

bool TagMatcher::candidate_arrived(PeerState& peer_state, const MessageHeader& message, ConstBytes first) {
  if (peer_state.backpressure->resending) {
    backpressure_.none_held_before(peer_state, message.place);
    if (completions_.closing()) {
      refuse(peer_state, message);
    } else if (!match(peer_state, message, first, kEveryReceive)) {
      keep(peer_state, message, first);
    }
    backpressure_.header_resent(peer_state, message);
  } else if (Receive* receive = ReceiverBackpressure::receive_for_candidate(peer_state)) {
    if (peer_state.backpressure->forgotten == 0 || !receive->pattern.matches(message.envelope)) return false;
    if (give_older_returned(*receive, message)) {
      backpressure_.candidate_declined(peer_state, message);
    } else {
      backpressure_.candidate_accepted(peer_state, message, give(peer_state, *receive, message, first));
    }
  } else {
    backpressure_.candidate_declined(peer_state, message);
  }
  return true;
}

// Returns whether the receive is done with.
bool TagMatcher::give_older_returned(Receive& receive, const MessageHeader& held) {
  const auto is_older = [&](PeerIndex from, Claim place) { return from == held.envelope.peer && place < held.place; };
  return !returned_.empty() && returned_.give_earliest(receive, is_older);
}

bool TagMatcher::no_candidate_arrived(PeerState& peer_state) {
  if (!ReceiverBackpressure::answer_due(peer_state) || peer_state.backpressure->resending) return false;
  backpressure_.no_candidate(peer_state);
  return true;
}

void TagMatcher::flush_arrived(PeerState& peer_state) {
  control_messages_.expedite(peer_state);
  // This walk goes back only as far as the previous flush, so that flushing often costs no more than flushing once.
  const PeerUnexpectedList& unclaimed = peer_state.unexpected.unclaimed;
  for (UnexpectedMessage* unexpected = unclaimed.back(); unexpected; unexpected = unclaimed.previous(*unexpected)) {
    if (std::exchange(unexpected->message.awaited, Awaited::by_flush) == Awaited::by_flush) break;
  }
  // These two are in the order of matching, not of arrival.
  for (UnexpectedMessage* claimed = peer_state.unexpected.claimed.front(); claimed; claimed = claimed->peer_hook.next) {
    claimed->message.awaited = Awaited::by_flush;
  }
  for (Delivery* delivery = peer_state.deliveries.front(); delivery; delivery = delivery->hook.next) {
    delivery->message.awaited = Awaited::by_flush;
  }
}

// Returns whether the message was taken.
inline bool TagMatcher::match(PeerState& peer_state, const MessageHeader& message, ConstBytes first,
                              std::uint64_t posted_before) {
  while (true) {
    Receive* receive = receives_.posted().earliest(peer_state, message.envelope);
    if (receive == nullptr || receive->order >= posted_before) return false;
    if (give(peer_state, *receive, message, first)) return true;
  }
}

// Returns whether the message was taken, which a peek that only looks does not do.
inline bool TagMatcher::give(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes first) {
  if (receive.role == Role::peek_look) {
    show(receive, message, {});
    return false;
  }
  if (receive.role != Role::peek_claim) [[likely]] {
    receiver_.begin(peer_state, receive, message, first);
  } else if (UnexpectedMessage* unexpected = keep(peer_state, message, first)) {
    show(receive, message, {}, unexpected_.claim(peer_state, *unexpected));
  } else {
    show(receive, message, Errc::out_of_resources);
  }
  return true;
}

inline UnexpectedMessage* TagMatcher::keep_in_order(PeerState& peer_state, const MessageHeader& message,
                                                    ConstBytes first) {
  UnexpectedMessage* unexpected = unexpected_.keep(peer_state, message, first);
  if (unexpected != nullptr) unexpected->message.place = receives_.place_of(message);
  return unexpected;
}

// For a message that can no longer be left with its sender.
UnexpectedMessage* TagMatcher::keep(PeerState& peer_state, const MessageHeader& message, ConstBytes first) {
  UnexpectedMessage* unexpected = keep_in_order(peer_state, message, first);
  if (unexpected == nullptr) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
  } else if (peer_state.backpressure) {
    control_messages_.urgent(peer_state, Kept{message.id});
  }
  return unexpected;
}

void TagMatcher::show(Receive& peek, const MessageHeader& message, Status status, Claim claim) {
  receives_.conclude(peek, message, receives_.assign(peek, message), status, claim);
}

void TagMatcher::refuse(PeerState& peer_state, const MessageHeader& message) {
  control_messages_.urgent(peer_state, Failed{message.id, Errc::peer_closed, Outcome::did_not_happen});
}

Bytes TagMatcher::eager_landing(const PeerState& peer_state) {
  if (peer_state.eager_delivery) return MessageReceiver::landing(*peer_state.eager_delivery);
  return peer_state.unexpected.arriving ? UnexpectedMessages::landing(*peer_state.unexpected.arriving) : Bytes{};
}

void TagMatcher::eager_landed(PeerState& peer_state, std::size_t size) {
  if (peer_state.eager_delivery) {
    receiver_.landed(peer_state, *peer_state.eager_delivery, size);
  } else if (peer_state.unexpected.arriving) {
    unexpected_.landed(peer_state, size);
  }
}

void TagMatcher::eager_part_withdrawn(PeerState& peer_state) {
  if (peer_state.eager_delivery) {
    receiver_.eager_part_withdrawn(peer_state);
  } else if (peer_state.unexpected.arriving) {
    unexpected_.eager_part_withdrawn(peer_state);
  }
}

void TagMatcher::fail_deliveries(PeerState& peer_state, Errc reason) {
  // A peek that fails gives nobody its claim.
  for (const Delivery* each = peer_state.deliveries.front(); each != nullptr; each = each->hook.next) {
    if (UnexpectedMessage* claimed = unexpected_.find_claimed(each->claim)) unexpected_.remove(peer_state, *claimed);
  }
  receiver_.fail_all(peer_state, reason);
}

void TagMatcher::session_ended(PeerState& peer_state, Errc reason) {
  fail_deliveries(peer_state, reason);
  if (peer_state.backpressure) backpressure_.none_held_before(peer_state, receives_.next_claim());
  for (const ReceiveList* list : {&peer_state.posted, &peer_state.watches}) {
    for (Receive* next = list->front(); next != nullptr;) {
      Receive& receive = *std::exchange(next, next->hook.next);
      if (reason != Errc::peer_closed || !receive.outlasts_closing) receives_.fail(receive, reason);
    }
  }
  drop_messages(peer_state, reason);
}

void TagMatcher::drop_messages(PeerState& peer_state, Errc reason) {
  fail_deliveries(peer_state, reason);
  backpressure_.end(peer_state);
  unexpected_.session_ended(peer_state, reason);
}

// Refusing, rather than ignoring, spares two peers that close with unmatched sends to each other the whole linger.
void TagMatcher::begin_close() {
  receives_.cancel_all();
  peer_states_.for_each([this](PeerState& peer_state) {
    for (PeerUnexpectedList* list : {&peer_state.unexpected.unclaimed, &peer_state.unexpected.claimed}) {
      while (UnexpectedMessage* unexpected = list->front()) {
        if (!unexpected->message.orphaned) refuse(peer_state, unexpected->message);
        unexpected_.remove(peer_state, *unexpected);
      }
    }
  });
  backpressure_.wake_all();
}

}  // namespace sennit::messaging
