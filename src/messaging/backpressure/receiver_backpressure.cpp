#include "messaging/backpressure/receiver_backpressure.hpp"

namespace sennit::messaging {

void ReceiverBackpressure::hold(PeerState& peer_state, std::uint32_t message_id) {
  BackpressureState* holding = slab_.take();
  if (holding == nullptr) return shared_.peer_states.abort(peer_state.peer, Errc::out_of_resources);
  *holding = {.cleared = receives_.posted().next_order(), .peer = peer_state.peer, .id = holding->id, .lent = true};
  peer_state.holding = holding;
  resting_.push_back(*holding);
  announced(peer_state, false);
  shared_.control_messages.urgent(peer_state, HoldMessages{message_id});
}

void ReceiverBackpressure::announced(PeerState& peer_state, bool matched) {
  if (matched) {
    ++shared_.statistics.held_bypassed;
    peer_state.holding->bypassed = true;
  } else {
    ++shared_.statistics.unexpected_held;
    ++peer_state.holding->forgotten;
  }
}

std::uint32_t ReceiverBackpressure::holders(PeerIndex source) const {
  if (source == kAnySource) return slab_.lent();
  const PeerState* peer_state = shared_.peer_states.find(source);
  return peer_state && peer_state->holding;
}

void ReceiverBackpressure::wake_for(PeerIndex source) {
  if (source == kAnySource) {
    // Those that go back to rest join behind the last.
    for (const BackpressureState* last = resting_.back(); last != nullptr;) {
      BackpressureState& holding = *resting_.front();
      if (&holding == last) last = nullptr;
      wake(holding);
    }
  } else if (BackpressureState* holding = shared_.peer_states.find(source)->holding;
             holding && holding->hook.linked()) {
    wake(*holding);
  }
}

// The peer whose message went, and one other in turn: constant work, yet nobody is passed over for long.
void ReceiverBackpressure::share_room(PeerState& peer_state) {
  if (peer_state.holding && peer_state.holding->hook.linked() && refill_size(*peer_state.holding) != 0)
    wake(*peer_state.holding);
  if (BackpressureState* other = resting_.pop_front(); other && !refill(*other)) resting_.push_back(*other);
}

void ReceiverBackpressure::wake(BackpressureState& holding) {
  resting_.remove(holding);
  next_round(holding);
}

Receive* ReceiverBackpressure::still_posted(const BackpressureState::Asked& asked) {
  return asked.receive->hook.linked() && asked.receive->order == asked.order ? asked.receive : nullptr;
}

Receive* ReceiverBackpressure::wanting(const PeerState& peer_state) {
  const BackpressureState& holding = *peer_state.holding;
  return holding.voided || holding.bypassed ? nullptr : still_posted(next_asked(holding));
}

// The mark need not pass the receive: it is gone now, or is a multi-receive that wants more.
void ReceiverBackpressure::candidate_accepted(PeerState& peer_state, bool taken) {
  ++shared_.statistics.candidates_accepted;
  peer_state.holding->forgotten -= taken;
  answered(*peer_state.holding);
}

void ReceiverBackpressure::candidate_declined(PeerState& peer_state) {
  ++shared_.statistics.candidates_declined;
  peer_state.holding->voided = true;
  answered(*peer_state.holding);
}

void ReceiverBackpressure::nothing_offered(PeerState& peer_state) {
  BackpressureState& holding = *peer_state.holding;
  if (!holding.voided) {
    holding.cleared = next_asked(holding).order + 1;
    if (Receive* receive = still_posted(next_asked(holding))) not_held_here(*receive);
  }
  answered(holding);
}

void ReceiverBackpressure::refilled(PeerState& peer_state) {
  ++shared_.statistics.held_headers_resent;
  unexpected_.release_headers(peer_state, 1);
  --peer_state.holding->forgotten;
  answered(*peer_state.holding);
}

void ReceiverBackpressure::not_held_here(Receive& receive) {
  if (receive.is_peek() && --receive.outstanding == 0) receives_.fail(receive, Errc::no_message);
}

void ReceiverBackpressure::answered(BackpressureState& holding) {
  if (--holding.answers_due == 0) next_round(holding);
}

// The two kinds take turns, so that neither can starve the other.
void ReceiverBackpressure::next_round(BackpressureState& holding) {
  if (holding.forgotten == 0) {
    PeerState& peer_state = state_of(holding);
    shared_.control_messages.urgent(peer_state, Release{});
    return end(peer_state);
  }
  const bool begun = holding.refilling ? ask(holding) || refill(holding) : refill(holding) || ask(holding);
  if (!begun) resting_.push_back(holding);
}

bool ReceiverBackpressure::ask(BackpressureState& holding) {
  PeerState& peer_state = state_of(holding);
  std::vector<BackpressureState::Asked>& asked = holding.asked;
  asked.clear();
  const auto add = [&](Receive& receive) {
    // A multi-receive comes before later receives for as long as it lasts, so it has the rest of the round.
    asked.resize(receive.role == Role::multi_receive ? kRoundWants : asked.size() + 1, {&receive, receive.order});
    return asked.size() < kRoundWants;
  };
  if (!try_allocating([&] { receives_.posted().for_each_from(peer_state, holding.cleared, add); })) {
    shared_.peer_states.abort(peer_state.peer, Errc::out_of_resources);
    return false;
  }
  if (asked.empty()) return false;

  holding.answers_due = asked.size();
  holding.refilling = holding.bypassed = holding.voided = false;
  shared_.statistics.match_requests_sent += asked.size();
  shared_.control_messages.urgent(peer_state, MatchRound{static_cast<std::uint8_t>(asked.size())});
  for (const auto& [receive, order] : asked) {
    const Pattern& pattern = receive->pattern;
    shared_.control_messages.urgent(
        peer_state, MatchRequest{pattern.tag, pattern.ignore, pattern.untagged, receive->role == Role::peek_look});
  }
  return true;
}

bool ReceiverBackpressure::refill(BackpressureState& holding) {
  const std::uint32_t count = refill_size(holding);
  if (count == 0) return false;
  unexpected_.reserve_headers(state_of(holding), count);
  holding.answers_due = count;
  holding.refilling = true;
  shared_.control_messages.urgent(state_of(holding), ResendHeaders{static_cast<std::uint16_t>(count)});
  return true;
}

// Waits until there is room for a batch that is worth a round trip. A closing endpoint refuses them all, so needs none.
std::uint32_t ReceiverBackpressure::refill_size(const BackpressureState& holding) const {
  const std::uint64_t most = std::min<std::uint64_t>(holding.forgotten, kRefillMessages);
  if (shared_.closing) return most;
  const std::uint64_t room = unexpected_.header_allowance(state_of(holding));
  const std::uint64_t worthwhile = std::min<std::uint64_t>(most, state_of(holding).unexpected.headers / 4);
  return room >= worthwhile ? std::min(most, room) : 0;
}

void ReceiverBackpressure::end(PeerState& peer_state) {
  BackpressureState* holding = std::exchange(peer_state.holding, nullptr);
  if (holding == nullptr) return;
  if (holding->hook.linked()) resting_.remove(*holding);
  if (holding->refilling) unexpected_.release_headers(peer_state, holding->answers_due);
  if (receives_.any_peek_posted()) {
    receives_.posted().for_each_from(peer_state, holding->cleared, [this](Receive& receive) {
      not_held_here(receive);
      return true;
    });
  }
  slab_.give_back(*holding);
}

}  // namespace sennit::messaging
