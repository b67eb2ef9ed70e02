#pragma once

#include "reliable/congestion/receiver_credit.hpp"
#include "reliable/loss/ack_policy.hpp"
#include "reliable/loss/network_estimates.hpp"
#include "reliable/loss/probe_timeout.hpp"
#include "reliable/receive/reassembly.hpp"
#include "reliable/receive/record_reader.hpp"

namespace sennit::reliable {

/// The receiving half of an active session: what has arrived, what the peer was granted, and what it has yet to be
/// told.
class ReceiveState {
 public:
  /// What has become of a grant whose bytes are awaited.
  enum class Grant : std::uint8_t {
    in_time,
    overdue,     ///< The granted bytes are late, so the peer should be told of the grant again.
    taken_back,  ///< The grant has been overdue so often that its share of the window now goes to other senders.
  };

  ReceiveState() = default;
  /// What it refers to must outlive it. Unless it `times_grants`, no grant is ever overdue.
  ReceiveState(PeerIndex peer, wire::Offset start, const NetworkEstimates& network, Random& jitter, bool times_grants);

  Reassembly reassembly;
  RecordPosition position;
  Credit credit;
  AckSchedule acks;
  /// A gap in this stream looked like a full queue. It counts as one when a retransmission proves it to be loss.
  bool suspects_overflow = false;
  bool striped = false;  ///< It comes by several adapters.

  /// Notes a packet's timestamp, and returns it widened.
  wire::Timestamp saw_timestamp(wire::Timestamp short_timestamp, Time arrived);
  /// How long before the latest that we have seen a packet with this timestamp left.
  Duration age_behind_newest(wire::Timestamp timestamp) const {
    return static_cast<std::int64_t>(*timestamp_ - timestamp) * wire::kTick;
  }
  /// A first copy has filled a gap: it was overtaken and not lost.
  void saw_reordered(wire::Timestamp timestamp, Time arrived);
  /// A packet beyond a gap had to be dropped. It must be sent again even if the gap fills, so waiting gains nothing.
  void forget_reordering() { reordering_ = {}; }
  /// Whether no ACK frame with a later timestamp has come.
  bool is_newest_ack(wire::Timestamp timestamp);
  /// Takes in the peer's half of its newest ACK frame.
  void take(const wire::AckFrame& ack);
  /// The stream is missing bytes from `highest` up to here. Returns how many of them were not known to be missing.
  std::uint64_t widen_gap(wire::Offset highest, wire::Offset end);
  /// We are asking the peer for this much, so it need not ask us in turn.
  void invite(std::uint64_t bytes, GrantScheduler& grants);
  /// Forgets a newcomer's request for a grant, and returns whether there was one. The sender will ask again.
  bool turn_away();
  /// After a run of packets: brings the credit up to date.
  void settle(bool progressed, GrantScheduler& grants);

  /// After a run of packets: starts, restarts or stops the clock of `stuck_for`.
  void time_gap(Time now);
  /// How long the stream's next byte is known to have been sent, and has not come.
  Duration stuck_for(Time now) const { return stuck_since_ == kNever ? Duration::zero() : now - stuck_since_; }

  /// Fills in our half of an ACK frame. A `brief` one leaves room for a hello.
  void describe(wire::AckFrame& ack, const GrantScheduler& grants, bool brief, Time now);
  std::size_t ack_bytes(bool brief) const;

  // For the short path.

  /// Whether all that the peer is known to have sent, or to want to send, has arrived.
  bool caught_up() const { return credit.active && credit.demand == reassembly.in_order() && stuck_since_ == kNever; }
  /// Whether the packet is the next of such a stream, and the latest to have left.
  bool predicts(const wire::WholeTurn& turn) const;
  /// Moves the stream on. Delivering the bytes is left to the caller.
  void take_predicted(const wire::WholeTurn& turn, std::size_t data_bytes, Time arrived);
  void describe(wire::WholeTurn& turn, const GrantScheduler& grants, Time now);

  /// Times the bytes that were granted, if any are expected. `afresh` restarts a running timer.
  void expect(bool afresh, Duration pto, Time now);
  Grant run_timers(Time now, GrantScheduler& grants);
  Time next_deadline() const { return std::min(acks.deadline(), grant_timer_.deadline()); }

  ProbeTimeout& grant_timeout() { return grant_timer_; }

  bool idle() const;
  /// Whether the peer owes us bytes that it is free to send.
  bool expects_bytes() const {
    return !reassembly.ranges().empty() || !position.between_records() || credit.expected() != 0;
  }

 private:
  std::span<const wire::Range> blocks_to_report(bool brief) const;

  const NetworkEstimates* network_ = nullptr;
  Random* jitter_ = nullptr;
  bool times_grants_ = true;

  std::optional<wire::Timestamp> timestamp_;  ///< The peer's highest.
  Time timestamp_arrived_{};
  wire::Timestamp ack_timestamp_ = 0;
  wire::Offset gaps_end_ = 0;
  wire::Offset stuck_at_ = 0;
  Time stuck_since_ = kNever;
  Duration reordering_{};

  ProbeTimeout grant_timer_;
};

}  // namespace sennit::reliable
