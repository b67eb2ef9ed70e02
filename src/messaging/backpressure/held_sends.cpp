#include "messaging/backpressure/held_sends.hpp"

#include "base/assert.hpp"

namespace sennit::messaging {

bool HeldSends::take(PeerState& peer_state, const HoldMessages& control_message) {
  Request* request = requests_.find(peer_state, control_message.id);
  if (peer_state.held || request == nullptr || request->stage != Stage::announced) return false;
  peer_state.held = states_.take();
  if (peer_state.held == nullptr) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return true;
  }
  *peer_state.held = {.id = peer_state.held->id, .lent = true};
  peer_state.header_only = true;
  while (request) add(peer_state, *std::exchange(request, RequestList::next(*request)));
  return true;
}

bool HeldSends::take(PeerState& peer_state, const Kept& control_message) {
  Request* request = requests_.find(peer_state, control_message.id);
  if (request == nullptr || request->stage != Stage::held) return false;
  remove(peer_state, *request);
  return true;
}

bool HeldSends::take(PeerState& peer_state, const MatchRound& control_message) {
  if (!peer_state.held || peer_state.held->answers_due() != 0 || control_message.match_requests > kMatchRequestsInRound)
    return false;
  HeldState& state = *peer_state.held;
  state.match_requests.clear();
  state.answered = state.round_size = 0;
  if (++state.round == 0) state.round = 1;  // 0 is for messages that were never proposed.
  if (try_allocating([&] { state.match_requests.reserve(control_message.match_requests); })) {
    state.round_size = control_message.match_requests;
  } else {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
  }
  return true;
}

bool HeldSends::take(PeerState& peer_state, const MatchRequest& control_message) {
  if (!peer_state.held || peer_state.held->match_requests.size() >= peer_state.held->round_size) return false;
  peer_state.held->match_requests.push_back(control_message);
  peer_states_.request_send(peer_state);
  return true;
}

bool HeldSends::take(PeerState& peer_state, const ResendHeaders& control_message) {
  if (!peer_state.held || peer_state.held->answers_due() != 0 || control_message.count > kMostHeadersResent)
    return false;
  peer_state.held->headers_to_resend = control_message.count;
  peer_state.held->next_to_resend = peer_state.requests[Stage::held].front();
  peer_states_.request_send(peer_state);
  return true;
}

bool HeldSends::take(PeerState& peer_state, const Release&) {
  if (!peer_state.held) return false;
  end(peer_state);
  return true;
}

void HeldSends::add(PeerState& peer_state, Request& request) {
  request.proposed_in = 0;
  request.ordinal = peer_state.held->added++;
  Requests::move(peer_state, request, Stage::held);
}

void HeldSends::remove(PeerState& peer_state, Request& request) {
  SENNIT_ASSERT(peer_state.held != nullptr && request.stage == Stage::held);
  if (peer_state.held->next_to_resend == &request) peer_state.held->next_to_resend = RequestList::next(request);
  index_.remove(request);
  Requests::move(peer_state, request, Stage::announced);
}

Request* HeldSends::next_candidate(PeerState& peer_state) {
  SENNIT_ASSERT(answers_due(peer_state) != 0);
  HeldState& state = *peer_state.held;
  if (state.headers_to_resend != 0) {
    --state.headers_to_resend;
    Request* request = state.next_to_resend;
    if (request) state.next_to_resend = RequestList::next(*request);
    return request;
  }
  const MatchRequest match_request = state.match_requests[state.answered++];
  Request* request = index_.earliest(
      peer_state.requests[Stage::held],
      Pattern::of(peer_state.peer, match_request.tag, match_request.ignore, match_request.untagged != 0),
      [&](const Request& candidate) { return candidate.proposed_in != state.round; });
  if (request && match_request.look == 0) request->proposed_in = state.round;
  return request;
}

void HeldSends::end(PeerState& peer_state) {
  if (!peer_state.held) return;
  while (Request* request = peer_state.requests[Stage::held].front()) remove(peer_state, *request);
  states_.give_back(*std::exchange(peer_state.held, nullptr));
}

}  // namespace sennit::messaging
