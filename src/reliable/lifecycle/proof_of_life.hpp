// Which answers prove that a peer is alive, and what must be sent to get one.
//
// A path can carry small packets and drop all that hold data, so a small answer alone does not show that a peer is
// within reach. A session is *in doubt* once the peer has been silent, or either stream has been stuck, for a fraction
// of a second. While it is in doubt, probes and hellos are padded to the least size in which data can travel, the peer
// pads its answers to them, and only such an answer proves liveness. QUIC pads its Initial and PATH_CHALLENGE packets
// for the same reason (RFC 9000, sections 8.2 and 14.1). New data carries probes and answers for free.
//
// Invariant: while anything waits for it, a session whose path cannot carry data both ways gains no proof later than a
// second into the trouble, whatever else happens meanwhile. So one deadline covers death, partitions, black holes and
// any sequence of them.
#pragma once

#include "link/machine_link.hpp"
#include "paths/paths.hpp"
#include "reliable/loss/probe_pacer.hpp"
#include "reliable/session/active_session.hpp"
#include "transport/liveness.hpp"

namespace sennit::reliable {

class ProofOfLife {
 public:
  /// What an ACK frame was found to be, apart from what it says.
  struct Findings {
    /// Whether the frame proves the peer alive: it is a padded answer, or the session was not in doubt when it asked.
    bool proves_life = false;
    bool newest = false;    ///< Whether the frame was sent later than every other that has come from the peer.
    bool new_echo = false;  ///< Whether the frame echoes a timestamp of ours that had not been echoed before.
    /// Whether, with this frame taken, the client waits for nothing of the peer's.
    bool nothing_waits = false;
    Time arrived = kNever;
  };

  ProofOfLife(Liveness& liveness, paths::Paths& paths, link::MachineLink& link, ProbePacer& pacer)
      : liveness_(liveness), paths_(paths), link_(link), pacer_(pacer) {}

  /// Whether the peer has been silent for nearly as long as the first keepalive waits. So every keepalive is padded.
  bool long_silent(PeerIndex peer, Time now) const { return liveness_.silence(peer, now) > liveness_.deadline() / 20; }
  /// Whether only a padded exchange proves that the peer is alive.
  bool in_doubt(const ActiveSession& active, Time now) const;

  /// Makes the turn that a long silent session is about to take serve as a keepalive, where that costs no packet.
  /// `draws_answer`: the turn has data or a request, which the peer will answer anyway.
  void probe_in_passing(ActiveSession& active, bool draws_answer, Time now);
  /// How many more copies to send when the oldest missing bytes are retransmitted. Data that stays stuck ends the
  /// session, and a long round trip leaves time for only a few tries.
  int spare_copies(const ActiveSession& active, Time now);
  /// Call when a session with the peer is attempted or opened, which makes so many `sessions`.
  void meet(const Address& peer, std::size_t sessions, Time now) {
    link_.pace().meet(peer, now);
    pacer_.set_crowd({sessions, link_.pace().machines()});
  }
  /// Call with the greatest age that a packet can have.
  void note_age(PeerIndex peer, Duration age, Time now) {
    if (age > liveness_.short_silence()) [[unlikely]] {
      liveness_.took_old_packet(peer, now - age, now);
    }
  }
  /// Fills in the fields of an outgoing ACK frame that concern liveness.
  void describe(ActiveSession& active, wire::AckFrame& ack, Time now);

  /// Call when the peer has proved alive by answering a packet that left at `then`. Returns whether it should be asked
  /// again at once.
  bool answered(const ActiveSession& active, Time then, bool padded, Time now,
                Liveness::Streams streams = {kNever, kNever}, Time arrived = kNever);
  /// Call when either of the session's streams advances.
  void note_progress(ActiveSession& active, Time now) { active.progress.advanced(now, liveness_.short_silence()); }
  /// Passes what an arriving ACK frame shows to the failure detector and the paths layer, and notes a probe in it.
  void take(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now);

 private:
  void take_echo(ActiveSession& active, const wire::AckFrame& ack, Findings findings, Time now);
  void take_padded_probe(ActiveSession& active, const wire::AckFrame& ack, Time now);

  Liveness& liveness_;
  paths::Paths& paths_;
  link::MachineLink& link_;
  ProbePacer& pacer_;
};

}  // namespace sennit::reliable
