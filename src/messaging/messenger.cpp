#include "messaging/messenger.hpp"

#include "messaging/intake.hpp"
#include "messaging/mechanisms.hpp"
#include "messaging/scheduler.hpp"

namespace sennit::messaging {

struct Messenger::Parts : Mechanisms {
  using Mechanisms::Mechanisms;

  /// Fails and forgets all that there was with a peer. Returns how many injects were lost.
  std::uint64_t end_session(Link& link, Errc reason) {
    outbox.session_ended(link);
    requests.fail_all(link, reason);
    inbox.session_ended(link, reason);
    responder.session_ended(link);
    commons.notices.drop_all(link);
    link.arrival = {};
    link.owed_bytes = link.window_used = 0;
    link.aborted = false;
    const std::uint64_t lost_injects = std::exchange(link.requests.lost_injects, 0);
    commons.links.tidy(link);
    return lost_injects;
  }
};

Messenger::Messenger(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
                     std::size_t most_open_links)
    : parts_(std::make_unique<Parts>(settings, statistics, regions, sink, most_open_links)) {}

Messenger::~Messenger() = default;

void Messenger::attach(TransportNotes& transport) { parts_->commons.links.attach(transport); }

[[gnu::flatten]] Status Messenger::send(PeerIndex to, Tag tag, const Gather& data, const SendOptions& options,
                                        Posting posting) {
  return parts_->outbox.send(to, tag, data, options, posting == Posting::inject);
}

[[gnu::flatten]] Status Messenger::receive(PeerIndex from, Tag tag, const Scatter& buffer,
                                           const ReceiveOptions& options) {
  parts_->commons.links.fold_surplus();
  return parts_->inbox.receive(from, tag, buffer, options);
}

Status Messenger::peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  return parts_->inbox.peek(from, tag, action, options);
}

Status Messenger::receive_claimed(Claim claim, const Scatter& buffer, const ReceiveOptions& options) {
  return parts_->inbox.take_claimed(claim, Role::receive, buffer, options);
}

Status Messenger::discard(Claim claim, const ReceiveOptions& options) {
  return parts_->inbox.take_claimed(claim, Role::discard, {}, options);
}

bool Messenger::cancel(void* context) { return parts_->inbox.receives().cancel(context); }

Status Messenger::read(PeerIndex from, RemoteAddress source, const Scatter& buffer, const SendOptions& options) {
  return parts_->initiator.read(from, source, buffer, options);
}

Status Messenger::write(PeerIndex to, RemoteAddress target, const Gather& data, const SendOptions& options,
                        Posting posting) {
  return parts_->initiator.write(to, target, data, options, posting == Posting::inject);
}

[[gnu::flatten]] Status Messenger::atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic,
                                          const SendOptions& options, Posting posting) {
  return parts_->initiator.atomic(to, target, atomic, options, posting == Posting::inject);
}

bool Messenger::take_transmit_due() { return parts_->commons.links.take_transmit_due(); }

FlushMark Messenger::flush_mark() { return parts_->requests.injects().mark(); }

bool Messenger::flushed(const FlushMark& mark) const { return parts_->requests.injects().flushed(mark); }

Status Messenger::flush_result(const FlushMark& mark) { return parts_->requests.injects().report(mark); }

void Messenger::begin_close() {
  if (!std::exchange(parts_->commons.closing, true)) parts_->inbox.begin_close();
}

bool Messenger::settled() const {
  return parts_->requests.all().lent() == 0 && parts_->inbox.receives().all().lent() == 0;
}

CloseReport Messenger::abandon() {
  Commons& commons = parts_->commons;
  commons.links.detach();
  const bool begun = try_allocating([this] { begin_close(); });
  commons.links.for_each([this](Link& link) { parts_->end_session(link, Errc::canceled); });
  if (!begun) parts_->inbox.receives().cancel_all();
  parts_->requests.abandon();
  return {.undelivered_injects = parts_->requests.injects().unreported(), .canceled = commons.canceled_by_closing};
}

void Messenger::observe(const Time& clock, OperationObserver* observer) {
  parts_->commons.clock = &clock;
  parts_->commons.observer = observer;
}

void Messenger::measure(Gauges& gauges) const {
  gauges.operations_pending = parts_->requests.all().lent();
  gauges.receives_pending = parts_->inbox.receives().all().lent();
  gauges.early_messages = parts_->inbox.early().all().lent();
  gauges.buffer_bytes = parts_->commons.buffers.held_bytes();
}

std::vector<Pending> Messenger::pending(std::size_t limit) const { return list_pending(*parts_, limit); }

[[gnu::flatten]] Backlog Messenger::backlog(PeerIndex peer) const {
  return parts_->commons.links.inspect(peer, [](const Link& link) { return backlog_of(link); });
}

[[gnu::flatten]] bool Messenger::next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) {
  Link* link = parts_->commons.links.find(peer);
  if (link == nullptr || !schedule_record(*parts_, *link, payload_room, record)) return false;
  parts_->commons.links.tidy(*link);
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

[[gnu::flatten]] void Messenger::record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size,
                                                ConstBytes first) {
  Links& links = parts_->commons.links;
  Link* link = links.get(peer);
  if (link == nullptr) return links.abort(peer, Errc::out_of_resources);
  Intake(*parts_, *link).record_arrived(header, payload_size, first);
  links.tidy(*link);
}

Landing Messenger::landing(PeerIndex peer) {
  Link* link = parts_->commons.links.find(peer);
  return link ? Intake(*parts_, *link).landing() : Landing{nullptr, kMaxRecordPayload};
}

void Messenger::landed(PeerIndex peer, std::size_t size) {
  if (Link* link = parts_->commons.links.find(peer)) {
    Intake(*parts_, *link).landed(size);
    parts_->commons.links.tidy(*link);
  }
}

bool Messenger::waiting_on(PeerIndex peer) const {
  return parts_->commons.links.inspect(peer,
                                       [](const Link& link) { return link.requests.any() || Inbox::waiting_on(link); });
}

void Messenger::session_opened(PeerIndex peer, bool new_life) {
  if (!new_life) return;
  PeerEvent event{.kind = PeerEvent::Kind::restarted};
  parts_->commons.sink.peer_changed(event, peer);
}

void Messenger::session_ended(PeerIndex peer, Errc reason) {
  PeerEvent event{.kind = reason == Errc::peer_closed ? PeerEvent::Kind::closed : PeerEvent::Kind::failed,
                  .reason = reason};
  if (Link* link = parts_->commons.links.find(peer)) {
    event.lost_injects = parts_->end_session(*link, reason == Errc::closed ? Errc::canceled : reason);
  }
  if (reason != Errc::closed) parts_->commons.sink.peer_changed(event, peer);
}

}  // namespace sennit::messaging
