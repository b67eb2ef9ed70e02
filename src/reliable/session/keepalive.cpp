#include "reliable/session/keepalive.hpp"

namespace sennit::reliable {

bool Keepalive::needs(PeerIndex peer) const {
  const Session& session = *sessions_.find(peer);
  if (session.state == Session::State::closed) return false;
  return (session.active != nullptr && session.active->waits_for_peer()) || client_.waiting_on(peer);
}

void Keepalive::probe(PeerIndex peer, Time now) {
  const Session& session = sessions_[peer];
  if (session.close_reason != Errc::ok) return;
  ++statistics_.keepalives;
  if (!session.usable()) return hellos_.send_first(peer, now);
  ActiveSession& active = active_sessions_.of(peer, now);
  active.out.request_immediate_ack();
  if (proof_of_life_.in_doubt(active, now)) active.padding.owe_probe();
  ready_list_.mark_first(active);
}

void Keepalive::give_up(PeerIndex peer, Time now) {
  exit_proofs_.note_given_up(peer, now);
  const ActiveSession* active = sessions_[peer].active;
  const bool drops_data = active != nullptr && active->out.retransmissions_keep_failing();
  sessions_.abort(peer, drops_data ? Errc::path_drops_data : Errc::peer_unreachable);
}

}  // namespace sennit::reliable
