#include "reliable/lifecycle/teardown.hpp"

namespace sennit::reliable {

void Teardown::reap_aborted(Time now) {
  while (const auto peer = sessions_.next_aborted()) {
    const Session& session = sessions_[*peer];
    const Errc reason = session.close_reason;
    const bool peer_knows = reason == Errc::closed || reason == Errc::peer_closed || reason == Errc::peer_exited ||
                            reason == Errc::session_reset || reason == Errc::written_off;
    // If it can hear us, it need not wait for its own deadline.
    if (sessions_.is_with_replaced(session)) {
      hellos_.dismiss(*peer, session.peer_nonce, now);
    } else if (session.state == Session::State::open && !peer_knows) {
      transmitter_.send_last(active_sessions_.of(*peer, now), wire::AckRequest::reset, now);
      resets_.add(*peer, now);
    }
    end_session(*peer, reason, now);
  }
}

void Teardown::end_session(PeerIndex peer, Errc reason, Time now) {
  const bool existed = sessions_[peer].state != Session::State::closed;
  if (existed && reason != Errc::closed && reason != Errc::peer_closed) ++statistics_.sessions_failed;
  SendStream stream = forget_session(peer, now);
  client_.session_ended(peer, reason);
  records_.acknowledge(stream, stream.end());
}

SendStream Teardown::forget_session(PeerIndex peer, Time now) {
  SendStream stream;
  if (ActiveSession* active = sessions_[peer].active) {
    stream = active->out.stream;
    active_sessions_.give_back(*active);
  }
  sessions_.close(peer);
  pacer_.forget(peer);
  paths_.session_ended(sessions_.address_of(peer), now);
  return stream;
}

}  // namespace sennit::reliable
