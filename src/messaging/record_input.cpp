#include "messaging/record_input.hpp"
#include "base/copy_once.hpp"

namespace sennit::messaging {
namespace {

RecordKind kind_of(std::uint8_t first_byte) { return static_cast<RecordKind>(first_byte & kKindMask); }

bool is_whole_message(RecordKind kind) {
  return kind == RecordKind::message || kind == RecordKind::unawaited_message || kind == RecordKind::quiet_message;
}

Awaited awaited_of(std::uint8_t first_byte) {
  return kind_of(first_byte) >= RecordKind::unawaited_message ? Awaited::no : Awaited::yes;
}

/// Whether the error is one with which an honest peer could fail a request of ours.
bool plausible(const Failed& control_message) {
  switch (control_message.code) {
    case Errc::truncated:
    case Errc::bad_key:
    case Errc::peer_restarted:
    case Errc::ambiguous_restart:
    case Errc::revoked:
    case Errc::out_of_bounds:
    case Errc::access_denied:
    case Errc::misaligned:
    case Errc::values_differ:
    case Errc::unsupported:
    case Errc::invalid_argument:
    case Errc::peer_closed:
    case Errc::out_of_resources:
    case Errc::canceled:
      return control_message.outcome <= Outcome::may_have_happened;
    default:
      return false;
  }
}

}  // namespace

bool RecordInput::Payload::settle(const HeaderReader& header) {
  if (header.rest().empty()) return header.ok();
  const bool only_inline = size == 0;
  first = header.rest();
  size = first.size();
  return only_inline;
}

// The commonest record by far: a whole tagged message, for a receive that is waiting. This shortcut must do
// exactly what `take_message` would, or nothing (journal/one-host.md).
[[gnu::flatten]] inline bool RecordInput::take_expected(ConstBytes header, std::size_t payload_size, ConstBytes first) {
  const auto first_byte = static_cast<std::uint8_t>(header.empty() ? std::byte{} : header[0]);
  const bool has_data = (first_byte & kHasData) != 0;
  const std::size_t fields_end = 1 + sizeof(MessageFields) + (has_data ? sizeof(std::uint64_t) : 0);
  if (!is_whole_message(static_cast<RecordKind>(first_byte & ~kHasData)) || header.size() < fields_end ||
      first.size() != payload_size || (payload_size != 0 && header.size() != fields_end)) [[unlikely]] {
    return false;
  }
  const auto id = load<std::uint32_t>(&header[1 + offsetof(MessageFields, id)]);
  const auto tag = load<Tag>(&header[1 + offsetof(MessageFields, tag)]);
  const ConstBytes payload = payload_size != 0 ? first : header.subspan(fields_end);
  const std::uint64_t data = has_data ? load<std::uint64_t>(&header[1 + sizeof(MessageFields)]) : 0;
  const Envelope envelope{tag, peer_state_.peer};
  Receive* receive = mechanisms_.matcher.expecting(peer_state_, envelope, payload.size());
  if (receive == nullptr) return false;
  mechanisms_.matcher.deliveries().deliver_whole(
      peer_state_, *receive, {envelope, payload.size(), data, id, 0, has_data, awaited_of(first_byte)}, payload);
  return true;
}

Reception RecordInput::take_pushed(const PushedMessage& pushed) {
  if (peer_state_.aborted) return Reception::deferred;
  const bool untagged = (pushed.flags & kUntagged) != 0, has_data = (pushed.flags & kHasData) != 0;
  const Envelope envelope{untagged ? 0 : pushed.tag, peer_state_.peer, untagged};
  const std::size_t size = pushed.payload.size();
  TagMatcher& matcher = mechanisms_.matcher;
  Receive* receive = matcher.expecting(peer_state_, envelope, size);
  if (receive == nullptr) return take_unplaced(pushed), Reception::deferred;
  matcher.deliveries().place_whole(peer_state_, *receive,
                                   {.envelope = envelope, .size = size, .data = pushed.data, .has_data = has_data},
                                   pushed.payload);
  return matcher.reception_after_placing(peer_state_);
}

// From here on it is like a message that has come in a record.
void RecordInput::take_unplaced(const PushedMessage& pushed) {
  MessageHeader message = message_header(pushed.flags, {pushed.id, pushed.tag});
  message.data = pushed.data;
  message.size = message.eager = static_cast<std::uint32_t>(pushed.payload.size());
  peer_state_.arrival = {};
  if (message.candidate || !mechanisms_.matcher.message_arrived(peer_state_, message, pushed.payload)) reject();
  watch_if_kept();
  mechanisms_.peer_states.tidy(peer_state_);
}

void RecordInput::take_delivery(std::uint32_t id) {
  if (!peer_state_.aborted && !take_answer(id, {})) reject();
}

// The next commonest: the delivery ACK of one message that left whole. This shortcut must do exactly what
// `take_control_message` would, or nothing.
[[gnu::flatten]] inline bool RecordInput::take_lone_delivery_ack(ConstBytes header, std::size_t payload_size) {
  if (header.size() != 2 + sizeof(Done) || payload_size != 0 ||
      load<RecordKind>(header.data()) != RecordKind::control_messages ||
      load<ControlMessageKind>(&header[1]) != ControlMessageKind::done) {
    return false;
  }
  return mechanisms_.requests.succeed(peer_state_, load<Done>(&header[2]).id);
}

bool RecordInput::take_predicted(ConstBytes header, std::size_t payload_size, ConstBytes first) {
  return !peer_state_.aborted &&
         (take_lone_delivery_ack(header, payload_size) || take_expected(header, payload_size, first));
}

void RecordInput::take_any(ConstBytes bytes, std::size_t payload_size, ConstBytes first) {
  if (peer_state_.aborted) return;
  HeaderReader header(bytes);
  Payload payload{payload_size, first};
  if (!take_record(header, payload)) reject();
  watch_if_kept();
}

void RecordInput::reject() {
  if (peer_state_.aborted) return;
  ++mechanisms_.statistics.records_rejected;
  mechanisms_.peer_states.abort(peer_state_.peer, Errc::protocol_error);
}

// What a dead peer has left here must go when its session does, so the peer is watched though nobody waits for it.
inline void RecordInput::watch_if_kept() {
  if (peer_state_.keeps_for_peer()) mechanisms_.peer_states.watch(peer_state_);
}

[[gnu::always_inline]] inline bool RecordInput::take_record(HeaderReader& header, Payload& payload) {
  const auto first_byte = header.take<std::uint8_t>();
  switch (kind_of(first_byte)) {
    case RecordKind::control_messages:
      if (mechanisms_.requests.all().outgrows_cache()) prefetch_acknowledged(header);
      while (!header.rest().empty() && !peer_state_.aborted) {
        if (!take_control_message(header)) return false;
      }
      return header.ok() && payload.size == 0;
    case RecordKind::message:
    case RecordKind::message_head:
    case RecordKind::quiet_message:
    case RecordKind::quiet_message_head:
    case RecordKind::unawaited_message:
    case RecordKind::unawaited_message_head:
      return take_message(first_byte, header, payload);
    case RecordKind::eager:
      if (!payload.settle(header)) return false;
      if ((first_byte & kWithdrawn) == 0) return pour(Into::eager, 0, payload);
      mechanisms_.matcher.eager_part_withdrawn(peer_state_);
      return payload.size == 0;
    case RecordKind::rendezvous_data: {
      const auto id = header.take<std::uint32_t>();
      MessageReceiver& deliveries = mechanisms_.matcher.deliveries();
      if (!payload.settle(header) || !deliveries.find_rendezvous(peer_state_, id, payload.size)) return false;
      if ((first_byte & kWithdrawn) == 0) return pour(Into::delivery, id, payload);
      deliveries.withdrawn(peer_state_, deliveries.get(id));
      return payload.size == 0;
    }
    case RecordKind::no_candidate:
      return payload.settle(header) && payload.size == 0 && mechanisms_.matcher.no_candidate_arrived(peer_state_);
    case RecordKind::read:
    case RecordKind::write:
    case RecordKind::atomic:
      return take_rma_operation(first_byte, header, payload);
    case RecordKind::rma_more:
      if (first_byte & kStrided) return take_strides(header, payload);
      return payload.settle(header) && take_rma_payload(first_byte, payload);
    case RecordKind::reply: {
      const auto id = header.take<std::uint32_t>();
      return payload.settle(header) && mechanisms_.initiator.find_replied(peer_state_, id, payload.size) &&
             pour(Into::reply, id, payload);
    }
  }
  return false;
}

inline MessageHeader RecordInput::message_header(std::uint8_t first_byte, MessageFields fields) const {
  const bool untagged = (first_byte & kUntagged) != 0;
  return {.envelope = {untagged ? 0 : fields.tag, peer_state_.peer, untagged},
          .id = fields.id,
          .has_data = (first_byte & kHasData) != 0,
          .awaited = awaited_of(first_byte),
          .candidate = (first_byte & kCandidate) != 0,
          .header_only = (first_byte & kHeaderOnly) != 0,
          .quiet = kind_of(first_byte) >= RecordKind::quiet_message};
}

bool RecordInput::take_message(std::uint8_t first_byte, HeaderReader& header, Payload& payload) {
  MessageHeader message = message_header(first_byte, header.take<MessageFields>());
  if (message.has_data) message.data = header.take<std::uint64_t>();
  const bool whole = is_whole_message(kind_of(first_byte));
  const auto head = whole ? HeadFields{} : header.take<HeadFields>();
  if (message.candidate && !ReceiverBackpressure::find_place(peer_state_, header.take<std::uint64_t>(), message))
    return false;
  if (!payload.settle(header)) return false;
  message.size = whole ? payload.size : head.size;
  message.eager = whole ? payload.size : head.eager;
  if (payload.size > message.eager || message.eager > message.size) return false;

  peer_state_.arrival = {static_cast<std::uint32_t>(payload.size - payload.first.size()), 0, Into::eager};
  return mechanisms_.matcher.message_arrived(peer_state_, message, payload.first);
}

bool RecordInput::take_rma_operation(std::uint8_t first_byte, HeaderReader& header, Payload& payload) {
  Responder& responder = mechanisms_.responder;
  const auto access = header.take<RmaFields>();
  const bool is_strided = (first_byte & kStrided) != 0;
  bool sensible = false;
  if (kind_of(first_byte) == RecordKind::atomic) {
    const auto atomic = header.take<AtomicFields>();
    sensible = payload.settle(header) && responder.atomic_arrived(peer_state_, access, atomic);
  } else if (const auto size = header.take<std::uint64_t>(); kind_of(first_byte) == RecordKind::read) {
    sensible = payload.settle(header) && responder.read_arrived(peer_state_, access, size, is_strided);
  } else {
    const auto data = first_byte & kHasData ? std::optional(header.take<std::uint64_t>()) : std::nullopt;
    const auto how = first_byte & kAccumulates ? std::optional(header.take<AccumulateFields>()) : std::nullopt;
    sensible = payload.settle(header) && responder.write_arrived(peer_state_, access, size, data, how, is_strided);
  }
  return sensible && take_rma_payload(first_byte, payload);
}

bool RecordInput::take_strides(HeaderReader& header, Payload& payload) {
  const auto fields = header.take<StridesFields>();
  std::array<Dimension, Limits::dimensions> dimensions;
  if (fields.levels > dimensions.size()) return false;
  for (std::size_t level = fields.levels; level-- != 0;) dimensions[level] = header.take<Dimension>();
  const std::optional<Strides> strides =
      Strides::if_valid(fields.run_bytes, std::span(dimensions).first(fields.levels));
  return payload.settle(header) && payload.size == 0 && strides &&
         mechanisms_.responder.strides_arrived(peer_state_, *strides);
}

bool RecordInput::take_rma_payload(std::uint8_t first_byte, const Payload& payload) {
  const std::uint64_t expected = Responder::expected(peer_state_);
  if ((first_byte & kWithdrawn) == 0) return payload.size <= expected && pour(Into::access, 0, payload);
  if (payload.size != 0 || expected == 0) return false;
  mechanisms_.responder.bytes_lost(peer_state_);
  mechanisms_.responder.landed(peer_state_, expected);
  return true;
}

// Prefetches the requests that a run of delivery ACKs names, so that their cache misses overlap.
void RecordInput::prefetch_acknowledged(HeaderReader header) const {
  const Slab<Request>& requests = mechanisms_.requests.all();
  const auto for_each_delivery_ack = [header](auto visit) {
    for (HeaderReader rest = header; rest.take<ControlMessageKind>() == ControlMessageKind::done && rest.ok();) {
      visit(rest.take<Done>().id);
    }
  };
  for_each_delivery_ack([&](std::uint32_t id) { requests.fetch_ahead(id); });
  for_each_delivery_ack([&](std::uint32_t id) {
    if (const Request* request = requests.find(id)) RequestList::prefetch_neighbours(*request);
  });
}

[[gnu::always_inline]] inline bool RecordInput::take_control_message(HeaderReader& header) {
  switch (header.take<ControlMessageKind>()) {
    case ControlMessageKind::done: {
      const auto control_message = header.take<Done>();
      return header.ok() &&
             (mechanisms_.requests.succeed(peer_state_, control_message.id) || take_answer(control_message.id, {}));
    }
    case ControlMessageKind::failed: {
      const auto control_message = header.take<Failed>();
      return header.ok() && plausible(control_message) &&
             take_answer(control_message.id, {control_message.code, control_message.outcome});
    }
    case ControlMessageKind::fetched: {
      const auto control_message = header.take<Fetched>();
      const ConstBytes result = header.take_bytes(control_message.size);
      return header.ok() && mechanisms_.initiator.fetched(peer_state_, control_message.id, result);
    }
    case ControlMessageKind::clear_to_send:
      return pass_to_sender<ClearToSend>(header);
    case ControlMessageKind::advice:
      return pass_to_sender<EagerAdvice>(header);
    case ControlMessageKind::skip_eager:
      return pass_to_sender<SkipEager>(header);
    case ControlMessageKind::hold:
      return pass_to_sender<HoldMessages>(header);
    case ControlMessageKind::kept:
      return pass_to_sender<Kept>(header);
    case ControlMessageKind::round:
      return pass_to_sender<MatchRound>(header);
    case ControlMessageKind::match_request:
      return pass_to_sender<MatchRequest>(header);
    case ControlMessageKind::request_headers:
      return pass_to_sender<ResendHeaders>(header);
    case ControlMessageKind::release:
      return pass_to_sender<Release>(header);
    case ControlMessageKind::flush:
      header.take<Flush>();
      mechanisms_.matcher.flush_arrived(peer_state_);
      return header.ok();
    case ControlMessageKind::closing:
      header.take<Closing>();
      mechanisms_.matcher.closing_arrived(peer_state_);
      return header.ok();
    case ControlMessageKind::adopted: {
      const auto control_message = header.take<Adopted>();
      return header.ok() && mechanisms_.requests.take(peer_state_, control_message);
    }
  }
  return false;
}

template <class ControlMessage>
bool RecordInput::pass_to_sender(HeaderReader& header) {
  const auto control_message = header.take<ControlMessage>();
  return header.ok() && mechanisms_.sender.take(peer_state_, control_message);
}

[[gnu::always_inline]] inline bool RecordInput::take_answer(std::uint32_t id, Status status) {
  Request* request = mechanisms_.requests.find(peer_state_, id);
  if (request == nullptr) return false;
  if (request->is_rma()) return mechanisms_.initiator.answer(peer_state_, *request, status);
  return status != Errc::canceled && mechanisms_.sender.answer(peer_state_, *request, status);
}

// Places the part of the payload that came with the header, just as the rest will be. It always returns true, so that
// it can end a chain of checks.
bool RecordInput::pour(Into into, std::uint32_t id, const Payload& payload) {
  peer_state_.arrival = {static_cast<std::uint32_t>(payload.size), id, into};
  for (ConstBytes rest = payload.first; !rest.empty();) {
    const Staged where = staged();
    const Landing direct = where.room == 0 ? landing_in_place() : Landing{nullptr, where.room};
    const ConstBytes bytes = rest.first(std::min(direct.size, rest.size()));
    if (direct.data)
      direct.scratch ? copy_bytes(direct.data, bytes) : copy_once(direct.data, bytes.data(), bytes.size());
    if (where.room != 0) place(where, bytes);
    advance(bytes.size());
    rest = rest.subspan(bytes.size());
  }
  return true;
}

RecordInput::Staged RecordInput::find_staged() const {
  const PeerState::Arrival& arrival = peer_state_.arrival;
  if (peer_state_.aborted || arrival.left == 0) return {};
  if (arrival.into == Into::access) return {Responder::is_staged(peer_state_) ? arrival.left : 0};
  if (arrival.into == Into::reply) {
    const Request& request = mechanisms_.requests.get(arrival.id);
    return {request.buffer.is_staged() ? arrival.left : 0, &request.buffer, request.moved};
  }
  const Delivery* delivery =
      arrival.into == Into::eager ? peer_state_.eager_delivery : &mechanisms_.matcher.deliveries().get(arrival.id);
  if (delivery == nullptr || delivery->parked || !delivery->receive->buffer.is_staged()) return {};
  return {std::min<std::uint64_t>(arrival.left, MessageReceiver::end_of_part(*delivery) - delivery->filled),
          &delivery->receive->buffer, delivery->start + delivery->filled};
}

void RecordInput::place(const Staged& where, ConstBytes bytes) {
  where.buffer ? where.buffer->write(where.offset, bytes) : mechanisms_.responder.place(peer_state_, bytes);
}

Landing RecordInput::landing() {
  const std::size_t room = staged().room;
  if (room == 0) return landing_in_place();
  return {mechanisms_.buffers.staging()->in.data(), std::min(room, Staging::kInBytes)};
}

void RecordInput::landed(std::size_t size) {
  if (const Staged where = staged(); where.room != 0) place(where, {mechanisms_.buffers.staging()->in.data(), size});
  advance(size);
}

Landing RecordInput::landing_in_place() {
  const PeerState::Arrival& arrival = peer_state_.arrival;
  if (peer_state_.aborted || arrival.left == 0) return {nullptr, kMaxRecordPayload};
  Bytes place;
  switch (arrival.into) {
    case Into::eager:
      place = TagMatcher::eager_landing(peer_state_);
      break;
    case Into::delivery:
      place = MessageReceiver::landing(mechanisms_.matcher.deliveries().get(arrival.id));
      break;
    case Into::access:
      place = mechanisms_.responder.landing(peer_state_);
      break;
    case Into::reply:
      place = Initiator::landing(mechanisms_.requests.get(arrival.id));
      break;
  }
  if (place.empty()) return {nullptr, arrival.left};
  return {place.data(), std::min<std::size_t>(place.size(), arrival.left), arrival.into != Into::access, true};
}

void RecordInput::advance(std::size_t size) {
  PeerState::Arrival& arrival = peer_state_.arrival;
  if (peer_state_.aborted || arrival.left == 0) return;
  arrival.left -= size;
  MessageReceiver& deliveries = mechanisms_.matcher.deliveries();
  switch (arrival.into) {
    case Into::eager:
      return mechanisms_.matcher.eager_landed(peer_state_, size);
    case Into::delivery:
      return deliveries.landed(peer_state_, deliveries.get(arrival.id), size);
    case Into::access:
      return mechanisms_.responder.landed(peer_state_, size);
    case Into::reply:
      return mechanisms_.initiator.landed(peer_state_, mechanisms_.requests.get(arrival.id), size);
  }
}

// More records of the message may follow, so its delivery goes on to its end, and fails only there.
void RecordInput::payload_lost() {
  const PeerState::Arrival& arrival = peer_state_.arrival;
  if (peer_state_.aborted || arrival.left == 0) return;
  if (arrival.into == Into::delivery) {
    mechanisms_.matcher.deliveries().get(arrival.id).has_gap = true;
  } else if (arrival.into == Into::access) {
    mechanisms_.responder.bytes_lost(peer_state_);
  } else if (arrival.into == Into::reply) {
    return mechanisms_.peer_states.abort(peer_state_.peer, Errc::peer_closed);
  } else if (peer_state_.eager_delivery) {
    peer_state_.eager_delivery->has_gap = true;
  } else {
    mechanisms_.matcher.eager_part_withdrawn(peer_state_);
  }
  while (arrival.left != 0 && !peer_state_.aborted) advance(landing().size);
}

}  // namespace sennit::messaging
