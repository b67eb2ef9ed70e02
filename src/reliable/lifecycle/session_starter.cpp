#include "reliable/lifecycle/session_starter.hpp"

namespace sennit::reliable {

void SessionStarter::run(std::size_t most, Time now) {
  for (; !deferred_.empty() && !active_sessions_.scarce(); deferred_.pop_front()) {
    if (sessions_[deferred_.front()].usable()) ready_list_.mark_ready(active_sessions_.of(deferred_.front(), now));
  }
  for (; most != 0 && !wanted_.empty(); --most, wanted_.pop_front()) take_up(wanted_.front(), now);
}

void SessionStarter::take_up(PeerIndex peer, Time now) {
  const Session& session = sessions_[peer];
  const bool has_backlog = client_.backlog(peer).bytes != 0;
  if (session.state == Session::State::closed) {
    if (!has_backlog && !client_.waiting_on(peer)) return;
    if (close_.begun()) return sessions_.abort(peer, Errc::closed);
    handshake_.begin_attempt(peer, now);
  }
  liveness_.watch(peer, now);
  if (session.state == Session::State::connecting) {
    if (session.active == nullptr) handshake_.initiate(peer, has_backlog, now);
  } else if (has_backlog && session.active == nullptr && active_sessions_.scarce()) {
    ++statistics_.sends_deferred;
    deferred_.push_back(peer);
  } else if (has_backlog) {
    ready_list_.mark_ready(active_sessions_.of(peer, now));
  }
}

}  // namespace sennit::reliable
