#include "reliable/bundles/fan_in.hpp"

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kAll = SIZE_MAX;
// What a packet may have beside its stream bytes: its header, ACK frame and tag, and a hello.
constexpr std::size_t kMostOverheadBytes = 256;

}  // namespace

FanIn::Receiver FanIn::receiver_of(const ActiveSession& active) {
  return {*active.address, link::Trays::tag_of(*active.address), active.mtu.packet_bytes()};
}

bool FanIn::may_be_busy(const ActiveSession& active) const {
  const std::uint32_t said = pacer_.crowd_of(active.peer).peers(), peers = said != 0 ? said : pacer_.job_size();
  return peers >= limits_.least_crowd &&
         static_cast<int>(peers) * Allowance::kSavedPerSend >= active.session->queueing_delay.min_rtt();
}

bool FanIn::may_wait(const ActiveSession& active, const Backlog& backlog, Time now) const {
  const std::size_t bytes = backlog.bytes + (active.out.stream.end() - active.out.sent());
  const std::size_t most = std::min(active.mtu.lone_payload(), link::Trays::kMostBytes - kMostOverheadBytes);
  // A grant that rides on a read's request would count as in flight while it lay in the tray.
  return bytes <= most && backlog.reply_bytes < active.mtu.payload() && !active.in.has_backlog() &&
         !active.out.suspects_silence() && bundler_.is_untroubled(active, now);
}

bool FanIn::wants_with_care(ActiveSession& active, const Backlog& backlog, Time now) {
  ack_patience_.reset();
  const bool is_errand = errand_.role != Role::none && errand_.peer == active.peer;
  if (is_errand && errand_.role == Role::parked) {
    const std::size_t bytes = trays().label(slot_, now).bytes + backlog.bytes + kMostOverheadBytes;
    if (may_wait(active, backlog, now) && bytes <= link::Trays::kMostBytes) return true;
    collect_slot(slot_, errand_.receiver, State::data, now);  // The turn must not overtake it.
    send_collected(errand_.receiver);
    end(now);
    return false;
  }
  if (errand_.role == Role::carries || errand_.role == Role::parked || is_closed_) return false;
  const bool has_messages = backlog.bytes != 0 && !backlog.only_delivery_acks;
  const bool owes_ack = owes_ack_ == active.peer;
  if (owes_ack) owes_ack_.reset();
  if (has_messages ? errand_.role == Role::asks && !is_errand : !owes_ack || backlog.bytes != 0) return false;
  if (!may_be_busy(active) || !carrier_.name(*active.address, now) || !may_wait(active, backlog, now)) return false;
  slot_ = carrier_.seat();
  if (!has_messages) return wants_ack(active, now);

  const std::uint32_t tag = link::Trays::tag_of(*active.address);
  if (const link::Trays::Label own = trays().label(slot_, now); own.state == State::ack) {
    if (own.receiver != tag && own.time > now) return false;
    if (own.receiver != tag) send_acks(now);
  }
  const link::Trays::Survey others = survey(tag, now);
  if (others.has_carrier) return true;
  // The answer to a parked packet has come to our neighbours too, and they are about to go on as we do.
  const bool carries = others.asking >= limits_.direct || owes_ack;
  begin(carries ? Role::carries : Role::asks, active, now);
  if (carries) {
    active.out.insist_on_answer();
    renew(active, now);
  } else {
    trays().set(slot_, {State::asks, tag, now + lease(active, now)});
  }
  return false;
}

bool FanIn::wants_ack(const ActiveSession& active, Time now) {
  if (!active.in.reassembly.ranges().empty() || active.out.must_probe()) return false;
  if (acks_due_ != kNever || trays().label(slot_, now).state == State::ack) send_acks(now);
  if (errand_.role == Role::asks) end(now);
  // They wait no longer than their sends would take, nor than the peer's timer allows.
  ack_patience_ =
      std::min<Duration>(static_cast<int>(carrier_.neighbours()) * Allowance::kSavedPerSend, wire::kMaxAckDelay / 2);
  // Its timer allows for more if this is its first answer. Neighbours that wait for their cores need that.
  if (active.in.newest_arrived_at() == active.out.parked_answered_at())
    *ack_patience_ += std::min(network_.ack_allowance(), SendState::kWaitForCarriers / 2);
  return true;
}

void FanIn::begin(Role role, const ActiveSession& active, Time now) {
  errand_ = {.role = role,
             .peer = active.peer,
             .session_id = active.ids.outgoing,
             .receiver = receiver_of(active),
             .since = now,
             .asked = std::max(wire::timestamp_of(now), active.out.highest_echo() + 1)};
}

void FanIn::publish(ActiveSession& active, std::size_t bytes, Time now) {
  if (bytes == 0) {  // The turn was empty, or has gone directly.
    if (errand_.role != Role::none) end(now);
    return;
  }
  ++statistics_.turns_parked;
  if (ack_patience_) return publish_ack(active, bytes, now);
  if (errand_.role != Role::parked) begin(Role::parked, active, now);
  trays().set(slot_, {State::data, errand_.receiver.tag, now, bytes});
  owes_ack_ = active.peer;
  // A carrier gives up its label before it looks at the trays, so one of us sees the other.
  look_again(active, now);
}

void FanIn::publish_ack(const ActiveSession& active, std::size_t bytes, Time now) {
  ack_receiver_ = receiver_of(active);
  // Only the label of the one that will send them all has a time in the future.
  trays().set(slot_, {State::ack, ack_receiver_.tag, now, bytes});
  if (survey(ack_receiver_.tag, now).collects_acks) return;
  acks_due_ = now + *ack_patience_;
  if (trays().clear(slot_) != 0) trays().set(slot_, {State::ack, ack_receiver_.tag, acks_due_, bytes});
}

// It grows with the wait, so that a long one costs few wake-ups.
Duration FanIn::lease(const ActiveSession& active, Time now) const {
  const Duration first = active.out.rtt().pto() + NetworkEstimates::kDelayedAckWait + network_.ack_allowance();
  return std::min(first + (now - errand_.since), liveness_.interval());
}

void FanIn::renew(const ActiveSession& active, Time now) {
  const Duration span = lease(active, now);
  trays().set(slot_, {State::carries, errand_.receiver.tag, now + span});
  errand_.due = now + span / 4;
}

void FanIn::look_again(ActiveSession& active, Time now) {
  // Where packets are being lost, ours may be among them, so its timer must start soon after it has left.
  const Duration first = active.out.rtt().pto() + network_.ack_allowance() +
                         (network_.lossy() ? Duration::zero() : NetworkEstimates::kDelayedAckWait);
  errand_.due = now + std::min(std::max(first, (now - errand_.since) / 2), liveness_.interval() / 4);
  // Even after so long a silence, a session has time left to outlast an outage. A keepalive takes the tray along.
  const Time latest = errand_.since + liveness_.deadline() * 3 / 8;
  active.out.park(std::min(errand_.due + liveness_.interval() / 2, latest));
  if (!survey(errand_.receiver.tag, now).has_carrier) abandon(now);
}

void FanIn::attend_with_care(Time now) {
  if (now >= acks_due_) send_acks(now);
  if (errand_.role == Role::none) return;
  if (!carrier_.holds(slot_)) return end(now);  // We have been paused for so long that we passed for dead.
  ActiveSession* active = sessions_[errand_.peer].active;
  if (active == nullptr || !active->session->usable() || active->ids.outgoing != errand_.session_id) {
    if (errand_.role == Role::carries) return abandon(now);
    return end(now);
  }
  if (is_closed_ && errand_.role != Role::asks) return abandon(now);
  if (errand_.role == Role::parked) return attend_parked(*active, now);
  if (errand_.role == Role::carries) return attend_carrying(*active, now);
  const bool is_answered = active->out.highest_echo() >= errand_.asked;
  // The carrier's packet stands in the same queue, behind those of all other machines' first senders.
  if (is_answered && survey(errand_.receiver.tag, now).has_carrier)
    pacer_.share_patience(errand_.peer, errand_.since, now);
  if (is_answered || now - errand_.since > liveness_.interval()) end(now);
}

void FanIn::attend_parked(ActiveSession& active, Time now) {
  const link::Trays::Label own = trays().label(slot_, now);
  if (own.state != State::data) return end(own.state == State::taken ? std::clamp(own.time, errand_.since, now) : now);
  if (now >= errand_.due) look_again(active, now);
}

void FanIn::attend_carrying(ActiveSession& active, Time now) {
  if (now >= errand_.due) {
    // If the path is at fault, each session must find that out for itself. Where the receiver's machine does the
    // asking, its word is two heartbeats old before the next comes.
    if (liveness_.time_against(active.peer, now) > liveness_.deadline() / 4) return abandon(now);
    renew(active, now);
  }
  if (active.out.highest_echo() < errand_.asked) return;
  const std::size_t granted = active.out.unused_grant();
  if (granted == 0 && active.out.carried() != 0) return;
  if (!bundler_.path_takes_segments(active)) return abandon(now);
  send_granted(active, granted, survey(errand_.receiver.tag, now).data_bytes, now);
}

bool FanIn::needs_no_grant(const ActiveSession& active, std::size_t waiting) const {
  const std::size_t peers = std::max(pacer_.crowd_of(active.peer).peers(), pacer_.job_size());
  return waiting * peers / carrier_.neighbours() <= limits_.ungranted_bytes;
}

void FanIn::send_granted(ActiveSession& active, std::size_t granted, std::size_t waiting, Time now) {
  const Receiver receiver = errand_.receiver = receiver_of(active);
  const bool has_asked = active.out.carried() != 0;
  const bool is_last = waiting <= granted + active.mtu.payload() || (!has_asked && needs_no_grant(active, waiting));
  if (is_last) end(now);
  // Each part costs the receiver an answer, so a little credit that we happen to have is not used.
  const std::size_t sent = collect(receiver, State::data, is_last ? kAll : has_asked ? granted : 0, now);
  if (sent == 0 && is_last && !has_asked) return;
  collect(receiver, State::ack, kAll, now);
  active.out.spend_grant();
  if (!is_last) {
    active.out.carry(std::max<std::size_t>(waiting - std::min(waiting, sent), 1));
    active.out.insist_on_answer();
    errand_.asked = std::max(wire::timestamp_of(now), active.out.highest_echo() + 1);
  }
  // Our own frame ends the bundle. It tells the receiver that the grant is spent, and how much more we have.
  active.in.acks.schedule(AckUrgency::now, now);
  BundleQueue& queue = bundler_.queue();
  queue.keep(queue.capture(
      active.mtu, kAll,
      [&] {
        if (transmitter_.run(active, 0, now)) ready_list_.mark_ready(active);
      },
      [&](ConstBytes packet, bool /*ecn*/) { queue.push({packet, wire::Segment::kCarriers}); }));
  active_sessions_.arm(active, now);
  send_collected(receiver);
}

void FanIn::abandon(Time now) {
  const Receiver receiver = errand_.receiver;
  if (errand_.role == Role::parked) collect_slot(slot_, receiver, State::data, now);
  ActiveSession* active = sessions_[errand_.peer].active;
  if (active != nullptr && active->out.carried() != 0) {  // The request must be withdrawn.
    active->in.acks.schedule(AckUrgency::now, now);
    ready_list_.mark_ready(*active);
  }
  end(now);
  ++statistics_.carriers_missed;
  collect(receiver, State::data, kAll, now);
  send_collected(receiver);
}

void FanIn::end(Time gone) {
  if (carrier_.holds(slot_)) trays().clear(slot_);
  ActiveSession* active = sessions_[std::exchange(errand_, {}).peer].active;
  if (active == nullptr) return;
  active->out.carry(0);
  if (!active->out.is_parked()) return;
  active->out.unpark(gone);
  active_sessions_.arm(*active, gone);
}

std::size_t FanIn::collect(const Receiver& receiver, State state, std::size_t enough, Time now) {
  std::size_t bytes = collect_slot(slot_, receiver, state, now);
  for (std::size_t slot = 0, end = trays().used(); slot < end && bytes < enough; ++slot)
    bytes += collect_slot(static_cast<std::uint8_t>(slot), receiver, state, now);
  return bytes;
}

std::size_t FanIn::collect_slot(std::uint8_t slot, const Receiver& receiver, State state, Time now) {
  BundleQueue& queue = bundler_.queue();
  const Bytes copy = trays().take(slot, state, receiver.tag, queue.room(), now);
  queue.keep(copy.size());
  for (Bytes rest = copy; const auto labelled = wire::next_labelled(rest);) {
    if (labelled->packet.size() + wire::Segment::kOverheadBytes <= receiver.segment_bytes)
      queue.push({labelled->packet, wire::Segment::kParked});
  }
  return copy.size();
}

void FanIn::send_collected(const Receiver& receiver) {
  bundler_.queue().end_bundle(paths_.plain_departure(receiver.address), std::nullopt, receiver.segment_bytes);
  bundler_.flush();
}

void FanIn::send_acks(Time now) {
  acks_due_ = kNever;
  collect(ack_receiver_, State::ack, kAll, now);
  send_collected(ack_receiver_);
}

}  // namespace sennit::reliable
