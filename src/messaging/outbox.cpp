#include "messaging/outbox.hpp"

namespace sennit::messaging {

Status Outbox::send(PeerIndex to, Tag tag, const Gather& data, const SendOptions& options, bool injected) {
  return requests_.post({Operation::send, to, data.pieces(), options, injected || options.copy, injected},
                        [&](Request& request) {
                          request.untagged = options.untagged;
                          request.tag = options.untagged ? 0 : tag;
                          request.until = eager_size(request);
                          ++commons_.statistics.messages_sent;
                        });
}

std::uint64_t Outbox::backlog(const Link& link) {
  const std::uint64_t queued = link.requests.queued_bytes;
  if (!link.lean && !link.held) return queued;
  return std::min(queued, kTypicalHeader * link.requests.usage[0].count) +
         kTypicalHeader * HeldSends::answers_due(link);
}

bool Outbox::next_offer(Link& link, OutRecord& record) {
  if (HeldSends::answers_due(link) == 0) return false;
  if (Request* request = held_.next_offer(link)) {
    request->moved = 0;
    if (request->buffer.size > kInlineBytes) request->until = 0;
    announce(*request, kOffer, 0, record);
  } else {
    begin_header(record, RecordKind::no_offer);
  }
  return true;
}

// The first branch is a shortcut for the commonest message, and does just what `next_any_message` would.
bool Outbox::next_message(Link& link, std::size_t room, OutRecord& record) {
  Request* request = link.requests[Stage::queued].front();
  if (request == nullptr || link.streaming || link.held || request->buffer.size > kInlineBytes ||
      request->buffer.pieces != 0 || request->untagged) {
    return next_any_message(link, room, record);
  }
  const ConstBytes payload(request->buffer.data, request->buffer.size);
  link.requests.queued_bytes -= kTypicalHeader + payload.size();
  Requests::move(link, *request, Stage::announced);
  request->moved = payload.size();
  request->handed = true;
  begin_header(record, RecordKind::message, request->has_data ? kHasData : 0);
  append(record, request->id);
  append(record, request->tag);
  if (request->has_data) append(record, request->data);
  copy_bytes(record.header + std::exchange(record.header_size, record.header_size + payload.size()), payload);
  return true;
}

bool Outbox::next_any_message(Link& link, std::size_t room, OutRecord& record) {
  if (Request* request = link.streaming) {
    const std::size_t size = Requests::next_size(*request, eager_size(*request), room);
    begin_header(record, RecordKind::eager);
    Requests::attach(*request, size, record);
    link.owed_bytes -= size;
    if (request->moved == eager_size(*request)) link.streaming = nullptr;
    return true;
  }
  Request* request = link.requests[Stage::queued].front();
  if (request == nullptr) return false;
  link.requests.queued_bytes -= kTypicalHeader + request->until;
  const bool lean = (link.lean || link.held) && request->buffer.size > kInlineBytes;
  if (lean) request->until = 0;
  announce(*request, lean ? kLean : 0, room, record);
  if (link.held) {
    HeldSends::add(link, *request);
  } else {
    Requests::move(link, *request, Stage::announced);
  }
  if (request->moved < request->until) {
    link.streaming = request;
    link.owed_bytes += request->until - request->moved;
  }
  return true;
}

[[gnu::always_inline]] inline void Outbox::announce(Request& request, std::uint8_t flags, std::size_t room,
                                                    OutRecord& record) {
  const std::size_t size = Requests::next_size(request, request.until, room);
  const bool whole = size == request.buffer.size;
  flags |= (request.has_data ? kHasData : 0) | (request.untagged ? kUntagged : 0);
  begin_header(record, whole ? RecordKind::message : RecordKind::message_head, flags);
  append(record, MessageFields{request.id, request.tag});
  if (request.has_data) append(record, request.data);
  if (!whole) append(record, HeadFields{request.buffer.size, static_cast<std::uint32_t>(request.until)});
  Requests::attach(request, size, record);
}

bool Outbox::next_pulled(Link& link, Stage lane, std::size_t room, OutRecord& record) {
  Request* request = link.requests[lane].front();
  if (request == nullptr || request == link.streaming) return false;
  const std::size_t size = Requests::next_size(*request, request->until, room);
  begin_header(record, RecordKind::pulled);
  append(record, request->delivery);
  Requests::attach(*request, size, record);
  link.owed_bytes -= size;
  if (request->moved == request->until) Requests::move(link, *request, Stage::awaiting);
  return true;
}

bool Outbox::answer(Link& link, Request& request, Status status) {
  if (request.stage == Stage::pulled_small || request.stage == Stage::pulled_large) return false;
  if (request.stage == Stage::held) held_.remove(link, request);
  if (&request == link.streaming) cut_eager_part(link);
  requests_.answer(link, request, status);
  return true;
}

bool Outbox::take(Link& link, const Pull& notice) {
  Request* request = requests_.find(link, notice.id);
  if (request == nullptr || (request->stage != Stage::announced && request->stage != Stage::held)) return false;
  if (notice.from >= notice.until || notice.until > request->buffer.size) return false;
  if (notice.from != 0 && notice.from != request->until) return false;

  if (request->stage == Stage::held) held_.remove(link, *request);
  if (notice.from == 0) {
    if (request == link.streaming) cut_eager_part(link);
    request->moved = 0;
  }
  const std::uint64_t size = notice.until - notice.from;
  request->until = notice.until;
  request->delivery = notice.delivery;
  Requests::move(link, *request, size <= kChunkBytes ? Stage::pulled_small : Stage::pulled_large);
  link.owed_bytes += size;
  commons_.links.request_send(link);
  return true;
}

bool Outbox::take(Link& link, const Hold& notice) {
  if (!held_.take(link, notice)) return false;
  if (link.streaming && link.streaming->stage == Stage::held) cut_eager_part(link);
  return true;
}

bool Outbox::take(Link& link, const Advice& notice) {
  link.lean = notice.lean != 0;
  return true;
}

// Only ever when the peer has shown that it is skipping those bytes.
void Outbox::cut_eager_part(Link& link) {
  Request& request = *std::exchange(link.streaming, nullptr);
  link.owed_bytes -= request.until - request.moved;
  request.until = request.moved;
}

void Outbox::session_ended(Link& link) {
  held_.end(link);
  link.streaming = nullptr;
  link.lean = false;
}

}  // namespace sennit::messaging
