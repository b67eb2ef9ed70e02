#pragma once

#include <optional>
#include <utility>

#include "reliable/loss/ack_policy.hpp"
#include "reliable/loss/loss_detector.hpp"
#include "reliable/loss/network_estimates.hpp"
#include "reliable/loss/probe_timeout.hpp"
#include "reliable/send/send_stream.hpp"

namespace sennit::reliable {

/// The sending half of an active session: how much may be sent, what the peer has answered, and when to ask again.
class SendState {
 public:
  SendState() = default;
  /// `network` and `jitter` must outlive it.
  SendState(wire::Offset start, NetworkEstimates& network, Random& jitter, Time now);

  SendStream stream;
  LossDetector loss_detector;

  /// The offset up to which the stream has been sent at least once. Later bytes wait for room in the provider.
  wire::Offset sent() const { return sent_; }
  /// How many more bytes the peer's grant lets the stream take. A backlog that fits one packet needs no grant.
  std::uint64_t credit(std::uint64_t backlog, std::size_t packet_payload) const;
  /// Whether urgent records without payload may still be added beyond the grant, which they may by up to one packet.
  bool may_overdraw(std::size_t packet_payload) const;
  /// Whether no request for a larger grant is outstanding, so that one must be sent if more credit is needed.
  bool must_request() const { return told_demand_ <= limit_; }
  /// Whether `loss_detector.first_loss()` should be sent again now.
  bool must_retransmit() const;
  /// How many bytes may be retransmitted before the next ACK. Any remainder is enough for a whole packet.
  std::uint64_t may_retransmit() const { return may_retransmit_; }
  /// The latest of our timestamps that the peer has answered.
  wire::Timestamp highest_echo() const { return echoed_; }
  bool must_probe() const { return must_probe_; }
  /// Whether a probe is due because the peer is silent, and not merely to confirm a new session.
  bool suspects_silence() const { return must_probe_ && !awaits_answer_; }
  void request_immediate_ack() { must_probe_ = true; }
  /// Makes the next packet ask for an immediate ACK, and runs the probe timeout until one comes, even with no data in
  /// flight.
  void insist_on_answer() { must_probe_ = awaits_answer_ = true; }
  /// While withheld, the stream takes no records and only asks for a grant, because the peer may have given the session
  /// up. If its backlog needs no grant, it asks only for an answer.
  void set_withheld(bool withheld) {
    // The peer has heard of no backlog, so one that has grown meanwhile must be requested anew.
    if (withheld_ && !withheld && std::exchange(has_hidden_backlog_, false)) told_demand_ = 0;
    withheld_ = withheld;
  }

  wire::Timestamp next_timestamp(Time now, std::uint8_t lane = 0);
  void sent_new(std::size_t bytes, wire::Timestamp timestamp);
  /// Call before `sent_new` with bytes that are given to lanes.
  void begin_spreading(std::size_t bytes) { spread_end_ = sent_ + bytes; }
  /// Whether bytes that were given to lanes are unacknowledged.
  bool spread() const { return spread_end_ > stream.acknowledged(); }
  /// Whether the last bytes that were sent went by lanes.
  bool was_spreading() const { return spread_end_ == sent_ && spread_end_ != 0; }
  /// Whether the last turn with room for bulk chose lanes. It may have been granted too little to give them anything.
  bool chose_lanes() const { return chose_lanes_; }
  void note_choice(bool of_lanes) { chose_lanes_ = of_lanes; }
  /// Whether an ACK frame would tell the peer nothing that it needs about our stream, if lanes are sending that.
  bool peer_knows_of(std::uint64_t backlog) const;
  void sent_retransmission(std::size_t bytes, wire::Timestamp timestamp);
  /// Fills in the sender's fields of an ACK frame. `end` is set if nothing more can be sent until the peer or the
  /// client acts.
  void describe(wire::AckFrame& ack, std::uint64_t backlog, std::size_t packet_payload,
                const std::optional<TurnEnd>& end);
  /// Starts the probe timeout for a turn whose last packet leaves at `gone`, and that asked for an ACK with `request`.
  void arm_pto(wire::AckRequest request, Time gone);

  /// Takes in the receiver's fields of an ACK frame. `newest` is false if a later frame has overtaken it. Returns false
  /// if it acknowledges bytes that were never sent.
  bool take(const wire::AckFrame& ack, bool newest, Time arrived, Time now);
  /// Returns, and forgets, the RTT sample that was taken since the last call, if there is one.
  std::optional<Duration> take_sample() { return std::exchange(sample_, std::nullopt); }
  /// Call when the peer probes us. If all that we have in flight fits one packet and should have arrived, it is
  /// declared lost, so that it goes with the answer.
  void probe_tail(std::size_t packet_payload, Time probe_arrived);
  /// Declares all that is in flight lost, if it is at most `most_bytes` and had left by `sent_by`.
  void declare_tail_lost(std::size_t most_bytes, Time sent_by);

  /// Call when the latest turn has left in a bundle, so that it may overtake other turns, or be overtaken.
  void sent_in_bundle() { bundled_end_ = sent_; }
  /// Whether bytes must be sent again that a bundle may have lost, or whose repair it has put off.
  bool must_repair_bundle() const { return must_retransmit() && loss_detector.first_loss().begin < bundled_end_; }
  /// Whether the probe timeout has expired since the peer last answered.
  bool is_overdue() const { return probe_.level() != 0; }

  // For fan-in bundles.

  /// How much longer a hub waits for the ACK of its answer to a parked packet: several rounds of a crowded core.
  static constexpr Duration kWaitForCarriers = std::chrono::milliseconds(100);

  /// Call when the latest turn lies in a tray. Its timer stands still, and the time until its answer measures nothing.
  /// Before `quiet_until`, a neighbour asks whether the peer is alive.
  void park(Time quiet_until);
  /// Call when it has left the tray at `gone`.
  void unpark(Time gone);
  bool is_parked() const { return is_parked_; }
  bool leaves_asking_to_carrier(Time now) const { return now < quiet_until_; }
  /// Call with whether our next packet is the first to acknowledge a parked one. If it is lost the peer probes, so our
  /// own timer can allow for all the carriers on its way there and back.
  void leave_timing_to_peer(bool leaves) { peer_times_next_ = leaves && idle(); }
  bool peer_times_next() const { return peer_times_next_; }
  /// When the first answer to our latest parked packet arrived.
  Time parked_answered_at() const { return parked_answered_at_; }
  /// Sets the bytes in our neighbours' trays for which we ask a grant, on top of our own backlog.
  void carry(std::uint32_t bytes) { carried_ = bytes; }
  std::uint32_t carried() const { return carried_; }
  std::uint64_t unused_grant() const;
  /// Call when trays have been sent under the grant.
  void spend_grant() {
    limit_ = std::min(limit_, stream.end());
    told_demand_ = 0;
  }

  // For the short path.

  /// Whether the short path may send up to `bytes` of new data: nothing is lost or awaited, and the grant allows it.
  bool may_send_whole_turn(std::size_t bytes) const;
  /// Records that the short path is sending all unsent bytes in one packet, and returns that packet's timestamp.
  wire::Timestamp sent_whole_turn(Time now);
  /// Takes in an ACK on the short path, without measuring anything. Does nothing and returns false if it may show a
  /// loss.
  bool take_if_predicted(const wire::AckFrame& ack, Time now);

  /// Runs loss detection and the probe timeout. Returns whether the latter expired, so that a probe must be sent.
  bool run_timers(Time now, std::size_t packet_payload);
  ProbeTimeout& probe_timeout() { return probe_; }
  Time next_deadline() const { return std::min(probe_.deadline(), loss_time_); }

  /// How long data has been in flight without the cumulative ACK advancing. Zero if nothing is in flight.
  Duration stuck_for(Time now) const { return loss_detector.empty() ? Duration::zero() : now - progressed_at_; }
  /// When that began, or `kNever`.
  Time stuck_since() const { return loss_detector.empty() ? kNever : progressed_at_; }
  /// How often the oldest unacknowledged byte has been retransmitted because the peer reported it missing.
  int failed_retransmissions() const { return failed_retransmissions_; }
  /// How often the oldest unacknowledged byte has been reported missing, or how many probe timeouts it has waited for.
  int losses_in_a_row() const {
    if (must_probe_ && !loss_detector.empty()) return std::max<int>(probe_.level(), failed_retransmissions_);
    return must_retransmit() ? failed_retransmissions_ + 1 : 0;
  }
  bool retransmissions_keep_failing() const { return failed_retransmissions_ > kFewFailedRetransmissions; }

  bool idle() const { return stream.acknowledged() == stream.end(); }
  /// Whether the whole stream is acknowledged, no timer is running, and no request for a grant is outstanding.
  bool finished() const { return idle() && next_deadline() == kNever && must_request(); }
  const RttEstimator& rtt() const { return rtt_; }

 private:
  static constexpr int kFewFailedRetransmissions = 3;

  /// Whether no probe is due, no request is unanswered and no range is lost.
  bool calm() const { return !must_probe_ && request_timestamp_ == 0 && !loss_detector.has_losses(); }
  bool fits_one_packet(std::uint64_t backlog, std::size_t packet_payload) const {
    return stream.end() - stream.acknowledged() + backlog <= packet_payload;
  }
  void detect_lost(Time now);
  /// How long the ACK of our last transmission should take, if the peer is not short of a core.
  Duration time_to_answer() const;
  /// Tells the network's estimates how late the ACK was that has just advanced `echoed_`.
  void note_lateness(Time arrived) const;
  void restart_timer(Time now);

  NetworkEstimates* network_ = nullptr;
  Random* jitter_ = nullptr;

  wire::Offset sent_ = 0;
  wire::Offset limit_ = 0;
  wire::Offset told_demand_ = 0;  ///< The end of the backlog for which we have asked a grant, or 0 if we have not.
  wire::Offset spread_end_ = 0;   ///< The end of the last bytes that were given to lanes.
  /// The end of the backlog as of our last ACK frame, if that said that we are sending by lanes. Otherwise 0.
  wire::Offset told_spread_ = 0;
  /// The offset up to which the stream had been sent when a turn last left in a bundle.
  wire::Offset bundled_end_ = 0;
  wire::Timestamp parked_timestamp_ = 0;  ///< That of the latest turn that has waited in a tray, or whose ACK may.
  Time parked_answered_at_ = kNever;
  Time quiet_until_{};
  std::uint32_t carried_ = 0;
  bool is_parked_ = false;
  bool peer_times_next_ = false;
  std::uint64_t may_retransmit_ = 0;
  wire::Timestamp timestamp_ = 0;  ///< The timestamp of our latest transmission. Each new one is higher.
  /// The timestamp at which we sent a request for a grant, or a confirmation, that is still unanswered. Otherwise 0.
  wire::Timestamp request_timestamp_ = 0;
  wire::Timestamp echoed_ = 0;  ///< The highest of our timestamps that the peer has echoed, or 0 before the first.
  /// The timestamp of our latest request for a prompt ACK. It is 0 once that ACK has come.
  wire::Timestamp prompt_timestamp_ = 0;
  /// The offset up to which the stream had been sent at our latest request for a prompt ACK.
  wire::Offset prompt_end_ = 0;
  Duration prompt_delay_{};  ///< How long our latest request for a prompt ACK allows the peer to delay it.
  Time progressed_at_{};
  Time loss_time_ = kNever;
  Duration reordering_{};
  RttEstimator rtt_;
  std::optional<Duration> sample_;
  ProbeTimeout probe_;
  int failed_retransmissions_ = 0;
  bool chose_lanes_ = false;
  bool must_probe_ = false;
  /// Whether the probe timeout must run for our next ACK frame until the peer answers it. Set by `insist_on_answer`.
  bool awaits_answer_ = false;
  bool withheld_ = false;
  bool has_hidden_backlog_ = false;  ///< Whether our latest ACK frame left out a backlog that is only withheld.
};

}  // namespace sennit::reliable
