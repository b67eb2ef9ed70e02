#pragma once

#include <vector>

#include "reliable/session/active_sessions.hpp"
#include "reliable/session/handshake.hpp"

namespace sennit::reliable {

/// All that happens because time passes, and the ways a session ends: silence, a path that drops data, and closing.
///
/// To close, an active session waits until the peer has all of our stream, and then sends a FIN, which carries our last
/// acknowledgement. The peer answers that it holds no session. That answer can be lost after the peer has gone, so
/// FINs are counted, not timed.
class SessionTimers final : Liveness::Subject {
 public:
  SessionTimers(SharedState& shared, ActiveSessions& active_sessions, Handshake& handshake)
      : shared_(shared), active_sessions_(active_sessions), handshake_(handshake) {}

  [[gnu::noinline]] void run_timers(Time now);
  Time next_deadline() const;
  void reap_aborted(Time now) {
    while (const auto peer = active_sessions_.next_aborted()) end(*peer, now);
  }

  void begin_close();
  bool closing() const { return closing_; }
  std::size_t lingering_peers() const;

 private:
  bool needs(PeerIndex peer) const override;
  void probe(PeerIndex peer, Time now) override;
  Liveness::Overloaded overloaded(PeerIndex peer, Time now) const override;
  void give_up(PeerIndex peer, Time now) override;

  [[gnu::noinline]] void end(PeerIndex peer, Time now);
  void on_timeout(ActiveSession& active, Time now);
  void detect_black_hole(ActiveSession& active, Time now);
  void drain_and_close(Time now);
  void send_fin(ActiveSession& active, Time now);

  SharedState& shared_;
  ActiveSessions& active_sessions_;
  Handshake& handshake_;
  bool closing_ = false;
  std::vector<PeerIndex> to_close_;  ///< Peers that have not been sent a FIN yet.
  Time next_drain_{};
  Duration drain_gap_{};
};

}  // namespace sennit::reliable
