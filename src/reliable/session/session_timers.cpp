#include "reliable/session/session_timers.hpp"

#include "base/earliest.hpp"
#include "reliable/loss/path_mtu.hpp"
#include "reliable/send/transmission.hpp"

namespace sennit::reliable {

void SessionTimers::run_timers(Time now) {
  shared_.liveness.contract().set_conditions(shared_.network.ack_latency.allowance(), shared_.network.lossy());
  shared_.liveness.run(now, keepalive_);
  ActiveSession* active = nullptr;
  for (int i = 0; i < kPeersInSlice && (active = active_sessions_.next_due(now)); ++i) on_timeout(*active, now);
  close_.run(now);
  for (const PeerIndex peer : shared_.path_client.take_probes()) {
    if (shared_.sessions[peer].state != Session::State::closed) keepalive_.probe(peer, now);
  }
  if (now >= shared_.paths.next_deadline()) shared_.paths.run_timers(now);
}

Time SessionTimers::next_deadline() const {
  if (shared_.path_client.wants_probes()) return Time{};
  return earliest(active_sessions_.next_deadline(), shared_.liveness.next_deadline(), close_.next_deadline(),
                  shared_.paths.next_deadline());
}

void SessionTimers::on_timeout(ActiveSession& active, Time now) {
  if (active.session->close_reason != Errc::ok) return;
  if (active.fins_left == 0) obey_contract(active.handshake_timer, active.peer, now);
  if (active.handshake_timer.expire(now)) {
    if (active.fins_left != 0) {
      close_.send_fin(active, now);
    } else {
      repeating_hello(active.handshake_timer, now);
      handshake_.repeat(active, now);
    }
  }
  if (active.session->usable()) {
    adjust_packet_size(shared_, active_sessions_, active, now);
    run_stream_timers(active, now);
    if (active_sessions_.reclaim(active, now)) return;
    if (Keepalive::waits_for_peer(active)) shared_.liveness.watch(active.peer, now);
  }
  active_sessions_.arm(active, now);
}

void SessionTimers::run_stream_timers(ActiveSession& active, Time now) {
  if (!shared_.network.fixed_policy) {
    obey_contract(active.out.probe_timeout(), active.peer, now);
    obey_contract(active.in.grant_timeout(), active.peer, now);
  }
  if (active.out.run_timers(now, shared_.lone_payload(active), shared_.network)) {
    shared_.trace(TraceEvent::probe, active);
    if (active.confirming) {
      repeating_hello(active.out.probe_timeout(), now);
    } else {
      ++shared_.statistics.probes;
    }
  }
  if (active.in.run_timers(now, shared_.grants, shared_.network)) active.out.request_immediate_ack();
  if (active.out.must_probe() && in_doubt(shared_, active, now)) active.owes_padded_probe = true;
  const bool must_send = active.is_urgent() || active.in.acks.urgency() == AckUrgency::soon;
  if (must_send) shared_.ready_list.mark_ready(active);
}

void SessionTimers::repeating_hello(const ProbeTimeout& timer, Time now) {
  ++shared_.statistics.hellos_repeated;
  // Only once for each peer, or a dead one would slow every timer down.
  if (timer.level() == 1) shared_.network.suspect_lateness(now - timer.since());
}

void SessionTimers::obey_contract(ProbeTimeout& timer, PeerIndex peer, Time now) {
  if (now >= timer.deadline()) timer.allow(shared_.network.ack_latency.allowance());
  if (now < timer.deadline()) return;
  RateContract& contract = shared_.liveness.contract();
  if (contract.admit_probe(peer, timer.since(), now)) return;
  timer.postpone(now, shared_.network.random);
}

void SessionTimers::end(PeerIndex peer, Time now) {
  const Session& session = shared_.sessions[peer];
  const Errc reason = session.close_reason;
  const bool peer_knows = reason == Errc::closed || reason == Errc::peer_closed || reason == Errc::peer_exited ||
                          reason == Errc::session_reset;
  // If it can hear us, it need not wait for its own deadline.
  if (session.state == Session::State::open && !peer_knows) {
    Transmission(shared_, active_sessions_.of(peer, now), now).send_last(wire::AckRequest::reset);
  }
  active_sessions_.end_session(peer, reason, now);
}

}  // namespace sennit::reliable
