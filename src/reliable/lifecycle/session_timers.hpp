// Acts on the timers of active sessions, a bounded slice at a time.
//
// Invariant: a timer sends a peer a packet that the peer has not asked for only with the consent of the `ProbePacer`.
// The one exception is a FIN, of which there is a fixed number.
#pragma once

#include "reliable/lifecycle/graceful_close.hpp"
#include "reliable/lifecycle/handshake.hpp"
#include "reliable/loss/black_holes.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class SessionTimers {
 public:
  SessionTimers(ActiveSessions& active_sessions, Handshake& handshake, GracefulClose& close, BlackHoles& black_holes,
                Liveness& liveness, ProbePacer& pacer, const ProofOfLife& proof_of_life, NetworkEstimates& network,
                Random& jitter, GrantScheduler& grants, ReadyList& ready_list, Statistics& statistics, Tracer tracer)
      : active_sessions_(active_sessions),
        handshake_(handshake),
        close_(close),
        black_holes_(black_holes),
        liveness_(liveness),
        pacer_(pacer),
        proof_of_life_(proof_of_life),
        network_(network),
        jitter_(jitter),
        grants_(grants),
        ready_list_(ready_list),
        statistics_(statistics),
        tracer_(tracer) {}

  void run(Time now);

 private:
  void on_timeout(ActiveSession& active, Time now);
  void run_stream_timers(ActiveSession& active, Time now);
  /// Gives a sender's share of the window to others, without repeating its grant, if it is missing since our pause.
  void take_back_after_pause(ActiveSession& active, Time now);
  void repeating_hello(const ProbeTimeout& timer, Time now);
  /// Postpones a timer that is due, unless the pacer admits its probe.
  void obey_pacer(ProbeTimeout& timer, PeerIndex peer, Time now);

  ActiveSessions& active_sessions_;
  Handshake& handshake_;
  GracefulClose& close_;
  BlackHoles& black_holes_;
  Liveness& liveness_;
  ProbePacer& pacer_;
  const ProofOfLife& proof_of_life_;
  NetworkEstimates& network_;
  Random& jitter_;
  GrantScheduler& grants_;
  ReadyList& ready_list_;
  Statistics& statistics_;
  Tracer tracer_;
};

}  // namespace sennit::reliable
