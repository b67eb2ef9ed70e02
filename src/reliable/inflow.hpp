#pragma once

#include "reliable/backoff.hpp"
#include "reliable/grants.hpp"
#include "reliable/reassembly.hpp"
#include "reliable/record_reader.hpp"
#include "reliable/weather.hpp"

namespace sennit::reliable {

/// How soon a peer is to hear what we have received.
enum class Urgency : std::uint8_t {
  none,
  lazy,  ///< With the next packet, or after `kLazyAckDelay`.
  soon,  ///< With the next packet, or when we have nothing better to do.
  now,
};

/// The receiving half of a link: what has arrived, what the peer was granted, and what it has yet to be told.
class Inflow {
 public:
  Inflow() = default;
  Inflow(PeerIndex peer, wire::Offset start);

  Reassembly reassembly;
  RecordPosition position;
  Credit credit;
  /// A gap in this stream looked like a full queue. It counts as one when a repair proves it to be loss.
  bool suspects_overflow = false;

  /// Notes a packet's stamp, and returns it widened.
  wire::Stamp saw_stamp(wire::Stamp short_stamp, Time arrived);
  /// How long before the latest that we have seen a packet with this stamp left.
  Duration head_start(wire::Stamp stamp) const { return static_cast<std::int64_t>(*stamp_ - stamp) * wire::kTick; }
  /// A first copy has filled a gap: it was overtaken and not lost.
  void saw_overtaken(wire::Stamp stamp, Time arrived);
  /// Whether no control block with a later stamp has come.
  bool is_newest_control(wire::Stamp stamp);
  /// Takes in the peer's half of its newest control block.
  void take(const wire::Control& control);
  /// The stream is missing bytes from `highest` up to here. Returns how many of them were not known to be missing.
  std::uint64_t widen_gap(wire::Offset highest, wire::Offset end);
  /// We are asking the peer for this much, so it need not ask us in turn.
  void invite(std::uint64_t bytes, Grants& grants);
  /// Forgets a newcomer's request for a grant, and returns whether there was one. The sender will ask again.
  bool turn_away();
  /// After a run of packets: brings the credit up to date.
  void settle(bool progressed, Grants& grants);

  /// After a run of packets: starts, restarts or stops the clock of `stuck_for`.
  void time_gap(Time now);
  /// How long the stream's next byte is known to have been sent, and has not come.
  Duration stuck_for(Time now) const { return stuck_since_ == kNever ? Duration::zero() : now - stuck_since_; }

  void owe(Urgency urgency, Time now);
  Urgency urgency() const { return urgency_; }
  /// Fills in our half of a control block.
  void describe(wire::Control& control, const Grants& grants, Time now);
  std::size_t control_bytes() const;

  /// Times the bytes that were granted, if any are expected. `afresh` restarts a running timer.
  void expect(bool afresh, Duration overdue, Time now, Weather& weather);
  /// Returns whether the peer should be asked where its bytes are.
  bool run_timers(Time now, Grants& grants, Weather& weather);
  Time next_deadline() const { return std::min(ack_due_, nudge_.deadline()); }

  bool idle() const;

 private:
  std::span<const wire::Range> ranges_to_report() const;

  std::optional<wire::Stamp> stamp_;  ///< The peer's highest.
  Time stamp_arrived_{};
  wire::Stamp control_stamp_ = 0;
  wire::Offset gaps_end_ = 0;
  wire::Offset stuck_at_ = 0;
  Time stuck_since_ = kNever;
  Duration reordering_{};
  Time ack_due_ = kNever;
  Backoff nudge_;
  Urgency urgency_ = Urgency::none;
};

}  // namespace sennit::reliable
