#include "messaging/backpressure/receiver_backpressure.hpp"

#include "base/assert.hpp"

namespace sennit::messaging {
namespace {

// A receive from any source begins a round with every held peer, and a match request takes about 50 bytes until it is
// answered. So where thousands are held, rounds are shorter.
constexpr std::size_t kMatchRequestsInAllRounds = 1 << 16;

}  // namespace

void ReceiverBackpressure::hold(PeerState& peer_state, const MessageHeader& message) {
  SENNIT_ASSERT(peer_state.backpressure == nullptr);
  BackpressureState* backpressure = slab_.take();
  if (backpressure == nullptr) return peer_states_.abort(peer_state.peer, Errc::out_of_resources);
  const std::uint64_t watermark = receives_.posted().next_order();
  *backpressure = {.watermarks = {watermark, watermark}, .peer = peer_state.peer, .id = backpressure->id, .lent = true};
  backpressure->earliest_held = backpressure->places.add(receives_).value();
  peer_state.backpressure = backpressure;
  between_rounds_.push_back(*backpressure);
  announced(peer_state, message.envelope, false);
  control_messages_.urgent(peer_state, HoldMessages{message.id});
}

void ReceiverBackpressure::announced(PeerState& peer_state, const Envelope& envelope, bool matched) {
  if (matched) {
    ++statistics_.held_bypassed;
    peer_state.backpressure->bypassed |= envelope.untagged == peer_state.backpressure->untagged;
  } else {
    ++statistics_.unexpected_held;
    ++peer_state.backpressure->forgotten;
    peer_state.backpressure->tags.add(envelope);
  }
}

std::uint32_t ReceiverBackpressure::holders(PeerIndex source) const {
  if (source == kAnySource) return slab_.lent();
  const PeerState* peer_state = peer_states_.find(source);
  return peer_state && peer_state->backpressure;
}

// Those that are woken, and are still between rounds afterwards, join the end of the list.
void ReceiverBackpressure::visit_between_rounds(auto visit) {
  const BackpressureState* const last = between_rounds_.back();
  for (BackpressureState* next = between_rounds_.front(); next != nullptr;) {
    if (!visit(*std::exchange(next, next != last ? next->hook.next : nullptr))) return;
  }
}

void ReceiverBackpressure::wake_all() {
  visit_between_rounds([this](BackpressureState& backpressure) {
    wake(backpressure);
    return true;
  });
}

void ReceiverBackpressure::wake_for(Receive& receive) {
  const BackpressureState::Asked posted{&receive, receive.order, 0};
  const auto consult = [&](BackpressureState& backpressure) {
    if (!pass(backpressure, receive)) wake(backpressure);
    return still_posted(posted) != nullptr;
  };
  if (receive.pattern.source == kAnySource) return visit_between_rounds(consult);
  BackpressureState* backpressure = peer_states_.find(receive.pattern.source)->backpressure;
  if (backpressure != nullptr && backpressure->hook.linked()) consult(*backpressure);
}

// Messages that were put back may be waiting for the watermark, and only an answer offers them again.
inline bool ReceiverBackpressure::pass(BackpressureState& backpressure, Receive& receive) {
  if (backpressure.tags.may_match(receive.pattern) || !returned_.empty()) return false;
  backpressure.watermarks[0] = receive.order + 1;
  not_held_here(receive);
  return true;
}

// The room goes to the peer whose turn it is, and then to the one whose message has left. That is constant work. In the
// other order, peers that have room would keep all of it for as long as they have messages.
void ReceiverBackpressure::share_room(PeerState& peer_state) {
  if (BackpressureState* next = between_rounds_.pop_front(); !request_headers(*next)) between_rounds_.push_back(*next);
  if (peer_state.backpressure && peer_state.backpressure->hook.linked() &&
      headers_to_request(*peer_state.backpressure) != 0)
    wake(*peer_state.backpressure);
}

void ReceiverBackpressure::wake(BackpressureState& backpressure) {
  between_rounds_.remove(backpressure);
  next_round(backpressure);
}

Receive* ReceiverBackpressure::still_posted(const BackpressureState::Asked& asked) {
  return asked.receive->hook.linked() && asked.receive->order == asked.order ? asked.receive : nullptr;
}

bool ReceiverBackpressure::find_place(const PeerState& peer_state, std::uint64_t ordinal, MessageHeader& candidate) {
  if (!peer_state.backpressure || !peer_state.backpressure->places.has(ordinal)) return false;
  candidate.place = peer_state.backpressure->places.of(ordinal);
  return true;
}

void ReceiverBackpressure::none_held_before(PeerState& peer_state, Claim place) {
  peer_state.backpressure->earliest_held = place;
  returned_.offer_all(peer_state);
}

Receive* ReceiverBackpressure::receive_for_candidate(const PeerState& peer_state) {
  const BackpressureState& backpressure = *peer_state.backpressure;
  return backpressure.voided || backpressure.bypassed ? nullptr : still_posted(next_asked(backpressure));
}

// The watermark need not pass the receive: it is gone now, or is a multi-receive that wants more.
void ReceiverBackpressure::candidate_accepted(PeerState& peer_state, const MessageHeader& candidate, bool taken) {
  ++statistics_.candidates_accepted;
  if (taken) note_taken(*peer_state.backpressure, candidate.id);
  answered(*peer_state.backpressure);
}

void ReceiverBackpressure::candidate_declined(PeerState& peer_state, const MessageHeader& candidate) {
  ++statistics_.candidates_declined;
  BackpressureState& backpressure = *peer_state.backpressure;
  if (!std::exchange(backpressure.voided, true) && !backpressure.bypassed) {
    std::vector<BackpressureState::Offer>& offers = backpressure.offers;
    if (offers.size() == kMatchRequestsInRound) offers.erase(offers.begin());
    try_allocating([&] { offers.emplace_back(candidate, next_asked(backpressure).ignore).message.eager = 0; });
  }
  answered(backpressure);
}

void ReceiverBackpressure::note_taken(BackpressureState& backpressure, std::uint32_t message_id) {
  --backpressure.forgotten;
  std::erase_if(backpressure.offers, [&](const auto& offer) { return offer.message.id == message_id; });
}

// A sender that is overdue may have died long ago, so it has to be asked (P5).
void ReceiverBackpressure::place_offers(BackpressureState& backpressure) {
  if (backpressure.offers.empty() || peer_states_.is_overdue(backpressure.peer)) return;
  PeerState& peer_state = state_of(backpressure);
  for (std::size_t i = 0; i < backpressure.offers.size() && backpressure.forgotten != 0;) {
    const auto [message, ignore] = backpressure.offers[i++];
    Receive* receive = receives_.posted().earliest(peer_state, message.envelope);
    if (receive == nullptr || (receive->pattern.ignore & ~ignore) != 0) continue;
    if (returned_.is_contested(peer_state, *receive, message.place)) continue;
    if (give_offer_(peer_state, *receive, message)) note_taken(backpressure, message.id);
    i = 0;
  }
}

void ReceiverBackpressure::no_candidate(PeerState& peer_state) {
  BackpressureState& backpressure = *peer_state.backpressure;
  if (!backpressure.voided) {
    backpressure.watermarks[backpressure.untagged] = next_asked(backpressure).order + 1;
    returned_.offer_all(peer_state);
    if (Receive* receive = still_posted(next_asked(backpressure))) not_held_here(*receive);
  }
  answered(backpressure);
}

void ReceiverBackpressure::header_resent(PeerState& peer_state, const MessageHeader& message) {
  ++statistics_.held_headers_resent;
  unexpected_.release_headers(peer_state, 1);
  note_taken(*peer_state.backpressure, message.id);
  answered(*peer_state.backpressure);
}

void ReceiverBackpressure::not_held_here(Receive& receive) {
  if (receive.is_peek() && --receive.outstanding == 0) receives_.fail(receive, Errc::no_message);
}

void ReceiverBackpressure::answered(BackpressureState& backpressure) {
  SENNIT_ASSERT(backpressure.answers_due != 0);
  if (--backpressure.answers_due == 0) next_round(backpressure);
}

// Rounds of match requests and of resent headers take turns, so that neither can starve the other.
void ReceiverBackpressure::next_round(BackpressureState& backpressure) {
  SENNIT_ASSERT(backpressure.answers_due == 0 && !backpressure.hook.linked());
  place_offers(backpressure);
  if (backpressure.forgotten == 0) {
    PeerState& peer_state = state_of(backpressure);
    control_messages_.urgent(peer_state, Release{});
    return end(peer_state);
  }
  const bool begun = backpressure.resending ? ask(backpressure) || request_headers(backpressure)
                                            : request_headers(backpressure) || ask(backpressure);
  if (!begun) between_rounds_.push_back(backpressure);
}

// An untagged receive matches all of the peer's untagged messages. So while one waits before the watermark, none is
// forgotten. Asking would be no use, either: a stream into a multi-receive would void every round.
void ReceiverBackpressure::pass_untagged_receives(BackpressureState& backpressure) {
  PostedReceives& posted = receives_.posted();
  std::uint64_t& watermark = backpressure.watermarks[1];
  const Receive* first = posted.earliest(state_of(backpressure), {.peer = backpressure.peer, .untagged = true});
  if (first == nullptr || first->order >= watermark) return;
  posted.for_each_from(state_of(backpressure), std::exchange(watermark, posted.next_order()), [this](Receive& receive) {
    if (receive.pattern.untagged) not_held_here(receive);
    return true;
  });
}

bool ReceiverBackpressure::ask(BackpressureState& backpressure) {
  if (backpressure.untagged && backpressure.bypassed) pass_untagged_receives(backpressure);
  return ask_about(backpressure, !backpressure.untagged) || ask_about(backpressure, backpressure.untagged);
}

bool ReceiverBackpressure::ask_about(BackpressureState& backpressure, bool untagged) {
  std::uint64_t& watermark = backpressure.watermarks[untagged];
  PeerState& peer_state = state_of(backpressure);
  std::vector<BackpressureState::Asked>& asked = backpressure.asked;
  asked.clear();
  const std::size_t most = std::clamp<std::size_t>(kMatchRequestsInAllRounds / slab_.lent(), 1, kMatchRequestsInRound);
  const auto add = [&](Receive& receive) {
    if (receive.pattern.untagged != untagged) {
      if (asked.empty()) watermark = receive.order + 1;  // So that no later round walks past it again.
      return true;
    }
    // Only while none is asked about: a message that is forgotten during the round might match one that was left out.
    if (asked.empty() && pass(backpressure, receive)) return true;
    // A multi-receive comes before later receives for as long as it lasts, so it has the rest of the round.
    asked.resize(receive.role == Role::multi_receive ? most : asked.size() + 1,
                 {&receive, receive.order, receive.pattern.ignore});
    return asked.size() < most;
  };
  if (!try_allocating([&] { receives_.posted().for_each_from(peer_state, watermark, add); })) {
    backpressure.tags.admit_all();  // Or the watermark could pass the receives that are left unasked.
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return false;
  }
  if (asked.empty()) return false;
  while (asked.size() > 1 && !backpressure.tags.may_match(asked.back().receive->pattern)) asked.pop_back();

  backpressure.answers_due = asked.size();
  backpressure.untagged = untagged;
  backpressure.resending = backpressure.bypassed = backpressure.voided = false;
  statistics_.match_requests_sent += asked.size();
  control_messages_.urgent(peer_state, MatchRound{static_cast<std::uint8_t>(asked.size())});
  for (const auto& [receive, order, ignore] : asked) {
    const Pattern& pattern = receive->pattern;
    control_messages_.urgent(peer_state,
                             MatchRequest{pattern.tag, ignore, pattern.untagged, receive->role == Role::peek_look});
  }
  return true;
}

bool ReceiverBackpressure::request_headers(BackpressureState& backpressure) {
  const std::uint32_t count = headers_to_request(backpressure);
  if (count == 0) return false;
  unexpected_.reserve_headers(state_of(backpressure), count);
  backpressure.answers_due = count;
  backpressure.resending = true;
  control_messages_.urgent(state_of(backpressure), ResendHeaders{static_cast<std::uint16_t>(count)});
  return true;
}

// Waits until there is room for a batch that is worth a round trip. A closing endpoint refuses them all, so needs none.
std::uint32_t ReceiverBackpressure::headers_to_request(const BackpressureState& backpressure) const {
  const std::uint64_t most = std::min<std::uint64_t>(backpressure.forgotten, kMostHeadersResent);
  if (completions_.closing()) return most;
  const std::uint64_t room = unexpected_.header_allowance(state_of(backpressure));
  const std::uint64_t worthwhile = std::min<std::uint64_t>(most, state_of(backpressure).unexpected.headers / 4);
  return room >= worthwhile ? std::min(most, room) : 0;
}

void ReceiverBackpressure::end(PeerState& peer_state) {
  BackpressureState* backpressure = std::exchange(peer_state.backpressure, nullptr);
  if (backpressure == nullptr) return;
  if (backpressure->hook.linked()) between_rounds_.remove(*backpressure);
  if (backpressure->resending) unexpected_.release_headers(peer_state, backpressure->answers_due);
  returned_.offer_all(peer_state);
  if (receives_.any_peek_posted()) {
    const auto& watermarks = backpressure->watermarks;
    receives_.posted().for_each_from(peer_state, std::min(watermarks[0], watermarks[1]), [&](Receive& receive) {
      if (receive.order >= watermarks[receive.pattern.untagged]) not_held_here(receive);
      return true;
    });
  }
  slab_.give_back(*backpressure);
}

}  // namespace sennit::messaging
