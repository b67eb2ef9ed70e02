#include "reliable/send/tx_scheduler.hpp"

#include "reliable/send/transmission.hpp"

namespace sennit::reliable {
namespace {

// What is small enough to go ahead of other peers' bulk.
constexpr std::size_t kQuickPackets = 4;
constexpr std::size_t kSliceBytes = 16 << 10;
constexpr int kSessionsInSlice = 48;
constexpr Duration kDeviceRetry = std::chrono::microseconds(50);

std::size_t packets_in_turn(const ActiveSession& active) {
  // Smaller bursts keep the queues of several adapters level. See journal/adapters.md.
  const std::size_t parts = active.out.loss_detector.striped() ? 2 : 1;
  return std::max<std::size_t>(ProviderLimits::most_burst_bytes / active.packet_bytes / parts, 1);
}

}  // namespace

bool TxScheduler::run(Time now, Moment moment, bool arrivals_flowing) {
  ReadyList& ready_list = shared_.ready_list;
  Autocork& autocork = shared_.autocork;
  autocork.called(now, moment == Moment::posting);
  if (moment != Moment::posting) {
    post_batch_.end();
  } else if (ready_list.has_work() && autocork.defers_post(post_batch_, now)) {
    return false;
  }
  const bool occupied = moment != Moment::waiting || arrivals_flowing || ready_list.has_bulk();
  behind_ = arrivals_flowing && moment == Moment::waiting;
  // In a storm most packets draw a probe, and the answer is what the sender is waiting for.
  in_bulk_burst_ = occupied && autocork.in_bulk_burst(now) && !shared_.network.high_random_loss;
  const ActiveSession* held = ready_list.first_held();
  if (held && (moment != Moment::posting || now - held->coalescing.held_since() >= Coalescing::kLongestHold)) {
    ready_list.release_held();
  }
  issue_grants(now);

  // Nothing new is built while the provider refuses the old: it would be stale by the time it left.
  const std::uint64_t sent_before = shared_.statistics.packets_sent;
  jammed_ = jammed_ && !shared_.packet_builder.flush();
  serve_ready_list(now, moment);
  jammed_ = !shared_.packet_builder.flush();
  autocork.worked_for(static_cast<int>(shared_.statistics.packets_sent - sent_before) * kTimePerPacket);
  shared_.device_buffers.settle();
  retry_at_ = jammed_ || shared_.device_buffers.waiting() ? now + kDeviceRetry : kNever;
  if (!ready_list.has_work()) autocork.caught_up(now);
  return !jammed_ && (ready_list.has_work() || (moment == Moment::waiting && ready_list.first_held()));
}

void TxScheduler::serve_ready_list(Time now, Moment moment) {
  ReadyList& ready_list = shared_.ready_list;
  ActiveSession* active = nullptr;
  for (int i = 0; i < kSessionsInSlice && has_room() && (active = ready_list.next_quick()); ++i)
    serve_quick(*active, now, moment);
  // Bulk gets one turn however many small things there were, or a steady stream of them would starve it.
  for (int i = 0; i < kSessionsInSlice && (i == 0 ? !blocked() : has_room()) && (active = ready_list.next_bulk());
       ++i) {
    give_turn(*active, packets_in_turn(*active), now);
    shared_.autocork.sent_bulk(now, moment == Moment::posting);
  }
}

Time TxScheduler::next_deadline() const {
  const bool has_work =
      shared_.ready_list.has_work() || shared_.ready_list.first_held() || !shared_.packet_builder.empty();
  return has_work && !jammed_ ? Time{} : retry_at_;
}

bool TxScheduler::has_room() const { return !blocked() && shared_.packet_builder.waiting_bytes() < kSliceBytes; }

void TxScheduler::issue_grants(Time now) {
  while (const Credit* credit = shared_.grants.grant_next(now)) {
    ActiveSession& active = active_sessions_.of(credit->peer, now);
    active.in.schedule_ack(AckUrgency::now, now);
    shared_.ready_list.mark_ready(active);
    ++shared_.statistics.grants;
  }
}

void TxScheduler::serve_quick(ActiveSession& active, Time now, Moment moment) {
  if (!active.session->usable()) return;
  Backlog backlog = shared_.client.backlog(active.peer);
  if (backlog.deferrable) {  // It leaves with the next packet, which is the delayed ACK at the latest.
    active.in.schedule_ack(AckUrgency::delayed, now);
    active_sessions_.arm(active, now);
    backlog = {};
  }
  const bool urgent = active.is_urgent();
  if (!urgent && backlog.bytes == 0 && active.in.urgency() != AckUrgency::soon) return;

  const std::size_t payload = shared_.payload_in(active.packet_bytes);
  // A little short of a whole burst, so that the message that crosses the line still fits in it.
  if (active.coalescing.holds(backlog, moment, post_batch_, packets_in_turn(active) * payload * 7 / 8, now) &&
      !urgent) {
    shared_.ready_list.hold(active);
  } else if (answer_can_wait(active, backlog, now)) {
    shared_.autocork.defer();
    shared_.ready_list.hold(active);
  } else if (backlog.bytes <= kQuickPackets * payload) {
    if (backlog.reply_bytes >= payload && !shared_.grants.incast()) {
      active.in.invite(backlog.reply_bytes, shared_.grants);
      issue_grants(now);
    }
    give_turn(active, kQuickPackets + 1, now);
  } else if (shared_.ready_list.is_next(active) || !urgent) {
    shared_.ready_list.add_bulk(active);
  } else {
    give_turn(active, 0, now);
  }
}

bool TxScheduler::answer_can_wait(const ActiveSession& active, const Backlog& backlog, Time now) const {
  if ((backlog.bytes != 0 && !backlog.only_delivery_acks) || active.out.must_retransmit()) return false;
  if (in_bulk_burst_ && !active.is_urgent() && now - active.coalescing.held_since() < Autocork::kLongestDelay)
    return true;
  // While packets queue for us, we are the bottleneck, and what an answer sets off would only join that queue.
  return behind_ && now - active.turn_at < shared_.autocork.backlog_age();
}

[[gnu::flatten]] void TxScheduler::give_turn(ActiveSession& active, std::size_t most_packets, Time now) {
  if (!active.session->usable()) return;
  active.coalescing.sent();
  active.turn_at = now;
  if (Transmission(shared_, active, now).run(most_packets)) shared_.ready_list.add_bulk(active);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
