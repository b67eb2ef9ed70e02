#pragma once

#include <optional>
#include <utility>

#include "reliable/loss/ack_policy.hpp"
#include "reliable/loss/fixed_policy.hpp"
#include "reliable/loss/loss_detector.hpp"
#include "reliable/loss/network_estimates.hpp"
#include "reliable/loss/probe_timeout.hpp"
#include "reliable/send/send_stream.hpp"

namespace sennit::reliable {

/// The sending half of an active session: how much may be sent, what the peer has answered, and when to ask again.
class SendState {
 public:
  SendState() = default;
  /// What it refers to must outlive it. With a `fixed_policy`, grants and measured timeouts are ignored.
  SendState(wire::Offset start, NetworkEstimates& network, Random& jitter, Time now,
            const FixedPolicy* fixed_policy = nullptr);

  SendStream stream;
  LossDetector loss_detector;

  /// Bytes up to here have left at least once. The stream may end later, if the provider ran out of room.
  wire::Offset sent() const { return sent_; }
  /// How many more bytes the stream may take. A backlog that fits one packet needs no grant.
  std::uint64_t credit(std::uint64_t backlog, std::size_t packet_payload) const;
  /// Whether urgent records may still be added without credit.
  bool may_overdraw(std::size_t packet_payload) const;
  /// Whether the peer has yet to be told that we need more than it has granted.
  bool must_request() const { return told_demand_ <= limit_; }
  /// Whether `loss_detector.first_loss()` should be sent again now.
  bool must_retransmit() const;
  /// The latest of our timestamps that the peer has answered.
  wire::Timestamp highest_echo() const { return echoed_; }
  bool must_probe() const { return must_probe_; }
  /// Whether that probe follows a silence, and is not merely the first packet of a session.
  bool suspects_silence() const { return must_probe_ && !awaits_answer_; }
  void request_immediate_ack() { must_probe_ = true; }
  /// The same, and the probe timeout runs until the peer has answered, even with no data in flight.
  void insist_on_answer() { must_probe_ = awaits_answer_ = true; }
  /// While the peer may have given the session up, the stream takes nothing, and a request for a grant goes first.
  void set_withheld(bool withheld) { withheld_ = withheld; }
  /// Whether the ACK frame just described carries a request for a grant.
  bool requesting() const { return request_timestamp_ == timestamp_; }

  wire::Timestamp next_timestamp(Time now, std::uint8_t lane = 0);
  void sent_new(std::size_t bytes, wire::Timestamp timestamp);
  void sent_retransmission(std::size_t bytes, wire::Timestamp timestamp);
  /// Fills in our half of an ACK frame. `end` is set if nothing more can be sent until the peer or the client acts.
  void describe(wire::AckFrame& ack, std::uint64_t backlog, const std::optional<TurnEnd>& end);
  /// Starts the timer for a transmission that leaves by `gone`, and that has asked for this.
  void arm_pto(wire::AckRequest request, Time gone);

  /// Takes in the peer's half of an ACK frame. `newest`: no later block has come. Returns false if it is malformed.
  bool take(const wire::AckFrame& ack, bool newest, Time arrived, Time now);
  /// The round trip that was measured since the last call, if one was.
  std::optional<Duration> take_sample() { return std::exchange(sample_, std::nullopt); }
  /// The peer has probed us. If our last small packet has had time to arrive and has not, it goes with the answer.
  void probe_tail(std::size_t packet_payload, Time probe_arrived);

  // For the short path.

  /// Whether up to so many new bytes may leave in one packet that asks for nothing.
  bool may_send_whole_turn(std::size_t bytes) const;
  /// The rest of the stream leaves in such a packet. Returns its timestamp.
  wire::Timestamp sent_whole_turn(Time now);
  /// As `take`, but it measures nothing. Does nothing and returns false if the frame may show a loss.
  bool take_if_predicted(const wire::WholeTurn& turn, Time now);

  /// Returns whether an answer has become overdue, so that a probe must go.
  bool run_timers(Time now, std::size_t packet_payload);
  ProbeTimeout& probe_timeout() { return probe_; }
  Time next_deadline() const { return std::min(probe_.deadline(), loss_time_); }

  /// How long the oldest unacknowledged byte has been so.
  Duration stuck_for(Time now) const { return loss_detector.empty() ? Duration::zero() : now - progressed_at_; }
  /// How often it has been retransmitted meanwhile, each time because the peer said that it was missing.
  int failed_retransmissions() const { return failed_retransmissions_; }
  bool retransmissions_keep_failing() const { return failed_retransmissions_ > kFewFailedRetransmissions; }

  bool idle() const { return stream.acknowledged() == stream.end(); }
  /// Whether, beyond being idle, it waits for no answer and no grant.
  bool finished() const { return idle() && next_deadline() == kNever && must_request(); }
  bool has_fixed_policy() const { return fixed_policy_ != nullptr; }
  const RttEstimator& rtt() const { return rtt_; }

 private:
  static constexpr int kFewFailedRetransmissions = 3;

  /// Whether it waits for nothing but plain acknowledgements.
  bool calm() const { return !must_probe_ && request_timestamp_ == 0 && !loss_detector.has_losses(); }
  void detect_lost(Time now);
  /// How long the answer to our last transmission takes, if the peer is not late.
  Duration time_to_answer() const;
  /// Call when `echoed_` has just answered something that was awaited.
  void note_lateness(Time arrived) const;
  void declare_tail_lost(std::size_t most_bytes, Time sent_by);
  void restart_timer(Time now);

  NetworkEstimates* network_ = nullptr;
  Random* jitter_ = nullptr;
  const FixedPolicy* fixed_policy_ = nullptr;

  wire::Offset sent_ = 0;
  wire::Offset limit_ = 0;
  wire::Offset told_demand_ = 0;
  /// The bytes that may be retransmitted before the next ACK frame. Any remainder is enough for a whole packet.
  std::uint64_t may_retransmit_ = 0;
  wire::Timestamp timestamp_ = 0;          ///< The last that we used.
  wire::Timestamp request_timestamp_ = 0;  ///< Of a request, mostly for a grant, that is unanswered; else 0.
  wire::Timestamp echoed_ = 0;             ///< The highest that has come back; 0 before any.
  wire::Timestamp prompt_timestamp_ = 0;   ///< Of the last request for a prompt ACK, until that has come; else 0.
  wire::Offset prompt_end_ = 0;            ///< What had been sent by then.
  Duration prompt_delay_{};                ///< How long that request lets the peer wait.
  Time progressed_at_{};
  Time loss_time_ = kNever;
  Duration reordering_{};
  RttEstimator rtt_;
  std::optional<Duration> sample_;
  ProbeTimeout probe_;
  int failed_retransmissions_ = 0;
  bool must_probe_ = false;
  bool awaits_answer_ = false;  ///< The next ACK frame is to be timed as a request is.
  bool withheld_ = false;
};

}  // namespace sennit::reliable
