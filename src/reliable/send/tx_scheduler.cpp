#include "reliable/send/tx_scheduler.hpp"

namespace sennit::reliable {
namespace {

// What is small enough to go ahead of other peers' bulk.
constexpr std::size_t kQuickPackets = 4;
constexpr std::size_t kSliceBytes = 16 << 10;
// A burst costs the kernel about as much as this many small sends.
constexpr std::size_t kSendsInBurst = 3;
constexpr Duration kDeviceRetry = std::chrono::microseconds(50);
constexpr Duration kLongestDeviceRetry = std::chrono::milliseconds(1);

std::size_t packets_in_turn(const ActiveSession& active) {
  // Smaller bursts keep the queues of several adapters level. See journal/adapters.md.
  const std::size_t parts = active.out.loss_detector.striped() ? 2 : 1;
  return std::max<std::size_t>(ProviderLimits::most_burst_bytes / active.mtu.packet_bytes() / parts, 1);
}

}  // namespace

Coalescing::Plan TxScheduler::make_plan(Time now, Moment moment, bool arrivals_flowing) {
  if (moment == Moment::waiting)
    return coalescing_.waiting(arrivals_flowing || ready_list_.has_bulk() || expects_messages(now));
  const std::size_t sends = ready_list_.small() + kSendsInBurst * ready_list_.large();
  const CallerState state = client_.caller_state();
  const Coalescing::Plan plan = coalescing_.leaving(state, moment, sends, now);
  const bool ends_exchange = moment == Moment::returning && state.receives == 0 && ready_list_.small() > 1 &&
                             bundler_.exchange().is_under_way(now);
  return ends_exchange ? Coalescing::Plan::send_all : plan;
}

bool TxScheduler::expects_messages(Time now) const {
  const Exchange& exchange = bundler_.exchange();
  if (!exchange.is_under_way(now) || ready_list_.empty() || client_.caller_state().receives == 0) return false;
  const ActiveSession* held = ready_list_.first_held();
  return exchange.expects_more(ready_list_.small(), held != nullptr ? held->ack_hold.age(now) : Duration::zero());
}

bool TxScheduler::idle() const {
  return ready_list_.empty() && grants_.idle() && packet_builder_.idle() && retry_at_ == kNever && lanes_.idle();
}

bool TxScheduler::run(Time now, Moment moment, bool arrivals_flowing) {
  fan_in_.attend(now);
  const Coalescing::Plan plan = make_plan(now, moment, arrivals_flowing);
  return plan != Coalescing::Plan::hold_everything && !idle() && serve(now, moment, plan);
}

[[gnu::hot, gnu::flatten]] bool TxScheduler::serve(Time now, Moment moment, Coalescing::Plan plan) {
  using Plan = Coalescing::Plan;
  // Under heavy loss most packets draw a probe, and the acknowledgement is what the sender is waiting for.
  holding_acks_ = plan == Plan::hold_acks && !network_.high_random_loss();
  const ActiveSession* held = ready_list_.first_held();
  const bool keeps_holding = held && holding_acks_ && moment == Moment::posting && held->ack_hold.may_last(now);
  if (!keeps_holding) ready_list_.release_held();
  if (!grants_.idle()) issue_grants(now);

  // Nothing new is built while the provider refuses the old: it would be stale by the time it left.
  const std::uint64_t packets_sent = statistics_.packets_sent;
  if (!jammed_) moved_at_ = now;
  lanes_.begin_slice(now);
  if (!jammed_ || flush()) serve_ready_list(now);
  jammed_ = !flush();
  lanes_.end_slice();
  if (!lanes_.idle() && !lanes_.help(now)) jammed_ = true;

  retry_at_ = kNever;
  if (jammed_) [[unlikely]] {
    // Many processes may be waiting for one device, so the longer it takes nothing, the more seldom it is asked.
    if (statistics_.packets_sent != packets_sent) moved_at_ = now;
    retry_at_ = now + std::clamp((now - moved_at_) / 4, kDeviceRetry, kLongestDeviceRetry);
  }
  // Bulk that is left for a caller that will be away for long would keep its receiver waiting as long.
  if (moment != Moment::waiting)
    return !jammed_ && ((plan == Plan::send_all && !ready_list_.empty()) || lanes_.needs_caller());
  return !jammed_ && (!ready_list_.empty() || !lanes_.idle());
}

void TxScheduler::serve_ready_list(Time now) {
  // The turns that share bundles cost little each, and the more of them there are, the fewer sends.
  for (std::size_t i = 0;
       i < kPeersInSlice + bundler_.turns() && ready_list_.has_quick() && has_room() && !bundler_.full(); ++i)
    serve_quick(*ready_list_.next_quick(), now);
  if (!bundler_.flush()) return;
  // Bulk gets one turn however many small things there were, or a steady stream of them would starve it.
  for (int i = 0; i < kPeersInSlice && ready_list_.has_bulk() && (i == 0 ? !packet_builder_.full() : has_room()); ++i) {
    ActiveSession& active = *ready_list_.next_bulk();
    if (active.out.was_spreading()) packet_builder_.flush();
    const wire::Offset sent = active.out.sent();
    const bool may_hand_over =
        lanes_.takes_turns() && packet_builder_.flush() && packet_builder_.idle() && lanes_.takes_turns();
    give_turn(active, packets_in_turn(active), now, may_hand_over);
    lanes_.note_turn(
        active.out.sent() - sent, ready_list_.large(), [this](std::uint64_t bytes) { return has_bulk(bytes); }, now);
    bundler_.sent_bulk(active.out.sent() - sent, now);
    // The turn's ACK frame would otherwise overtake the burst, and the peer would wait for that.
    if (lanes_.has_lone_burst()) lanes_.help(now);
    if (lanes_.has_enough_turns()) break;
  }
}

bool TxScheduler::has_bulk(std::uint64_t bytes) const {
  std::uint64_t found = 0;
  for (const ActiveSession* each = ready_list_.first_bulk(); each && found < bytes; each = ReadyList::bulk_after(*each))
    found += record_handler_.backlog(each->peer).bytes;
  return found >= bytes;
}

Time TxScheduler::next_deadline() const {
  const bool has_work = !ready_list_.empty() || !packet_builder_.empty() || !lanes_.idle();
  return has_work && !jammed_ ? Time{} : std::min({retry_at_, grants_.next_deadline(), fan_in_.next_deadline()});
}

bool TxScheduler::flush() {
  const bool has_all = bundler_.flush();
  return packet_builder_.flush() && has_all;
}

bool TxScheduler::has_room() const { return !packet_builder_.full() && packet_builder_.waiting_bytes() < kSliceBytes; }

void TxScheduler::issue_grants(Time now) {
  if (!grants_.turned_away().empty()) active_sessions_.call_back(now);
  while (const Credit* credit = grants_.grant_next(now)) {
    ActiveSession& active = active_sessions_.of(credit->peer, now);
    active.in.acks.schedule(AckUrgency::now, now);
    ready_list_.mark_ready(active);
    ++statistics_.grants;
    tracer_.trace(TraceEvent::grant, active.peer);
  }
}

void TxScheduler::serve_quick(ActiveSession& active, Time now) {
  if (!active.session->usable() || active.in.awaits_end_of_bundle) return;
  Backlog backlog = record_handler_.backlog(active.peer);
  if (backlog.deferrable) {  // It leaves with the next packet, which is the delayed ACK at the latest.
    active.in.acks.schedule(AckUrgency::delayed, now);
    active_sessions_.arm_for_streams(active, now);
    backlog = {};
  }
  const bool urgent = active.is_urgent();
  if (!urgent && backlog.bytes == 0 && active.in.acks.urgency() != AckUrgency::soon) return;

  const std::size_t payload = active.mtu.payload();
  if (acks_can_wait(active, backlog, now)) {
    ready_list_.hold(active);
  } else if ((ready_list_.has_quick() || bundler_.turns() != 0) && bundler_.suits(active, backlog.bytes, now)) {
    bundler_.collect(active, backlog, now,
                     [&] { give_quick_turn(active, backlog, Bundler::kMostTurnBytes / payload + 2, now); });
  } else if (fan_in_.wants(active, backlog, now)) {
    fan_in_.park(active, now, [&] { give_quick_turn(active, backlog, 2, now); });
  } else if (backlog.bytes <= kQuickPackets * payload) {
    give_quick_turn(active, backlog, kQuickPackets + 1, now);
  } else if (ready_list_.is_next(active) || !urgent) {
    ready_list_.add_bulk(active);
  } else {
    give_turn(active, 0, now);
  }
}

void TxScheduler::give_quick_turn(ActiveSession& active, const Backlog& backlog, std::size_t most_packets, Time now) {
  if (backlog.reply_bytes >= active.mtu.payload() && !grants_.incast()) {
    active.in.invite(backlog.reply_bytes, grants_);
    issue_grants(now);
  }
  active.ack_hold.end();
  bundler_.prepare(active, now);
  if (!short_path_.send(active, backlog.bytes, now)) give_turn(active, most_packets, now);
}

bool TxScheduler::acks_can_wait(ActiveSession& active, const Backlog& backlog, Time now) const {
  if ((backlog.bytes != 0 && !backlog.only_delivery_acks) || active.out.must_retransmit()) return false;
  active.ack_hold.begin(now);
  return holding_acks_ && !active.is_urgent() && active.ack_hold.may_last(now);
}

[[gnu::flatten]] void TxScheduler::give_turn(ActiveSession& active, std::size_t most_packets, Time now,
                                             bool may_hand_over) {
  if (!active.session->usable()) return;
  active.ack_hold.end();
  bundler_.prepare(active, now);
  if (transmitter_.run(active, most_packets, now, may_hand_over)) ready_list_.add_bulk(active);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
