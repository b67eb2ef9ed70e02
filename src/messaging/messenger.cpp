#include "messaging/messenger.hpp"

#include "messaging/mechanisms.hpp"
#include "messaging/memory/disowning.hpp"
#include "messaging/record_input.hpp"
#include "messaging/record_scheduler.hpp"

namespace sennit::messaging {

struct Messenger::Parts : Mechanisms {
  using Mechanisms::Mechanisms;

  Disowning disowning{peer_states, buffers, requests, matcher.receives()};
  Restarts restarts{*this};

  /// The state of a peer from which something has come. Null if memory has run out, and the session is aborted.
  PeerState* heard_from(PeerIndex peer) {
    PeerState* peer_state = peer_states.get(peer);
    if (peer_state == nullptr) return peer_states.abort(peer, Errc::out_of_resources), nullptr;
    restarts.heed_replacements(peer);
    if (matcher.deliveries().has_doubts()) [[unlikely]] {
      matcher.deliveries().heard_from(*peer_state);
    }
    return peer_state;
  }

  [[gnu::noinline, gnu::flatten]] Reception take_pushed(PeerIndex peer, const PushedMessage& message) {
    PeerState* peer_state = heard_from(peer);
    return peer_state != nullptr ? RecordInput(*this, *peer_state).take_pushed(message) : Reception::deferred;
  }

  [[gnu::noinline, gnu::flatten]] void take_delivery(PeerIndex peer, std::uint32_t id) {
    restarts.heed_replacements(peer);
    if (PeerState* peer_state = peer_states.find(peer)) RecordInput(*this, *peer_state).take_delivery(id);
  }

  /// Call with the result of posting a receive or peek, which may have matched a message whose sender is in doubt.
  Status ask_doubted_senders(Status posted) {
    if (matcher.deliveries().has_doubts()) [[unlikely]] {
      matcher.deliveries().ask_doubted([this](PeerIndex peer) { ask_for_sign_of_life(peer); });
    }
    return posted;
  }

  [[gnu::noinline]] void ask_for_sign_of_life(PeerIndex peer) {
    if (!initiator.ping(peer, Ping::for_answer).ok()) peer_states.abort(peer, Errc::out_of_resources);
  }

  /// Fails every operation with the peer, and drops all that is kept for it. Returns how many injects were lost.
  std::uint64_t end_session(PeerState& peer_state, Errc reason) {
    sender.session_ended(peer_state);
    const bool was_pinged = requests.fail_all(peer_state, reason) != 0;
    const PeerIndex peer = peer_state.peer;
    matcher.session_ended(peer_state, reason);
    restarts.judge_messages(peer_state, reason, was_pinged);
    const std::uint64_t lost_injects = forget_session(peer_state);
    restarts.repeat_ping(peer, reason, was_pinged);
    return lost_injects;
  }

  /// Drops what is kept for the peer, once our own operations have failed or moved to the next session. The peer state
  /// may be gone afterwards.
  std::uint64_t forget_session(PeerState& peer_state) {
    responder.session_ended(peer_state);
    requests.unbar_fences(peer_state.peer);
    control_messages.drop_all(peer_state);
    peer_state.arrival = {};
    peer_state.owed_bytes = peer_state.requests.reads_under_way = peer_state.window_used = 0;
    peer_state.aborted = false;
    const std::uint64_t lost_injects = peer_state.requests.lost_injects;
    peer_state.requests.lost_injects = peer_state.requests.closing_reported = peer_state.requests.peer_is_closing = 0;
    peer_states.tidy(peer_state);
    return lost_injects;
  }

  /// How many peers, that may be alive, have been lost since closing began. They may lack our last acknowledgements.
  std::uint64_t lost_while_closing = 0;
};

Messenger::Messenger(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
                     std::size_t most_expanded_peers)
    : parts_(std::make_unique<Parts>(settings, statistics, regions, sink, most_expanded_peers)) {}

Messenger::~Messenger() = default;

void Messenger::attach(TransportNotes& transport) { parts_->peer_states.attach(transport); }

void Messenger::apply(const EndpointOptions& options) {
  if (options.deepest_queues) {
    parts_->requests.lift_limit_on_messages();
    parts_->matcher.receives().lift_limit();
  }
  if (options.unlimited_copies) parts_->requests.lift_limit_on_copies_of_messages();
  if (options.halts_at_lost_message) parts_->requests.halt_at_lost_message();
}

[[gnu::flatten, gnu::hot]] Status Messenger::send(PeerIndex to, Tag tag, const ConstIoVec& data,
                                                  const SendOptions& options, Posting posting) {
  return parts_->sender.send(to, tag, data, options, posting == Posting::inject);
}

[[gnu::flatten, gnu::hot]] Status Messenger::receive(PeerIndex from, Tag tag, const IoVec& buffer,
                                                     const ReceiveOptions& options) {
  parts_->peer_states.compact_surplus();
  return parts_->ask_doubted_senders(parts_->matcher.receive(from, tag, buffer, options));
}

template <PlainSend kForm>
[[gnu::flatten, gnu::hot]] bool Messenger::send_plain(PeerIndex to, Tag tag, ConstBytes data,
                                                      const SendOptions& options) {
  PeerState* peer_state = parts_->peer_states.find_expanded(to);
  return peer_state != nullptr && parts_->sender.send_plain<kForm>(*peer_state, tag, data, options);
}

template bool Messenger::send_plain<PlainSend::signaled>(PeerIndex, Tag, ConstBytes, const SendOptions&);
template bool Messenger::send_plain<PlainSend::quiet_copy>(PeerIndex, Tag, ConstBytes, const SendOptions&);
template bool Messenger::send_plain<PlainSend::inject>(PeerIndex, Tag, ConstBytes, const SendOptions&);

[[gnu::flatten, gnu::hot]] bool Messenger::receive_plain(PeerIndex from, Tag tag, Bytes buffer,
                                                         const ReceiveOptions& options) {
  PeerState* peer_state = parts_->peer_states.find_expanded(from);
  return peer_state != nullptr && parts_->matcher.receive_plain(*peer_state, tag, buffer, options);
}

Status Messenger::peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  return parts_->ask_doubted_senders(parts_->matcher.peek(from, tag, action, options));
}

Status Messenger::receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options) {
  return parts_->ask_doubted_senders(parts_->matcher.take_claimed(claim, Role::receive, buffer, options));
}

Status Messenger::discard(Claim claim, const ReceiveOptions& options) {
  return parts_->ask_doubted_senders(parts_->matcher.take_claimed(claim, Role::discard, {}, options));
}

Status Messenger::watch(PeerIndex peer, const ReceiveOptions& options) {
  return parts_->matcher.receives().watch(peer, options);
}

bool Messenger::cancel(void* context) { return parts_->matcher.receives().cancel(context); }

bool Messenger::withdraw(void* context) { return parts_->matcher.receives().withdraw(context); }

void Messenger::cease_outlasting(void* context) { parts_->matcher.receives().cease_outlasting(context); }

Status Messenger::put_back(PeerIndex from, const Completion& received, ConstBytes bytes, Tag ignore) {
  return parts_->matcher.returned().put_back(from, received, bytes, ignore);
}

bool Messenger::is_overtaken(void* context, PeerIndex from, Claim place) {
  const PeerState* peer_state = parts_->peer_states.find(from);
  for (const Delivery* each = peer_state ? peer_state->deliveries.front() : nullptr; each; each = each->hook.next) {
    if (each->receive->context == context) return Claim{each->receive->order} < place;
  }
  return false;
}

Claim Messenger::next_claim() const { return parts_->matcher.receives().next_claim(); }

void Messenger::move_returned_messages(PeerIndex from, PeerIndex to) { parts_->matcher.returned().move(from, to); }

bool Messenger::keeps_messages_of(PeerIndex peer) const {
  const auto has_unexpected = [](const PeerState& peer_state) {
    return !peer_state.unexpected.unclaimed.empty() || !peer_state.unexpected.claimed.empty();
  };
  return parts_->peer_states.inspect(peer, has_unexpected);
}

Restarts& Messenger::restarts() { return parts_->restarts; }

void Messenger::send_held_answers() { parts_->responder.replies().answers().send_held(); }

void Messenger::set_if_key_is_chosen(Errc refusal) { parts_->initiator.set_if_key_is_chosen(refusal); }

Status Messenger::read(PeerIndex from, RemoteAddress source, const IoVec& buffer, const SendOptions& options) {
  return parts_->initiator.read(from, source, buffer, options);
}

Status Messenger::write(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options,
                        Posting posting) {
  return parts_->initiator.write(to, target, data, options, posting == Posting::inject);
}

Status Messenger::accumulate(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                             const SendOptions& options, std::uint64_t digest) {
  return parts_->initiator.accumulate(to, target, data, how, options, digest);
}

[[gnu::flatten, gnu::hot]] Status Messenger::atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic,
                                                    const SendOptions& options, Posting posting) {
  return parts_->initiator.atomic(to, target, atomic, options, posting == Posting::inject);
}

Status Messenger::ping(PeerIndex peer) { return parts_->initiator.ping(peer); }

bool Messenger::pinging() const { return parts_->requests.pings() != 0; }

bool Messenger::closing() const { return parts_->completions.closing(); }

bool Messenger::take_transmit_due() { return parts_->peer_states.take_transmit_due(); }

void Messenger::set_poster(ThreadNumber thread) { parts_->requests.set_poster(thread); }

FlushMark Messenger::flush_mark(ThreadNumber thread) {
  parts_->requests.await_all();
  return parts_->requests.injects().mark(thread);
}

bool Messenger::flushed(const FlushMark& mark) const { return parts_->requests.injects().flushed(mark); }

Status Messenger::flush_result(const FlushMark& mark) { return parts_->requests.injects().report(mark); }

std::uint64_t Messenger::losses_reported_to_others(ThreadNumber thread) const {
  return parts_->requests.injects().reported_to_others(thread);
}

void Messenger::begin_close() {
  if (!parts_->completions.begin_close()) return;
  parts_->requests.await_all();
  parts_->matcher.begin_close();
  parts_->requests.announce_closing();
}

void Messenger::begin_hand_over(Sends which) {
  begin_close();
  parts_->requests.begin_hand_over(which);
}

bool Messenger::handed_over() const { return parts_->requests.handed_over(); }

bool Messenger::settled() const { return parts_->requests.settled() && parts_->matcher.receives().all().lent() == 0; }

void Messenger::disown(AddressRange gone) { parts_->disowning.disown(gone); }

void Messenger::suspend() {
  parts_->disowning.disown_doubted();
  parts_->matcher.deliveries().begin_parking();
}

void Messenger::resume() { parts_->matcher.deliveries().end_parking(); }

bool Messenger::uses_callers_memory(bool only_with_named_peers) const {
  return parts_->disowning.anything_left(only_with_named_peers);
}

CloseReport Messenger::abandon() {
  parts_->peer_states.detach();
  const bool begun = try_allocating([this] { begin_close(); });
  parts_->peer_states.for_each([this](PeerState& peer_state) { parts_->end_session(peer_state, Errc::canceled); });
  if (!begun) parts_->matcher.receives().cancel_all();
  parts_->requests.abandon();
  return {.undelivered_injects = parts_->requests.injects().unreported(),
          .canceled = parts_->completions.canceled_by_closing(),
          .unconfirmed_peers = parts_->lost_while_closing};
}

void Messenger::observe(const Time& clock, OperationObserver* observer) {
  parts_->completions.observe(clock, observer);
}

void Messenger::measure(Gauges& gauges) const {
  gauges.operations_pending = parts_->requests.all().lent();
  gauges.receives_pending = parts_->matcher.receives().all().lent();
  gauges.unexpected_messages = parts_->matcher.unexpected().all().lent();
  gauges.buffer_bytes = parts_->buffers.held_bytes();
}

std::vector<Pending> Messenger::pending(std::size_t limit) const { return list_pending(*parts_, limit); }

CallerState Messenger::caller_state() const {
  return {.posted_bytes = parts_->requests.posted_bytes(),
          .posts = parts_->requests.posts(),
          .awaited_sends = parts_->requests.signaled(),
          .receives = static_cast<std::uint32_t>(parts_->matcher.receives().all().lent())};
}

[[gnu::flatten, gnu::hot]] Backlog Messenger::backlog(PeerIndex peer) const {
  return parts_->peer_states.inspect(peer, [](const PeerState& peer_state) { return backlog_of(peer_state); });
}

[[gnu::flatten, gnu::hot]] bool Messenger::next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) {
  PeerState* peer_state = parts_->peer_states.find(peer);
  if (peer_state == nullptr || !schedule_record(*parts_, *peer_state, payload_room, record)) return false;
  parts_->peer_states.tidy(*peer_state);
  return true;
}

void Messenger::released(std::uint64_t loan) {
  const auto id = static_cast<std::uint32_t>(loan);
  if (lender_of(loan) == Lender::request) {
    parts_->requests.released(id);
  } else {
    parts_->responder.replies().released(id);
  }
}

[[gnu::flatten, gnu::hot]] void Messenger::record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size,
                                                          ConstBytes first) {
  PeerState* peer_state = parts_->heard_from(peer);
  if (peer_state == nullptr) return;
  if (!RecordInput(*parts_, *peer_state).take_predicted(header, payload_size, first)) [[unlikely]] {
    RecordInput(*parts_, *peer_state).take_any(header, payload_size, first);
  }
  parts_->peer_states.tidy(*peer_state);
}

// These two leave the peer state lent, even if it is idle. The next message will need it, and only peers in shared
// memory come here, whose sessions take far more.
[[gnu::flatten, gnu::hot]] Reception Messenger::message_arrived(PeerIndex peer, const PushedMessage& message) {
  Parts& parts = *parts_;
  PeerState* peer_state = parts.peer_states.find_expanded(peer);
  if (peer_state == nullptr || parts.restarts.has_replacements() || !parts.matcher.place_plain(*peer_state, message))
      [[unlikely]] {
    return parts.take_pushed(peer, message);
  }
  return parts.matcher.reception_after_placing(*peer_state);
}

[[gnu::flatten, gnu::hot]] void Messenger::delivered(PeerIndex peer, std::uint32_t id) {
  Parts& parts = *parts_;
  PeerState* peer_state = parts.peer_states.find_expanded(peer);
  if (peer_state == nullptr || parts.restarts.has_replacements() || peer_state->aborted ||
      !parts.requests.succeed(*peer_state, id)) [[unlikely]] {
    parts.take_delivery(peer, id);
  }
}

Landing Messenger::landing(PeerIndex peer) {
  PeerState* peer_state = parts_->peer_states.find(peer);
  parts_->restarts.heed_replacements(peer);
  return peer_state ? RecordInput(*parts_, *peer_state).landing() : Landing{nullptr, kMaxRecordPayload};
}

void Messenger::landed(PeerIndex peer, std::size_t size) {
  if (PeerState* peer_state = parts_->peer_states.find(peer)) {
    RecordInput(*parts_, *peer_state).landed(size);
    parts_->peer_states.tidy(*peer_state);
  }
}

void Messenger::payload_lost(PeerIndex peer) {
  if (PeerState* peer_state = parts_->peer_states.find(peer)) {
    RecordInput(*parts_, *peer_state).payload_lost();
    parts_->peer_states.tidy(*peer_state);
  }
}

Intake Messenger::intake(PeerIndex peer) const {
  const UnexpectedMessages& unexpected = parts_->matcher.unexpected();
  if (unexpected.empty()) return {};
  const std::optional<Intake> of_busy_peer = parts_->peer_states.inspect(peer, [&](const PeerState& peer_state) {
    const bool refused = ControlMessages::has_skip(peer_state);
    return std::optional(peer_state.awaits_payload() ? Intake{.refused = refused}
                                                     : Intake{unexpected.room(peer_state.unexpected.bytes), refused});
  });
  return of_busy_peer.value_or(Intake{.room = unexpected.room(0)});
}

bool Messenger::waiting_on(PeerIndex peer) const {
  if (parts_->requests.is_stopped(peer)) return true;
  return parts_->peer_states.inspect(peer, [](const PeerState& peer_state) {
    return peer_state.keeps_for_peer() || peer_state.requests.any() || TagMatcher::waiting_on(peer_state);
  });
}

// A request that has not left is the same as one that is posted a moment later. So is a new receive that names the
// peer. One that has waited through the silence is not: its message may have been dropped with the old session, and no
// other need ever come.
bool Messenger::session_lapsed(PeerIndex peer, bool was_awaited) {
  PeerState* peer_state = parts_->peer_states.find(peer);
  if (peer_state == nullptr || peer_state->aborted || !Requests::all_unsent(*peer_state)) return false;
  parts_->sender.session_ended(*peer_state);
  if (was_awaited) {
    parts_->matcher.session_ended(*peer_state, Errc::session_reset);
  } else {
    parts_->matcher.drop_messages(*peer_state, Errc::session_reset);
  }
  PeerEvent event{.reason = Errc::session_reset, .lost_injects = parts_->forget_session(*peer_state)};
  parts_->sink.peer_changed(event, peer);
  parts_->sink.operations_moved(peer);
  if (PeerState* moved = parts_->peer_states.find(peer); moved && parts_->completions.closing())
    parts_->control_messages.urgent(*moved, Closing{});
  return true;
}

void Messenger::session_opened(PeerIndex peer, bool new_incarnation) {
  if (new_incarnation) parts_->restarts.successor_opened(peer);
}

void Messenger::session_ended(PeerIndex peer, Errc reason) {
  PeerEvent event{.kind = reason == Errc::peer_closed ? PeerEvent::Kind::closed : PeerEvent::Kind::failed,
                  .reason = reason};
  const bool needs_nothing = reason == Errc::closed || reason == Errc::peer_closed || reason == Errc::peer_exited ||
                             reason == Errc::peer_restarted;
  if (parts_->completions.closing() && !needs_nothing) ++parts_->lost_while_closing;
  parts_->restarts.unpin_accesses(peer);
  parts_->responder.forget_peer(peer);
  parts_->requests.unbar_fences(peer);
  if (reason != Errc::peer_closed) parts_->responder.replies().session_failed(peer);
  if (PeerState* peer_state = parts_->peer_states.find(peer)) {
    event.lost_injects = parts_->end_session(*peer_state, reason == Errc::closed ? Errc::canceled : reason);
  }
  if (reason != Errc::closed) parts_->sink.peer_changed(event, peer);
}

}  // namespace sennit::messaging
