#pragma once

#include <algorithm>
#include <optional>

#include "reliable/loss/path_mtu.hpp"
#include "reliable/packet_protection.hpp"
#include "reliable/prediction.hpp"
#include "reliable/receive/receive_state.hpp"
#include "reliable/send/coalescing.hpp"
#include "reliable/send/send_state.hpp"
#include "reliable/session/confirmation.hpp"
#include "reliable/session/fin_count.hpp"
#include "reliable/session/padded_exchange.hpp"
#include "reliable/session/sessions.hpp"
#include "reliable/session/stream_progress.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {

/// The working state of a session: one part for each mechanism. It is lent while packets flow, and taken back soon
/// after they stop.
class ActiveSession {
 public:
  PeerIndex peer{};
  PaddedExchange padding;
  FinCount fins;
  const Address* address = nullptr;  ///< The peer's address in the peer table, kept here to save a look-up per packet.
  Session* session = nullptr;        ///< The peer's lasting record. Null while this object is not lent.
  SessionIds ids;                    ///< The session's ids on the wire, kept here because each costs a keyed hash.
  PathMtu mtu;
  Prediction prediction;
  AckHold ack_hold;
  SendState out;
  ReceiveState in;
  StreamProgress progress;
  Confirmation confirmation;
  /// The timer that repeats our first hello, or our FIN. It runs for as long as one of those is unanswered.
  ProbeTimeout handshake_timer;
  PacketProtection::State protection;

  /// Call when a packet of the session has left or arrived. It puts off the time at which this object is taken back.
  void note_packet(Time now) { last_packet_at_ = now; }
  /// Call when the peer has shown that it held the session `then`. It is not dormant, and may carry new data.
  void note_peer_heard(Time then) {
    heard_at_ = std::max(heard_at_.value_or(then), then);
    out.set_withheld(false);
  }
  /// Call with the largest packet size that the peer takes. After an introduction we learn it from an ACK frame.
  void limit_packets(std::uint16_t most_bytes) {
    if (most_bytes >= session->packet_bytes || most_bytes < ProviderLimits::least_packet_bytes) return;
    session->packet_bytes = most_bytes;
    mtu.limit(most_bytes);
  }

  /// Whether the session has an ACK, a probe or a retransmission to send that must not wait.
  bool is_urgent() const {
    return in.acks.urgency() == AckUrgency::now || out.must_probe() || out.must_retransmit() || padding.owes_probe();
  }
  /// Whether the session waits for something that only the peer can do. A peer that is merely queued for a grant is
  /// waiting for us, and does not count until its turn comes.
  bool waits_for_peer() const { return !out.finished() || handshake_timer.running() || in.expects_bytes(); }

 private:
  friend class ActiveSessions;
  Time last_packet_at_{};   ///< When the session last sent or received a packet.
  Time timer_at_ = kNever;  ///< The time of this session's earliest entry in the heap of timers, or `kNever`.
  /// When the peer last showed that it holds the session, if it has done so since this object was lent.
  std::optional<Time> heard_at_;

  friend class ReadyList;
  bool held_ = false;  ///< Whether `quick_hook_` is in the list of held ACKs, and not in that of quick turns.
  ListHook<ActiveSession> quick_hook_;
  ListHook<ActiveSession> bulk_hook_;
};

}  // namespace sennit::reliable
