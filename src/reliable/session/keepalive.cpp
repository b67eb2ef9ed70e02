#include "reliable/session/keepalive.hpp"

#include "reliable/session/handshake.hpp"

namespace sennit::reliable {

// A sender that is only queued for a grant waits for us, and is watched from when its turn comes.
bool Keepalive::waits_for_peer(const ActiveSession& active) {
  return !active.out.finished() || active.handshake_timer.running() || active.in.expects_bytes();
}

bool Keepalive::needs(PeerIndex peer) const {
  const Session& session = *shared_.sessions.all().find(peer);
  if (session.state == Session::State::closed) return false;
  return (session.active != nullptr && waits_for_peer(*session.active)) || shared_.client.waiting_on(peer);
}

void Keepalive::probe(PeerIndex peer, Time now) {
  const Session& session = shared_.sessions[peer];
  if (session.close_reason != Errc::ok) return;
  ++shared_.statistics.keepalives;
  if (!session.usable()) return handshake_.send_hello(peer, now);
  ActiveSession& active = active_sessions_.of(peer, now);
  active.out.request_immediate_ack();
  active.owes_padded_probe |= in_doubt(shared_, active, now);
  shared_.ready_list.mark_first(active);
}

void Keepalive::give_up(PeerIndex peer, Time /*now*/) {
  const ActiveSession* active = shared_.sessions[peer].active;
  const bool drops_data = active != nullptr && active->out.retransmissions_keep_failing();
  active_sessions_.abort(peer, drops_data ? Errc::path_drops_data : Errc::peer_unreachable);
}

}  // namespace sennit::reliable
