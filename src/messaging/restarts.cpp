#include "messaging/restarts.hpp"

#include "messaging/mechanisms.hpp"

namespace sennit::messaging {

void Restarts::messages_precede(PeerIndex peer) { mechanisms_.matcher.returned().note_restart(peer); }

void Restarts::suspected(PeerIndex peer) {
  only_suspected_.insert(peer);
  successor_met_.erase(peer);
}

void Restarts::told(PeerIndex peer, LastMet last_met) {
  only_suspected_.erase(peer);
  successor_met_.erase(peer);
  const bool is_successor = last_met == LastMet::successor || last_met == LastMet::unidentified;
  if (is_successor) successor_met_.insert(peer);
  PeerState* peer_state = mechanisms_.peer_states.find(peer);
  if (peer_state == nullptr) return;
  if (is_successor) {
    mechanisms_.matcher.drop_earlier_orphans(*peer_state);
  } else {
    mechanisms_.matcher.drop_orphans(*peer_state);
  }
  if (last_met == LastMet::old) UnexpectedMessages::disown(*peer_state);
  mechanisms_.peer_states.tidy(*peer_state);
}

void Restarts::ping_beyond_session(PeerIndex peer) { pinged_beyond_session_.insert(peer); }

void Restarts::successor_found(PeerIndex peer) {
  if (mechanisms_.requests.is_pinging(peer)) successor_met_.insert(peer);
}

void Restarts::pin_accesses(PeerIndex peer, std::uint64_t incarnation) {
  if (incarnation == 0 || !has_unsent_accesses(peer)) return;
  std::uint64_t& pinned = pinned_accesses_.try_emplace(peer, incarnation).first->second;
  if (pinned != incarnation) pinned = 0;
}

void Restarts::incarnation_met(PeerIndex peer, std::uint64_t met, std::uint64_t meant) {
  const auto pinned = pinned_accesses_.extract(peer);
  if (met == meant && (!pinned || pinned.mapped() == met)) return;
  if (PeerState* peer_state = mechanisms_.peer_states.find(peer)) Initiator::keep_from_chosen_keys(*peer_state);
}

void Restarts::fail_waiting_accesses(PeerIndex peer) {
  if (!has_unsent_accesses(peer)) return;
  PeerState& peer_state = *mechanisms_.peer_states.find(peer);
  const bool was_pinged = mechanisms_.requests.fail_all(peer_state, Errc::peer_restarted) != 0;
  mechanisms_.peer_states.tidy(peer_state);
  if (was_pinged) (void)mechanisms_.initiator.ping(peer);
}

// The event counts the injects that have failed with the accesses to the old incarnation.
void Restarts::report(PeerIndex peer) {
  PeerEvent event{.kind = PeerEvent::Kind::restarted};
  if (PeerState* peer_state = mechanisms_.peer_states.find(peer)) {
    event.lost_injects = peer_state->requests.lost_injects;
    peer_state->requests.lost_injects = 0;
    if (event.lost_injects != 0) mechanisms_.peer_states.tidy(*peer_state);
  }
  mechanisms_.sink.peer_changed(event, peer);
}

void Restarts::successor_opened(PeerIndex peer) {
  messages_precede(peer);
  if (mechanisms_.requests.is_pinging(peer) && successor_met_.erase(peer) != 0)
    mechanisms_.matcher.drop_orphans(*mechanisms_.peer_states.find(peer));
  report(peer);
}

void Restarts::judge_messages(PeerState& peer_state, Errc reason, bool was_pinged) {
  const PeerIndex peer = peer_state.peer;
  const bool was_old = was_pinged && (reason == Errc::peer_restarted || !successor_met_.contains(peer));
  if (was_old && !only_suspected_.contains(peer)) mechanisms_.matcher.drop_orphans(peer_state);
  if (was_old || reason == Errc::peer_restarted) messages_precede(peer);
}

void Restarts::repeat_ping(PeerIndex peer, Errc reason, bool was_pinged) {
  // The next session may be with an incarnation that has died too, if its handshake was delayed.
  const bool may_be_stale = reason == Errc::peer_restarted || reason == Errc::session_reset;
  const bool has_left = reason == Errc::peer_closed || reason == Errc::peer_exited;
  const bool asks_address = pinged_beyond_session_.erase(peer) != 0 && has_left;
  if (was_pinged && (may_be_stale || asks_address)) (void)mechanisms_.initiator.ping(peer);
}

bool Restarts::has_unsent_accesses(PeerIndex peer) {
  const PeerState* peer_state = mechanisms_.peer_states.find(peer);
  if (peer_state == nullptr || !Requests::all_unsent(*peer_state)) return false;
  std::uint32_t accesses = peer_state->requests.pending[1];
  for (const Request* each = peer_state->requests[Stage::rma].front(); each != nullptr; each = each->hook.next)
    accesses -= each->ping != Ping::no ? 1 : 0;
  return accesses != 0;
}

void Restarts::end_sessions_with_replaced(PeerIndex peer) {
  replacements_seen_ = unannounced_replacements;
  if (on_replacements_ && on_replacements_(peer)) mechanisms_.peer_states.abort(peer, Errc::peer_restarted);
}

}  // namespace sennit::messaging
