// Runs all that happens because time passes, a bounded slice at a time, and ends the sessions that have been aborted.
//
// Invariant: a timer sends a peer a packet that the peer has not asked for only with the consent of the `RateContract`.
// The one exception is a FIN, of which there is a fixed number.
#pragma once

#include "reliable/session/active_sessions.hpp"
#include "reliable/session/graceful_close.hpp"
#include "reliable/session/handshake.hpp"
#include "reliable/session/keepalive.hpp"

namespace sennit::reliable {

class SessionTimers {
 public:
  SessionTimers(SharedState& shared, ActiveSessions& active_sessions, Handshake& handshake)
      : shared_(shared), active_sessions_(active_sessions), handshake_(handshake) {}

  [[gnu::noinline]] void run_timers(Time now);
  Time next_deadline() const;
  void reap_aborted(Time now) {
    while (const auto peer = active_sessions_.next_aborted()) end(*peer, now);
  }

  void begin_close() { close_.begin(); }
  void cut_close_short(Time now) { close_.cut_short(now); }
  bool closing() const { return close_.begun(); }
  std::size_t lingering_peers() const { return close_.lingering_peers(); }

 private:
  void on_timeout(ActiveSession& active, Time now);
  void run_stream_timers(ActiveSession& active, Time now);
  void repeating_hello(const ProbeTimeout& timer, Time now);
  /// Postpones a timer that is due, unless the contract admits its probe.
  void obey_contract(ProbeTimeout& timer, PeerIndex peer, Time now);
  [[gnu::noinline]] void end(PeerIndex peer, Time now);

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  Handshake& handshake_;
  Keepalive keepalive_{shared_, active_sessions_, handshake_};
  GracefulClose close_{shared_, active_sessions_, keepalive_};
};

}  // namespace sennit::reliable
