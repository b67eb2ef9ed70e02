#include "reliable/send/send_state.hpp"

#include "base/assert.hpp"
#include "reliable/congestion/receiver_credit.hpp"
#include "reliable/receive/reassembly.hpp"

namespace sennit::reliable {
namespace {

// What one lane's queue may hold beyond another's before anything has shown it. See journal/adapters.md.
constexpr Duration kLeastSkew = std::chrono::microseconds(1000);

constexpr std::size_t kFewRecordsInFlight = 32;

// Packets that an outage held up can leave the round trip estimated at many seconds. So the probe timeout is at most
// about a keepalive's interval longer than the network explains, and once data has been stuck for two of those, a quick
// answer replaces the estimate. See journal/bugs/stale_round_trip_starves_data.md.
constexpr Duration kMostExtraWait = std::chrono::milliseconds(500);
constexpr Duration kLongStuck = 2 * kMostExtraWait;

}  // namespace

SendState::SendState(wire::Offset start, NetworkEstimates& network, Random& jitter, Time now)
    : stream(start),
      network_(&network),
      jitter_(&jitter),
      sent_(start),
      limit_(start),
      timestamp_(wire::timestamp_of(now)),
      progressed_at_(now),
      rtt_(network.typical_rtt().as_guess()) {}

std::uint64_t SendState::unused_grant() const {
  return limit_ >= stream.end() + kLeastUsefulGrant ? limit_ - stream.end() : 0;
}

std::uint64_t SendState::credit(std::uint64_t backlog, std::size_t packet_payload) const {
  if (withheld_) return 0;
  const std::uint64_t granted = unused_grant();
  // A backlog that ends within the grant asks for no other, so it must leave however little of the grant is left.
  const bool may_send_all = stream.end() + backlog <= limit_ || fits_one_packet(backlog, packet_payload);
  return may_send_all ? std::max(granted, backlog + kLeastUsefulGrant) : granted;
}

bool SendState::may_overdraw(std::size_t packet_payload) const {
  return !withheld_ && stream.end() < std::max(limit_, stream.acknowledged()) + packet_payload;
}

// If the oldest bytes are lost again and again, our other retransmissions may be what displaces them: they then go
// alone.
bool SendState::must_retransmit() const {
  return loss_detector.has_losses() && may_retransmit_ != 0 &&
         (!retransmissions_keep_failing() || loss_detector.first_loss().begin == stream.acknowledged());
}

wire::Timestamp SendState::next_timestamp(Time now, std::uint8_t lane) {
  timestamp_ = std::max(timestamp_ + 1, wire::timestamp_of(now));
  if (lane != 0) loss_detector.begin_striping();
  if (loss_detector.striped()) timestamp_ += (lane - timestamp_) % LossDetector::kLanes;
  return timestamp_;
}

void SendState::sent_new(std::size_t bytes, wire::Timestamp timestamp) {
  SENNIT_ASSERT(bytes != 0 && timestamp <= timestamp_);
  if (sent_ == stream.acknowledged()) progressed_at_ = wire::time_of(timestamp);
  loss_detector.sent({sent_, sent_ + bytes}, timestamp, spread());
  sent_ += bytes;
}

bool SendState::peer_knows_of(std::uint64_t backlog) const {
  // A backlog leaves the heads of its records out, and the peer grants no further ahead than its window.
  return told_spread_ > limit_ && told_spread_ + backlog / 16 >= stream.end() + std::min(backlog, kMaxWindow);
}

void SendState::sent_retransmission(std::size_t bytes, wire::Timestamp timestamp) {
  SENNIT_ASSERT(must_retransmit() && timestamp == timestamp_);
  if (loss_detector.first_loss().begin == stream.acknowledged() && !must_probe_) ++failed_retransmissions_;
  may_retransmit_ -= std::min<std::uint64_t>(may_retransmit_, bytes);
  loss_detector.retransmitted(bytes, timestamp);
  network_->retransmission_budget().on_retransmitted(bytes);
}

void SendState::describe(wire::AckFrame& ack, std::uint64_t backlog, std::size_t packet_payload,
                         const std::optional<TurnEnd>& end) {
  SENNIT_ASSERT(stream.acknowledged() <= sent_);
  // Each sender that told a hub of its one packet would wait in the hub's queue, and be sent a grant that it needs not.
  const std::uint64_t hidden = withheld_ && fits_one_packet(backlog, packet_payload) ? backlog : 0;
  has_hidden_backlog_ = hidden != 0;
  backlog += carried_;
  peer_times_next_ = peer_times_next_ && end && end->has_data && end->lone_packet;
  ack.sent = sent_;
  ack.backlog = stream.end() - sent_ + backlog;
  const wire::Offset demand = ack.sent + ack.backlog;
  ack.backlog -= hidden;
  ack.spread = spread();
  told_spread_ = ack.spread ? demand : 0;
  const bool starved = backlog != 0 && demand > limit_;
  const bool requests = starved && (must_request() || must_probe_);
  // A probe repeats the request, so an answer to any copy will do. Else a slow peer's answers would all be too old.
  const bool awaits_answer = std::exchange(awaits_answer_, false);
  if ((requests && must_request()) || ((requests || awaits_answer) && request_timestamp_ == 0))
    request_timestamp_ = timestamp_;
  told_demand_ = starved ? demand : 0;

  if (std::exchange(must_probe_, false)) {
    ack.ack_request = wire::AckRequest::ack_now;
  } else if (end && (requests || (echoed_ == 0 && end->has_data))) {
    ack.ack_request = wire::AckRequest::ack_soon;
  } else if (end && network_->lossy()) {
    ack.ack_request = ack_request_under_loss(*end, *network_);
  }
}

void SendState::arm_pto(wire::AckRequest request, Time gone) {
  // An earlier request stays in force until it is answered.
  if (request != wire::AckRequest::nothing) {
    prompt_timestamp_ = timestamp_;
    prompt_end_ = sent_;
    prompt_delay_ = request == wire::AckRequest::ack_shortly ? wire::kShortAckDelay : Duration::zero();
  }
  restart_timer(gone);
}

void SendState::park(Time quiet_until) {
  is_parked_ = true;
  parked_timestamp_ = timestamp_;
  quiet_until_ = quiet_until;
  probe_.stop();
  sent_in_bundle();
}

void SendState::unpark(Time gone) {
  is_parked_ = false;
  if (!probe_.running()) restart_timer(gone);
}

Duration SendState::time_to_answer() const {
  // Without recent loss, an unanswered first packet is more likely to be part of an incast than lost at random.
  const bool wants_prompt_ack = prompt_timestamp_ != 0 && (network_->lossy() || (echoed_ == 0 && probe_.level() > 0));
  return rtt_.pto() + (wants_prompt_ack ? prompt_delay_ : NetworkEstimates::kDelayedAckWait);
}

void SendState::note_lateness(Time arrived) const {
  const Duration expected = time_to_answer();
  Duration lateness = arrived - wire::time_of(echoed_) - expected;
  // A peer that is late for a probe too has most likely read it together with the packet that it asks about.
  if (lateness > Duration::zero() && probe_.level() > 0)
    lateness = std::max(lateness, arrived - probe_.since() - expected);
  network_->saw_answer(lateness);
}

void SendState::restart_timer(Time now) {
  if (!loss_detector.empty() || request_timestamp_ != 0) {
    const Duration wait = time_to_answer(), explained = 2 * std::min(network_->min_rtt(), wait);
    const Duration for_carriers = std::exchange(peer_times_next_, false) ? kWaitForCarriers : Duration::zero();
    if (for_carriers != Duration::zero()) parked_timestamp_ = timestamp_;
    probe_.start(now, std::min(wait, explained + kMostExtraWait) + for_carriers, network_->ack_allowance(), *jitter_);
  } else {
    // A peer that has our request repeats a grant that is lost. In case it has forgotten us, keepalives repeat the
    // request.
    probe_.stop();
  }
}

bool SendState::take(const wire::AckFrame& ack, bool newest, Time arrived, Time now) {
  const wire::Offset highest = ack.sack_blocks.empty() ? ack.cumulative_ack : ack.sack_blocks.back().end;
  if (highest > sent_) return false;
  if (newest) {
    limit_ = ack.limit;
    reordering_ = ack.reordering;
  }
  // Lanes give their bursts the time at which they leave, so an echo may be of a burst that has passed our request.
  if (spread()) timestamp_ = std::max(timestamp_, wire::timestamp_of(now));
  const bool may_have_passed_request = spread() && limit_ < stream.end() + kLeastUsefulGrant;
  const bool answers = ack.echo && *ack.echo > echoed_ && *ack.echo <= timestamp_;
  if (answers) {
    if (echoed_ < parked_timestamp_) parked_answered_at_ = arrived;
    echoed_ = *ack.echo;
    must_probe_ = false;
    const bool answers_request = request_timestamp_ != 0 && echoed_ >= request_timestamp_ && !may_have_passed_request;
    // When both sides speak after a quiet time, each echoes something old that nobody was waiting on.
    const bool is_timely = echoed_ > parked_timestamp_;
    if (is_timely && (answers_request || loss_detector.awaited_since(echoed_))) note_lateness(arrived);
    if (answers_request) request_timestamp_ = 0;
    if (is_timely && ack.ack_delay) {
      const Duration sample = std::max(arrived - wire::time_of(echoed_) - *ack.ack_delay, Duration::zero());
      sample_ = sample;
      if (stuck_for(now) > kLongStuck) rtt_.forget_if_far_above(sample);
      rtt_.add(sample);
      network_->saw_rtt(sample);
    }
  }
  if (ack.cumulative_ack > stream.acknowledged()) {
    progressed_at_ = now;
    failed_retransmissions_ = 0;
  }
  if (ack.cumulative_ack >= prompt_end_ && request_timestamp_ == 0) prompt_timestamp_ = 0;
  const std::uint64_t delivered = ack.cumulative_ack >= stream.acknowledged() ? loss_detector.acknowledge(ack) : 0;
  detect_lost(now);
  if (answers || delivered != 0) {
    network_->retransmission_budget().on_delivered(delivered);
    // An answer is always worth one packet, so that a spent budget stops no stream for good.
    may_retransmit_ = std::max<std::uint64_t>(network_->retransmission_budget().bytes(), 1);
    // Data that stays lost while probes are answered must not be repeated at full speed for seconds.
    if (!retransmissions_keep_failing()) probe_.answered();
    restart_timer(now);
  }
  return true;
}

bool SendState::may_send_whole_turn(std::size_t bytes) const {
  // As in `credit`, one packet needs no grant. The count keeps a stream of tiny records within the general caps.
  return calm() && !spread() && carried_ == 0 && (sent_ + bytes <= limit_ || sent_ == stream.acknowledged()) &&
         stream.record_count() < kFewRecordsInFlight;
}

wire::Timestamp SendState::sent_whole_turn(Time now) {
  SENNIT_ASSERT(calm() && sent_ < stream.end());
  sent_new(stream.end() - sent_, next_timestamp(now));
  told_demand_ = 0;
  restart_timer(now);
  return timestamp_;
}

bool SendState::take_if_predicted(const wire::AckFrame& ack, Time now) {
  const wire::Timestamp echo = ack.echo.value_or(0);
  if (!calm() || ack.cumulative_ack < stream.acknowledged() || ack.cumulative_ack > sent_ || echo < echoed_ ||
      echo > timestamp_ || !loss_detector.acknowledge_in_order(ack.cumulative_ack, echo)) {
    return false;
  }
  limit_ = ack.limit;
  echoed_ = echo;
  if (ack.cumulative_ack >= prompt_end_) prompt_timestamp_ = 0;
  if (ack.cumulative_ack == stream.acknowledged()) return true;
  progressed_at_ = now;
  failed_retransmissions_ = 0;
  probe_.answered();
  restart_timer(now);
  return true;
}

void SendState::detect_lost(Time now) {
  Duration reordering_window = reordering_ == Duration::zero() ? reordering_ : rtt_.srtt() + reordering_ * 5 / 4;
  // A carrier is one more queue, which what goes directly does not pass. Only while nothing is being lost is that the
  // likelier cause of a gap.
  if (stream.acknowledged() < bundled_end_ && !network_->lossy())
    reordering_window += rtt_.pto() + kLeastSkew + network_->ack_allowance();
  const auto first_lost = [this] { return loss_detector.has_losses() ? loss_detector.first_loss().begin : sent_; };
  const wire::Offset first_lost_before = first_lost();
  // In a striped session, the reordering that the peer reports is the skew between the lanes.
  loss_time_ = loss_detector.detect_lost(now, reordering_window, reordering_window + rtt_.pto() + kLeastSkew);
  // A retransmission that is lost counts too, or none would for as long as later bytes wait for theirs.
  // Whether a bundle was lost or only held up, its receivers alone find out.
  if (first_lost() < first_lost_before && first_lost() >= bundled_end_) network_->saw_loss();
}

void SendState::declare_tail_lost(std::size_t most_bytes, Time sent_by) {
  if (loss_detector.declare_tail_lost(most_bytes, sent_by)) may_retransmit_ = most_bytes;
}

void SendState::probe_tail(std::size_t packet_payload, Time probe_arrived) {
  declare_tail_lost(packet_payload, probe_arrived - rtt_.srtt());
}

bool SendState::run_timers(Time now, std::size_t packet_payload) {
  if (now >= loss_time_) detect_lost(now);
  if (!probe_.expire(now)) return false;
  must_probe_ = true;
  // Where packets are being lost, a small tail is its own probe, which saves a round trip.
  if (network_->lossy()) declare_tail_lost(packet_payload, now);
  return true;
}

}  // namespace sennit::reliable
