#include "reliable/lifecycle/session_timers.hpp"

#include "base/assert.hpp"

namespace sennit::reliable {

void SessionTimers::run(Time now) {
  ActiveSession* active = nullptr;
  for (int i = 0; i < kPeersInSlice && (active = active_sessions_.next_due(now)); ++i) on_timeout(*active, now);
}

void SessionTimers::on_timeout(ActiveSession& active, Time now) {
  SENNIT_ASSERT(active.session->active == &active);
  if (active.session->close_reason != Errc::ok) return;
  if (!active.fins.begun()) obey_pacer(active.handshake_timer, active.peer, now);
  if (active.handshake_timer.expire(now)) {
    if (active.fins.begun()) {
      close_.send_fin(active, now);
    } else {
      repeating_hello(active.handshake_timer, now);
      handshake_.repeat(active, now);
    }
  }
  if (active.session->usable()) {
    black_holes_.check(active, now);
    run_stream_timers(active, now);
    if (active_sessions_.reclaim(active, now)) return;
    if (active.waits_for_peer()) liveness_.watch(active.peer, now);
  }
  active_sessions_.arm(active, now);
}

void SessionTimers::run_stream_timers(ActiveSession& active, Time now) {
  obey_pacer(active.out.probe_timeout(), active.peer, now);
  take_back_after_pause(active, now);
  obey_pacer(active.in.grant_timeout(), active.peer, now);
  if (active.out.run_timers(now, active.mtu.lone_payload())) {
    tracer_.trace(TraceEvent::probe, active.peer);
    if (active.confirmation.pending()) {
      repeating_hello(active.out.probe_timeout(), now);
    } else {
      ++statistics_.probes;
    }
  }
  if (const auto grant = active.in.run_timers(now, grants_); grant != ReceiveState::Grant::in_time) {
    ++statistics_.grants_repeated;
    if (grant == ReceiveState::Grant::taken_back) ++statistics_.grants_taken_back;
    active.out.request_immediate_ack();
  }
  if (active.out.must_probe() && proof_of_life_.in_doubt(active, now)) active.padding.owe_probe();
  const bool must_send = active.is_urgent() || active.in.acks.urgency() == AckUrgency::soon;
  if (must_send) ready_list_.mark_ready(active);
}

// Our own pause has used up the time in which the grant would have been repeated and taken back. Now the pacer's
// back-off is longer than the keepalives leave room for. But taking a grant back sends nothing.
void SessionTimers::take_back_after_pause(ActiveSession& active, Time now) {
  if (!active.in.has_backlog() || !liveness_.missing_since_pause(active.peer, now)) return;
  // A sender that still waits for its grant is passed over until it answers. But among many it may not be asked for
  // long.
  if (active_sessions_.many() && now < active.in.grant_timeout().deadline()) return;
  if (active.in.take_grant_back(grants_)) ++statistics_.grants_taken_back;
}

void SessionTimers::repeating_hello(const ProbeTimeout& timer, Time now) {
  ++statistics_.hellos_repeated;
  // Only once for each peer, or a dead one would slow every timer down.
  if (timer.level() == 1) network_.suspect_lateness(now - timer.since());
}

void SessionTimers::obey_pacer(ProbeTimeout& timer, PeerIndex peer, Time now) {
  if (now >= timer.deadline()) timer.allow(network_.ack_allowance());
  if (now < timer.deadline()) return;
  if (pacer_.admit_probe(peer, timer.since(), now)) return;
  timer.postpone(now, jitter_);
}

}  // namespace sennit::reliable
