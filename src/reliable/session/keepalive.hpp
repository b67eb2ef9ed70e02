// Keepalives over datagrams: what `Liveness` needs to know of a session, and how its probes are sent.
//
// A path can carry small packets and drop all that hold data, so a small answer alone does not show that a peer is
// within reach. A session is *in doubt* once the peer has been silent, or either stream has been stuck, for a fraction
// of a second. While it is in doubt, probes and hellos are padded to the least size in which data can travel, the peer
// pads its answers to them, and only such an answer proves liveness. QUIC pads its Initial and PATH_CHALLENGE packets
// for the same reason (RFC 9000, sections 8.2 and 14.1). New data carries probes and answers for free.
//
// Invariant: a session whose path cannot carry data both ways gains no proof later than a second into the trouble,
// whatever else happens meanwhile. So one deadline covers death, partitions, black holes and any sequence of them.
#pragma once

#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class Handshake;

/// A little less than the first keepalive waits, so that every keepalive is padded.
inline bool long_silent(const SharedState& shared, PeerIndex peer, Time now) {
  return shared.liveness.silence(peer, now) > shared.options.settings.peer_timeout / 20;
}

/// Whether only a padded exchange proves that the peer is alive.
inline bool in_doubt(const SharedState& shared, const ActiveSession& active, Time now) {
  // Both ends see the same stuck data. The sender should give up first, as a reset would not tell it the reason.
  const Duration deadline = shared.options.settings.peer_timeout;
  return long_silent(shared, active.peer, now) || active.out.stuck_for(now) > deadline / 32 ||
         active.in.stuck_for(now) > deadline / 20;
}

class Keepalive final : public Liveness::Subject {
 public:
  Keepalive(SharedState& shared, ActiveSessions& active_sessions, Handshake& handshake)
      : shared_(shared), active_sessions_(active_sessions), handshake_(handshake) {}

  /// Whether the active session waits for something that only the peer can do.
  static bool waits_for_peer(const ActiveSession& active);

  bool needs(PeerIndex peer) const override;
  void probe(PeerIndex peer, Time now) override;
  void give_up(PeerIndex peer, Time now) override;

 private:
  SharedState& shared_;
  ActiveSessions& active_sessions_;
  Handshake& handshake_;
};

}  // namespace sennit::reliable
