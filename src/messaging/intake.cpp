#include "messaging/intake.hpp"

namespace sennit::messaging {
namespace {

RecordKind kind_of(std::uint8_t first_byte) { return static_cast<RecordKind>(first_byte & kKindMask); }

/// Whether a peer may end one of our requests with this.
bool plausible(const Failed& notice) {
  switch (notice.code) {
    case Errc::truncated:
    case Errc::bad_key:
    case Errc::out_of_bounds:
    case Errc::access_denied:
    case Errc::misaligned:
    case Errc::peer_closed:
    case Errc::out_of_resources:
      return notice.outcome <= Outcome::may_have_happened;
    default:
      return false;
  }
}

}  // namespace

bool Intake::Payload::settle(const HeaderReader& header) {
  if (header.rest().empty()) return header.ok();
  const bool only_inline = size == 0;
  first = header.rest();
  size = first.size();
  return only_inline;
}

// The commonest record by far: a whole tagged message, for the receive that has waited longest. This shortcut must do
// exactly what `take_message` would, or nothing (journal/one-host.md).
[[gnu::flatten]] inline bool Intake::take_expected(ConstBytes header, std::size_t payload_size, ConstBytes first) {
  const auto first_byte = static_cast<std::uint8_t>(header.empty() ? std::byte{} : header[0]);
  const bool has_data = (first_byte & kHasData) != 0;
  const std::size_t fields_end = 1 + sizeof(MessageFields) + (has_data ? sizeof(std::uint64_t) : 0);
  if ((first_byte & ~kHasData) != static_cast<std::uint8_t>(RecordKind::message) || header.size() < fields_end ||
      first.size() != payload_size || (payload_size != 0 && header.size() != fields_end)) {
    return false;
  }
  const auto id = load<std::uint32_t>(&header[1 + offsetof(MessageFields, id)]);
  const auto tag = load<Tag>(&header[1 + offsetof(MessageFields, tag)]);
  const ConstBytes payload = payload_size != 0 ? first : header.subspan(fields_end);
  const std::uint64_t data = has_data ? load<std::uint64_t>(&header[1 + sizeof(MessageFields)]) : 0;
  return mechanisms_.inbox.place_expected(link_, {{tag, link_.peer}, payload.size(), data, id, 0, has_data},
                                          payload.data());
}

void Intake::record_arrived(ConstBytes bytes, std::size_t payload_size, ConstBytes first) {
  if (!link_.aborted && !take_expected(bytes, payload_size, first)) take_any(bytes, payload_size, first);
}

void Intake::take_any(ConstBytes bytes, std::size_t payload_size, const ConstBytes& first) {
  HeaderReader header(bytes);
  Payload payload{payload_size, first};
  if (take_record(header, payload) || link_.aborted) [[likely]] {
    return;
  }
  ++mechanisms_.commons.statistics.records_rejected;
  mechanisms_.commons.links.abort(link_.peer, Errc::protocol_error);
}

[[gnu::always_inline]] inline bool Intake::take_record(HeaderReader& header, Payload& payload) {
  const auto first_byte = header.take<std::uint8_t>();
  switch (kind_of(first_byte)) {
    case RecordKind::notices:
      if (mechanisms_.requests.all().outgrows_cache()) prefetch_receipted(header);
      while (!header.rest().empty() && !link_.aborted) {
        if (!take_notice(header)) return false;
      }
      return header.ok() && payload.size == 0;
    case RecordKind::message:
    case RecordKind::message_head:
      return take_message(first_byte, header, payload);
    case RecordKind::eager:
      return payload.settle(header) && pour(Into::eager, 0, payload);
    case RecordKind::pulled: {
      const auto id = header.take<std::uint32_t>();
      return payload.settle(header) && mechanisms_.inbox.deliveries().find_pulled(link_, id, payload.size) &&
             pour(Into::delivery, id, payload);
    }
    case RecordKind::no_offer:
      return payload.settle(header) && payload.size == 0 && mechanisms_.inbox.no_offer_arrived(link_);
    case RecordKind::read:
    case RecordKind::write:
    case RecordKind::atomic:
      return take_access(first_byte, header, payload);
    case RecordKind::access_more:
      return payload.settle(header) && payload.size <= Responder::expected(link_) && pour(Into::access, 0, payload);
    case RecordKind::reply: {
      const auto id = header.take<std::uint32_t>();
      return payload.settle(header) && mechanisms_.initiator.find_replied(link_, id, payload.size) &&
             pour(Into::reply, id, payload);
    }
  }
  return false;
}

bool Intake::take_message(std::uint8_t first_byte, HeaderReader& header, Payload& payload) {
  const auto fields = header.take<MessageFields>();
  const bool untagged = (first_byte & kUntagged) != 0;
  Announcement message{.envelope = {untagged ? 0 : fields.tag, link_.peer, untagged},
                       .id = fields.id,
                       .has_data = (first_byte & kHasData) != 0,
                       .offer = (first_byte & kOffer) != 0,
                       .lean = (first_byte & kLean) != 0};
  if (message.has_data) message.data = header.take<std::uint64_t>();
  const bool whole = kind_of(first_byte) == RecordKind::message;
  const auto head = whole ? HeadFields{} : header.take<HeadFields>();
  if (!payload.settle(header)) return false;
  message.size = whole ? payload.size : head.size;
  message.eager = whole ? payload.size : head.eager;
  if (payload.size > message.eager || message.eager > message.size) return false;

  link_.arrival = {static_cast<std::uint32_t>(payload.size - payload.first.size()), 0, Into::eager};
  return mechanisms_.inbox.message_arrived(link_, message, payload.first);
}

bool Intake::take_access(std::uint8_t first_byte, HeaderReader& header, Payload& payload) {
  Responder& responder = mechanisms_.responder;
  const auto access = header.take<AccessFields>();
  bool sensible = false;
  if (kind_of(first_byte) == RecordKind::atomic) {
    const auto atomic = header.take<AtomicFields>();
    sensible = payload.settle(header) && responder.atomic_arrived(link_, access, atomic);
  } else if (const auto size = header.take<std::uint64_t>(); kind_of(first_byte) == RecordKind::read) {
    sensible = payload.settle(header) && responder.read_arrived(link_, access, size);
  } else {
    const auto data = first_byte & kHasData ? std::optional(header.take<std::uint64_t>()) : std::nullopt;
    sensible = payload.settle(header) && responder.write_arrived(link_, access, size, data);
  }
  return sensible && payload.size <= Responder::expected(link_) && pour(Into::access, 0, payload);
}

// So that the cache misses of a run of receipts overlap.
void Intake::prefetch_receipted(HeaderReader header) const {
  const Slab<Request>& requests = mechanisms_.requests.all();
  const auto for_each_receipt = [header](auto visit) {
    for (HeaderReader rest = header; rest.take<NoticeKind>() == NoticeKind::done && rest.ok();) {
      visit(rest.take<Done>().id);
    }
  };
  for_each_receipt([&](std::uint32_t id) { requests.fetch_ahead(id); });
  for_each_receipt([&](std::uint32_t id) {
    if (const Request* request = requests.find(id)) RequestList::prefetch_neighbours(*request);
  });
}

[[gnu::always_inline]] inline bool Intake::take_notice(HeaderReader& header) {
  // clang-format off
  switch (header.take<NoticeKind>()) {
    case NoticeKind::done: {
      const auto notice = header.take<Done>();
      return header.ok() && take_answer(notice.id, {});
    }
    case NoticeKind::failed: {
      const auto notice = header.take<Failed>();
      return header.ok() && plausible(notice) && take_answer(notice.id, {notice.code, notice.outcome});
    }
    case NoticeKind::fetched: {
      const auto notice = header.take<Fetched>();
      const ConstBytes result = header.take_bytes(notice.size);
      return header.ok() && mechanisms_.initiator.fetched(link_, notice.id, result);
    }
    case NoticeKind::pull:    return pass_to_outbox<Pull>(header);
    case NoticeKind::advice:  return pass_to_outbox<Advice>(header);
    case NoticeKind::hold:    return pass_to_outbox<Hold>(header);
    case NoticeKind::kept:    return pass_to_outbox<Kept>(header);
    case NoticeKind::round:   return pass_to_outbox<Round>(header);
    case NoticeKind::want:    return pass_to_outbox<Want>(header);
    case NoticeKind::refill:  return pass_to_outbox<Refill>(header);
    case NoticeKind::release: return pass_to_outbox<Release>(header);
  }
  // clang-format on
  return false;
}

template <class Notice>
bool Intake::pass_to_outbox(HeaderReader& header) {
  const auto notice = header.take<Notice>();
  return header.ok() && mechanisms_.outbox.take(link_, notice);
}

[[gnu::always_inline]] inline bool Intake::take_answer(std::uint32_t id, Status status) {
  Request* request = mechanisms_.requests.find(link_, id);
  if (request == nullptr) return false;
  return request->is_access() ? mechanisms_.initiator.answer(link_, *request, status)
                              : mechanisms_.outbox.answer(link_, *request, status);
}

// What came with the header goes the same way as what follows it. Always true, to end a chain of checks.
bool Intake::pour(Into into, std::uint32_t id, const Payload& payload) {
  link_.arrival = {static_cast<std::uint32_t>(payload.size), id, into};
  for (ConstBytes rest = payload.first; !rest.empty();) {
    const Landing place = landing();
    const std::size_t size = std::min(place.size, rest.size());
    if (place.data) copy_bytes(place.data, rest.first(size));
    landed(size);
    rest = rest.subspan(size);
  }
  return true;
}

Landing Intake::landing() {
  const Link::Arrival& arrival = link_.arrival;
  if (link_.aborted || arrival.left == 0) return {nullptr, kMaxRecordPayload};
  Bytes place;
  // clang-format off
  switch (arrival.into) {
    case Into::eager:    place = Inbox::eager_landing(link_); break;
    case Into::delivery: place = Deliveries::landing(mechanisms_.inbox.deliveries().get(arrival.id)); break;
    case Into::access:   place = mechanisms_.responder.landing(link_); break;
    case Into::reply:    place = Initiator::landing(mechanisms_.requests.get(arrival.id)); break;
  }
  // clang-format on
  if (place.empty()) return {nullptr, arrival.left};
  return {place.data(), std::min<std::size_t>(place.size(), arrival.left), arrival.into != Into::access};
}

void Intake::landed(std::size_t size) {
  Link::Arrival& arrival = link_.arrival;
  if (link_.aborted || arrival.left == 0) return;
  arrival.left -= size;
  Deliveries& deliveries = mechanisms_.inbox.deliveries();
  // clang-format off
  switch (arrival.into) {
    case Into::eager:    return mechanisms_.inbox.eager_landed(link_, size);
    case Into::delivery: return deliveries.landed(link_, deliveries.get(arrival.id), size);
    case Into::access:   return mechanisms_.responder.landed(link_, size);
    case Into::reply:    return mechanisms_.initiator.landed(link_, mechanisms_.requests.get(arrival.id), size);
  }
  // clang-format on
}

}  // namespace sennit::messaging
