#include "reliable/send/tx_scheduler.hpp"

#include "reliable/send/transmission.hpp"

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
  return std::max<std::size_t>(ProviderLimits::most_burst_bytes / active.packet_bytes / parts, 1);
}

}  // namespace

Coalescing::Plan TxScheduler::make_plan(Time now, Moment moment, bool arrivals_flowing) {
  const ReadyList& ready_list = shared_.ready_list;
  if (moment == Moment::waiting) return shared_.coalescing.waiting(arrivals_flowing || ready_list.has_bulk());
  const std::size_t sends = ready_list.small() + kSendsInBurst * ready_list.large();
  return shared_.coalescing.leaving(shared_.client.caller_state(), moment, sends, now);
}

bool TxScheduler::idle() const {
  return shared_.ready_list.empty() && shared_.grants.waiting() == 0 && shared_.packet_builder.idle() &&
         retry_at_ == kNever && !shared_.device_buffers.waiting();
}

bool TxScheduler::run(Time now, Moment moment, bool arrivals_flowing) {
  const Coalescing::Plan plan = make_plan(now, moment, arrivals_flowing);
  return plan != Coalescing::Plan::hold_everything && !idle() && serve(now, moment, plan);
}

[[gnu::hot, gnu::flatten]] bool TxScheduler::serve(Time now, Moment moment, Coalescing::Plan plan) {
  using Plan = Coalescing::Plan;
  ReadyList& ready_list = shared_.ready_list;
  // Under heavy loss most packets draw a probe, and the acknowledgement is what the sender is waiting for.
  holding_acks_ = plan == Plan::hold_acks && !shared_.network.high_random_loss;
  const ActiveSession* held = ready_list.first_held();
  const bool keeps_holding =
      held && holding_acks_ && moment == Moment::posting && now - held->held_since < Coalescing::kLongestHold;
  if (!keeps_holding) ready_list.release_held();
  if (shared_.grants.waiting() != 0) issue_grants(now);

  // Nothing new is built while the provider refuses the old: it would be stale by the time it left.
  const std::uint64_t packets_sent = shared_.statistics.packets_sent;
  if (!jammed_) moved_at_ = now;
  if (!jammed_ || shared_.packet_builder.flush()) serve_ready_list(now);
  jammed_ = !shared_.packet_builder.flush();

  shared_.device_buffers.settle();
  retry_at_ = kNever;
  if (jammed_ || shared_.device_buffers.waiting()) [[unlikely]] {
    // Many processes may be waiting for one device, so the longer it takes nothing, the more seldom it is asked.
    if (shared_.statistics.packets_sent != packets_sent) moved_at_ = now;
    retry_at_ = now + std::clamp((now - moved_at_) / 4, kDeviceRetry, kLongestDeviceRetry);
  }
  // Bulk is not finished before the caller leaves, since nothing would be read meanwhile.
  if (moment != Moment::waiting) return !jammed_ && plan == Plan::send_all && ready_list.has_quick();
  return !jammed_ && !ready_list.empty();
}

void TxScheduler::serve_ready_list(Time now) {
  ReadyList& ready_list = shared_.ready_list;
  for (int i = 0; i < kPeersInSlice && ready_list.has_quick() && has_room(); ++i)
    serve_quick(*ready_list.next_quick(), now);
  // Bulk gets one turn however many small things there were, or a steady stream of them would starve it.
  for (int i = 0; i < kPeersInSlice && ready_list.has_bulk() && (i == 0 ? !shared_.packet_builder.full() : has_room());
       ++i) {
    ActiveSession& active = *ready_list.next_bulk();
    give_turn(active, packets_in_turn(active), now);
  }
}

Time TxScheduler::next_deadline() const {
  const bool has_work = !shared_.ready_list.empty() || !shared_.packet_builder.empty();
  return has_work && !jammed_ ? Time{} : retry_at_;
}

bool TxScheduler::has_room() const {
  return !shared_.packet_builder.full() && shared_.packet_builder.waiting_bytes() < kSliceBytes;
}

void TxScheduler::issue_grants(Time now) {
  while (const Credit* credit = shared_.grants.grant_next(now)) {
    ActiveSession& active = active_sessions_.of(credit->peer, now);
    active.in.acks.schedule(AckUrgency::now, now);
    shared_.ready_list.mark_ready(active);
    ++shared_.statistics.grants;
    shared_.trace(TraceEvent::grant, active);
  }
}

void TxScheduler::serve_quick(ActiveSession& active, Time now) {
  if (!active.session->usable()) return;
  Backlog backlog = client_.backlog(active.peer);
  const bool pushed = std::exchange(active.pushed, false);
  if (backlog.deferrable && !pushed) {  // It leaves with the next packet, which is the delayed ACK at the latest.
    active.in.acks.schedule(AckUrgency::delayed, now);
    active_sessions_.arm_for_streams(active, now);
    backlog = {};
  }
  const bool urgent = active.is_urgent();
  if (!urgent && !pushed && backlog.bytes == 0 && active.in.acks.urgency() != AckUrgency::soon) return;

  const std::size_t payload = shared_.payload_in(active.packet_bytes);
  if (!pushed && acks_can_wait(active, backlog, now)) {
    shared_.ready_list.hold(active);
  } else if (backlog.bytes <= kQuickPackets * payload) {
    if (backlog.reply_bytes >= payload && !shared_.grants.incast()) {
      active.in.invite(backlog.reply_bytes, shared_.grants);
      issue_grants(now);
    }
    active.held_since = kNever;
    if (!short_path_.send(active, backlog.bytes, now)) give_turn(active, kQuickPackets + 1, now);
  } else if (shared_.ready_list.is_next(active) || !urgent) {
    shared_.ready_list.add_bulk(active);
  } else {
    give_turn(active, 0, now);
  }
}

bool TxScheduler::acks_can_wait(ActiveSession& active, const Backlog& backlog, Time now) const {
  if ((backlog.bytes != 0 && !backlog.only_delivery_acks) || active.out.must_retransmit()) return false;
  active.held_since = std::min(active.held_since, now);
  return holding_acks_ && !active.is_urgent() && now - active.held_since < Coalescing::kLongestHold;
}

[[gnu::flatten]] void TxScheduler::give_turn(ActiveSession& active, std::size_t most_packets, Time now) {
  if (!active.session->usable()) return;
  active.held_since = kNever;
  if (Transmission(shared_, active, now).run(most_packets)) shared_.ready_list.add_bulk(active);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
