// When packets are acknowledged. An ACK frame is piggybacked on every transmission for free, but one that travels alone
// costs as much as a message. So, as in QUIC's ACK frequency extension, the sender says how long the receiver may wait
// to piggyback an ACK, and sets its probe timeout to match.
//
// While nothing is being lost it asks for nothing, and an ACK waits up to 2 ms. After a loss it must notice the next
// one sooner, but that need not cost a packet for each message. A request is acknowledged by its response. A prompt
// response needs no timer of its own, because it carries the ACK for which the requester's timer is running. Any other
// small message can wait 100 µs for the peer's next one, which in a program that is bound by latency nearly always
// comes.
//
// Invariant: under loss, a packet that somebody waits for is covered by a short timer at one end or the other.
// journal/ack-policy.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>

#include "reliable/loss/network_estimates.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// The end of a turn of sending, after which nothing more can be sent until the peer or the client acts.
struct TurnEnd {
  bool has_data = false;     ///< Whether the turn sent stream bytes, new or retransmitted.
  bool lone_packet = false;  ///< Whether the whole turn was a single packet of new data.
  /// Whether the turn holds a record to which the peer's client will respond at once, so an ACK can ride on that.
  bool draws_response = false;
  /// Whether the turn holds only records that nobody is waiting for, such as the delivery ACKs of injects.
  bool deferrable = false;
  /// Whether the peer's own probe timeout is running for an ACK in this turn, so that it would notice the turn's loss.
  bool peer_times_it = false;
};

/// Chooses how prompt an ACK the end of a turn asks for, while packets are being lost.
inline wire::AckRequest ack_request_under_loss(const TurnEnd& turn, const NetworkEstimates& network) {
  using enum wire::AckRequest;
  if (!turn.has_data) return nothing;  // Or two idle peers would acknowledge each other for ever.
  // A timer at the other end needs two packets to get through, not one, which tells where very many are lost.
  if (!turn.lone_packet || network.high_random_loss()) return ack_soon;
  if (turn.peer_times_it || turn.deferrable) return nothing;
  return turn.draws_response ? ack_soon : ack_shortly;
}

/// How soon a peer is to hear what we have received. In each case the ACK goes with the next packet, if there is one.
enum class AckUrgency : std::uint8_t {
  none,
  delayed,  ///< The ACK may wait for `kMaxAckDelay`.
  shortly,  ///< The ACK may wait for `kShortAckDelay`.
  soon,     ///< The ACK leaves in the next turn, unless it is worth holding to share a packet.
  now,
};

/// The ACK that is owed to one peer.
class AckSchedule {
 public:
  void schedule(AckUrgency urgency, Time now) {
    if (urgency == AckUrgency::delayed) due_ = std::min(due_, now + wire::kMaxAckDelay);
    if (urgency == AckUrgency::shortly) due_ = std::min(due_, now + wire::kShortAckDelay);
    urgency_ = std::max(urgency_, urgency);
  }
  void run_timer(Time now) {
    if (now < due_) return;
    due_ = kNever;
    urgency_ = urgency_ == AckUrgency::shortly ? AckUrgency::soon : AckUrgency::now;
  }
  /// Call when the peer asks for a prompt ACK of new data, and not by a probe: its probe timeout is then short.
  void peer_started_timer(Time now) { peer_timer_at_ = now; }
  void sent() { *this = {}; }

  AckUrgency urgency() const { return urgency_; }
  Time deadline() const { return due_; }
  /// Whether the peer's probe timeout is running for data that our next packet will be the first to acknowledge. If
  /// that packet is lost the peer probes, and the answer to the probe repeats it.
  bool peer_times_next_packet(Time now) const {
    return peer_timer_at_ != kNever && now - peer_timer_at_ < wire::kShortAckDelay;
  }

 private:
  Time due_ = kNever;
  Time peer_timer_at_ = kNever;
  AckUrgency urgency_ = AckUrgency::none;
};

}  // namespace sennit::reliable
