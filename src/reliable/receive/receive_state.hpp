#pragma once

#include <memory>

#include "reliable/bundles/repair_undo.hpp"
#include "reliable/congestion/congestion_control.hpp"
#include "reliable/congestion/lossy_sender.hpp"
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
  /// `network` and `jitter` must outlive it.
  ReceiveState(PeerIndex peer, wire::Offset start, const NetworkEstimates& network, Random& jitter);

  Reassembly reassembly;
  RecordPosition position;
  Credit credit;
  AckSchedule acks;
  /// Whether a gap in this stream looked like a full queue. The window is reduced if a retransmission then fills it.
  bool suspects_overflow = false;
  LossySender lossy_sender;
  std::unique_ptr<CongestionControl> own_control;  ///< Null unless the sender loses far more than the others.
  /// Whether the peer may send this stream over several adapters, so that gaps need not mean loss.
  bool striped = false;
  bool spread = false;  ///< Whether the peer's newest ACK frame said that it is sending by lanes.
  /// The inbox that our ACK frames name, and the one that the peer's newest has named.
  wire::InboxName own_inbox, peer_inbox;
  RepairUndo repair_undo;
  bool joins_fan_in = false;          ///< Whether our present turn is parked for a fan-in bundle.
  bool came_in_bundle = false;        ///< Whether any packet has come in one.
  bool awaits_end_of_bundle = false;  ///< Whether our answer is held until the rest of a fan-in bundle has come.

  void saw_timestamp(wire::Timestamp timestamp, Time arrived);
  Time newest_arrived_at() const { return timestamp_arrived_; }
  /// How much earlier a packet with this timestamp was sent than the newest packet that has arrived.
  Duration age_behind_newest(wire::Timestamp timestamp) const {
    return static_cast<std::int64_t>(*timestamp_ - timestamp) * wire::kTick;
  }
  /// Call when a first transmission arrives after later packets. Raises the reordering that our ACKs report.
  void saw_reordered(wire::Timestamp timestamp, Time arrived);
  /// Call when a retransmission fills a gap. Lowers the reordering that our ACKs report, since the sender has waited
  /// for that packet in vain. Should it still come, it raises the reordering again.
  void saw_gap_repaired() { reordering_ -= reordering_ / kGapsRemembered; }
  /// Resets the reordering that our ACKs report. Call it when a packet beyond a gap is dropped for lack of room, since
  /// the sender then gains nothing by waiting.
  void forget_reordering() { reordering_ = {}; }
  /// Notes the timestamp of an ACK frame, and returns false if a frame that was sent later has already come.
  bool is_newest_ack(wire::Timestamp timestamp);
  /// Updates the peer's credit from its newest ACK frame, which says how much it has sent and how much more it has.
  void take(const wire::AckFrame& ack);
  /// Notes that the bytes from offset `highest` to `end` were sent and are missing. Returns how many of them are news.
  std::uint64_t widen_gap(wire::Offset highest, wire::Offset end);
  /// The offset up to which every byte has either arrived, or been noted as missing.
  wire::Offset known_sent() const { return std::max(gaps_end_, reassembly.highest()); }
  /// Queues a grant for a reply of `bytes` that we are about to ask for, so that the peer need not request one.
  void invite(std::uint64_t bytes, GrantScheduler& grants);
  /// Drops the peer's request for a grant unless it is being served, and returns how many bytes it had asked for, or
  /// else 0.
  std::uint64_t turn_away();
  /// Drops the peer's request for a grant, because a record of ours is about to shorten its backlog. Its ACK for that
  /// record says what is left.
  void forget_request() { credit.demand = credit.limit; }
  /// Brings the peer's credit up to date after a run of packets. `progressed` is true if they brought new bytes.
  void settle(bool progressed, GrantScheduler& grants);

  /// Starts, restarts or stops the clock of `stuck_for`. Call it after each run of packets.
  void time_gap(Time now);
  /// How long the stream has been blocked on a byte that the peer is known to have sent. Zero if there is no gap.
  Duration stuck_for(Time now) const { return stuck_since_ == kNever ? Duration::zero() : now - stuck_since_; }
  Time stuck_since() const { return stuck_since_; }

  /// Fills in the receiver's fields of an ACK frame. A `brief` frame has few SACK blocks, to leave room for a hello.
  void describe(wire::AckFrame& ack, const GrantScheduler& grants, bool brief, Time now);
  std::size_t ack_bytes(bool brief) const;

  // For the short path.

  /// Whether all that the peer is known to have sent, or to want to send, has arrived.
  bool caught_up() const { return credit.active && credit.demand == reassembly.in_order() && stuck_since_ == kNever; }
  /// Whether the short path may take this packet: the stream is `caught_up`, and the packet is the next and the newest.
  bool predicts(const wire::Header& header) const;
  /// Advances the stream over a packet that `predicts` has accepted. The caller delivers the bytes.
  void take_predicted(const wire::SessionPacket& turn, Time arrived);

  /// Runs the grant's timer while granted bytes are outstanding, and stops it otherwise. `afresh` restarts it.
  void expect(bool afresh, Duration pto, Time now);
  Grant run_timers(Time now, GrantScheduler& grants);
  /// Gives the sender's share of the window to others until it sends again. Returns false if that has been done
  /// already.
  bool take_grant_back(GrantScheduler& grants);
  Time next_deadline() const { return std::min(acks.deadline(), grant_timer_.deadline()); }

  ProbeTimeout& grant_timeout() { return grant_timer_; }

  bool idle() const;
  /// Whether the peer has said that it has more to send than has arrived.
  bool has_backlog() const { return credit.demand > credit.arrived; }
  /// Whether the peer has been granted bytes that it has yet to send.
  bool awaits_granted() const { return grant_timer_.running(); }
  /// Whether bytes are missing from the stream that the peer needs no further grant to send.
  bool expects_bytes() const {
    return !reassembly.ranges().empty() || !position.between_records() || credit.expected() != 0;
  }

 private:
  /// The reported reordering decays over about this many gaps, whether late packets fill them or retransmissions.
  static constexpr int kGapsRemembered = 32;

  std::span<const wire::Range> blocks_to_report(bool brief) const;

  const NetworkEstimates* network_ = nullptr;
  Random* jitter_ = nullptr;

  /// The highest timestamp that has come from the peer, which our ACKs echo. Empty before the first packet.
  std::optional<wire::Timestamp> timestamp_;
  Time timestamp_arrived_{};
  wire::Timestamp ack_timestamp_ = 0;
  wire::Offset gaps_end_ = 0;
  wire::Offset stuck_at_ = 0;
  Time stuck_since_ = kNever;
  Duration reordering_{};

  ProbeTimeout grant_timer_;
};

}  // namespace sennit::reliable
