#include "messaging/transfer/message_sender.hpp"

#include "base/assert.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

// A candidate has an ordinal too, but no payload unless it is whole.
static_assert(1 + sizeof(MessageFields) + 2 * sizeof(std::uint64_t) + std::max(sizeof(HeadFields), kInlineBytes) <=
              kMaxRecordHeader);

constexpr RecordKind kind_for(bool signaled, bool awaited, bool whole) {
  if (signaled) return whole ? RecordKind::message : RecordKind::message_head;
  if (awaited) return whole ? RecordKind::quiet_message : RecordKind::quiet_message_head;
  return whole ? RecordKind::unawaited_message : RecordKind::unawaited_message_head;
}

RecordKind kind_for(const Request& request, bool whole) {
  return kind_for(request.is_signaled(), request.awaited, whole);
}

constexpr std::uint8_t message_flags(bool has_data, bool untagged) {
  return (has_data ? kHasData : 0) | (untagged ? kUntagged : 0);
}

/// Makes the record of a message that fits in the header.
[[gnu::always_inline]] inline void write_whole_message(const Request& request, OutRecord& record) {
  const ConstBytes payload(request.buffer.data, request.buffer.size);
  begin_header(record, kind_for(request, true), message_flags(request.has_data, request.untagged));
  append(record, request.id);
  append(record, request.tag);
  if (request.has_data) append(record, request.data);
  copy_bytes(record.header + std::exchange(record.header_size, record.header_size + payload.size()), payload);
}

/// How many of the message's bytes before `until` the record can take. Packed ones must not be lent for a single copy.
std::size_t next_size(const Request& request, std::uint64_t until, std::size_t room, const OutRecord& record) {
  const bool may_lend_more = room != 0 && !request.buffer.is_staged();
  return Requests::next_size(request, until,
                             may_lend_more ? std::max(room, std::min(record.single_copy_room, kChunkBytes)) : room);
}

/// Gives the record the message's next bytes before `until`, or withdraws them all. Returns how many that settles.
[[gnu::always_inline]] inline std::uint64_t attach_next(Request& request, std::uint64_t until, std::size_t room,
                                                        OutRecord& record) {
  if (request.disowned) [[unlikely]] {
    return Requests::withdraw(request, until, record);
  }
  const std::size_t size = next_size(request, until, room, record);
  Requests::attach(request, size, record);
  return size;
}

}  // namespace

Status MessageSender::send(PeerIndex to, Tag tag, const ConstIoVec& data, const SendOptions& options, bool injected) {
  if (options.buffered && !injected) {
    if (const std::optional<Status> status = send_buffered(to, tag, data, options)) return *status;
  }
  if (data.strides() != nullptr) [[unlikely]] {
    return post_strided(to, tag, data, options, injected);
  }
  const std::span<const ConstBytes> pieces = data.pieces();
  const bool copy = injected || options.copy;
  if (pieces.size() != 1) return post_pieces({Operation::send, to, pieces, options, copy, injected}, tag);
  // Each of these two calls is compiled for what is known of it.
  if (copy) return post({Operation::send, to, pieces.first(1), options, true, injected}, tag);
  return post({Operation::send, to, pieces.first(1), options}, tag);
}

Status MessageSender::post_pieces(const Requests::Draft& draft, Tag tag) { return post(draft, tag); }

// A small array is packed at once, so that it can take the short path. Its caller has not asked for that copy, which
// therefore takes no room from injects.
Status MessageSender::post_strided(PeerIndex to, Tag tag, const ConstIoVec& data, SendOptions options, bool injected) {
  const bool is_asked_for = injected || options.copy;
  options.unlimited_copy |= !is_asked_for;
  return post({.operation = Operation::send,
               .peer = to,
               .pieces = data.pieces(),
               .options = options,
               .copy = is_asked_for || data.size_bytes() <= Limits::inject_bytes,
               .injected = injected,
               .strides = data.strides()},
              tag);
}

template <PlainSend kForm>
bool MessageSender::send_plain(PeerState& peer_state, Tag tag, ConstBytes data, const SendOptions& options) {
  constexpr bool kCopies = kForm != PlainSend::signaled;
  const SendOptions plain{.context = options.context, .data = options.data, .label = options.label, .quiet = kCopies};
  const Requests::Draft draft{Operation::send, peer_state.peer, {&data, 1}, plain, kCopies, kForm == PlainSend::inject};
  return requests_.post_plain(
      peer_state, draft, [&](Request& request) { describe(request, tag, false); },
      [&](std::uint32_t id, bool awaited) { return send_now(peer_state, draft, tag, id, data, awaited); });
}

template bool MessageSender::send_plain<PlainSend::signaled>(PeerState&, Tag, ConstBytes, const SendOptions&);
template bool MessageSender::send_plain<PlainSend::quiet_copy>(PeerState&, Tag, ConstBytes, const SendOptions&);
template bool MessageSender::send_plain<PlainSend::inject>(PeerState&, Tag, ConstBytes, const SendOptions&);

inline Status MessageSender::post(const Requests::Draft& draft, Tag tag) {
  return requests_.post(
      draft, [&](Request& request) { describe(request, tag, draft.options.untagged); },
      [&](PeerState& peer_state, const Request& request, bool awaited) {
        return !draft.options.more && request.buffer.pieces == 0 &&
               send_now(peer_state, draft, tag, request.id, {request.buffer.data, request.buffer.size}, awaited);
      });
}

inline void MessageSender::describe(Request& request, Tag tag, bool untagged) {
  request.untagged = untagged;
  request.tag = untagged ? 0 : tag;
  request.until = eager_size(request);
  ++statistics_.messages_sent;
}

// Control messages go first, as they would if the transport pulled. They are mostly the delivery ACK of a message that
// came before its receive, and that this one answers.
inline bool MessageSender::send_now(PeerState& peer_state, const Requests::Draft& draft, Tag tag, std::uint32_t id,
                                    ConstBytes payload, bool awaited) {
  if ((peer_state.requests.queued_bytes | peer_state.requests.rma_bytes | peer_state.owed_bytes) != 0 ||
      peer_state.held || peer_state.header_only || peer_state.aborted || payload.size() > whole_bytes_) [[unlikely]] {
    return false;
  }
  const SendOptions& options = draft.options;
  const auto kind = static_cast<std::uint8_t>(kind_for(!draft.injected && !options.quiet, awaited, true));
  const PushedMessage message{
      options.untagged ? 0 : tag, options.data.value_or(0), id,
      static_cast<std::uint8_t>(kind | message_flags(options.data.has_value(), options.untagged)), payload};
  if (peer_state.control_messages.block_count != 0) [[unlikely]] {
    return send_behind_control_messages(peer_state, message, awaited);
  }
  return peer_states_.send_now(peer_state, message, {awaited});
}

bool MessageSender::send_behind_control_messages(PeerState& peer_state, const PushedMessage& message, bool awaited) {
  if (peer_state.control_messages.block_count > 1 ||
      !peer_states_.send_now(peer_state, message, {awaited, ControlMessages::front(peer_state)})) {
    return false;
  }
  control_messages_.pop(peer_state);
  return true;
}

// A buffered send is an inject and an immediate completion. Where there is no room for the copy it is an ordinary send,
// since `try_again` would make a nonblocking MPI send wait for its receiver.
std::optional<Status> MessageSender::send_buffered(PeerIndex to, Tag tag, const ConstIoVec& data,
                                                   const SendOptions& options) {
  const std::size_t size = data.size_bytes();
  if (size > Limits::buffered_bytes || options.fence || !requests_.has_room_to_buffer(to, size)) return std::nullopt;

  SendOptions detached = options;
  detached.context = nullptr;
  detached.counter = nullptr;
  const Status status = post({.operation = Operation::send,
                              .peer = to,
                              .pieces = data.pieces(),
                              .options = detached,
                              .copy = true,
                              .injected = true,
                              .buffered = true,
                              .strides = data.strides()},
                             tag);
  if (!status.ok()) return status;
  Completion completion{.context = options.context,
                        .tag = options.untagged ? 0 : tag,
                        .size = size,
                        .label = options.label,
                        .untagged = options.untagged,
                        .buffered = true};
  completions_.report(completion, to, options.counter, options.quiet);
  return status;
}

std::uint64_t MessageSender::backlog(const PeerState& peer_state) {
  const std::uint64_t queued = peer_state.requests.queued_bytes;
  if (!peer_state.header_only && !peer_state.held) return queued;
  return std::min(queued, kTypicalHeader * peer_state.requests.pending[0]) +
         kTypicalHeader * HeldSends::answers_due(peer_state);
}

bool MessageSender::next_candidate(PeerState& peer_state, OutRecord& record) {
  if (HeldSends::answers_due(peer_state) == 0) return false;
  if (Request* request = held_.next_candidate(peer_state)) {
    request->moved = 0;
    if (request->buffer.size > kInlineBytes || request->disowned) request->until = 0;
    announce(*request, kCandidate, 0, record);
  } else {
    begin_header(record, RecordKind::no_candidate);
  }
  return true;
}

// The first branch is a shortcut for the commonest message, and does just what `next_any_message` would.
bool MessageSender::next_message(PeerState& peer_state, std::size_t room, OutRecord& record) {
  Request* request = peer_state.requests[Stage::queued].front();
  if (request == nullptr || peer_state.streaming || peer_state.held || request->buffer.size > kInlineBytes ||
      request->buffer.pieces != 0 || request->disowned) {
    return next_any_message(peer_state, room, record);
  }
  peer_state.requests.queued_bytes -= kTypicalHeader + request->buffer.size;
  Requests::move(peer_state, *request, Stage::announced);
  request->moved = request->buffer.size;
  request->handed = true;
  write_whole_message(*request, record);
  return true;
}

bool MessageSender::next_any_message(PeerState& peer_state, std::size_t room, OutRecord& record) {
  if (Request* request = peer_state.streaming) {
    begin_header(record, RecordKind::eager);
    peer_state.owed_bytes -= attach_next(*request, eager_size(*request), room, record);
    if (request->moved == eager_size(*request)) peer_state.streaming = nullptr;
    return true;
  }
  Request* request = peer_state.requests[Stage::queued].front();
  if (request == nullptr) return false;
  peer_state.requests.queued_bytes -= kTypicalHeader + request->until;
  const bool advised = (peer_state.header_only || peer_state.held) && request->buffer.size > kInlineBytes;
  // The advice may be out of date, and an inject can be adopted only if it has come with its bytes.
  const bool header_only = advised && (request->is_signaled() || peer_state.held);
  if (header_only || request->disowned) request->until = 0;
  announce(*request, advised ? kHeaderOnly : 0, room, record);
  if (peer_state.held) {
    HeldSends::add(peer_state, *request);
  } else {
    Requests::move(peer_state, *request, Stage::announced);
  }
  if (request->moved < request->until) {
    peer_state.streaming = request;
    peer_state.owed_bytes += request->until - request->moved;
  }
  return true;
}

[[gnu::always_inline]] inline void MessageSender::announce(Request& request, std::uint8_t flags, std::size_t room,
                                                           OutRecord& record) {
  const std::size_t size = next_size(request, request.until, room, record);
  const bool whole = size == request.buffer.size;
  flags |= message_flags(request.has_data, request.untagged);
  begin_header(record, kind_for(request, whole), flags);
  append(record, MessageFields{request.id, request.tag});
  if (request.has_data) append(record, request.data);
  if (!whole) append(record, HeadFields{request.buffer.size, static_cast<std::uint32_t>(request.until)});
  if (flags & kCandidate) append(record, request.ordinal);
  Requests::attach(request, size, record);
}

bool MessageSender::next_rendezvous_data(PeerState& peer_state, Stage lane, std::size_t room, OutRecord& record) {
  Request* request = peer_state.requests[lane].front();
  if (request == nullptr || request == peer_state.streaming) return false;
  begin_header(record, RecordKind::rendezvous_data);
  append(record, request->delivery);
  peer_state.owed_bytes -= attach_next(*request, request->until, room, record);
  if (request->moved == request->until) Requests::move(peer_state, *request, Stage::awaiting);
  return true;
}

bool MessageSender::answer(PeerState& peer_state, Request& request, Status status) {
  if (request.stage == Stage::rendezvous_small || request.stage == Stage::rendezvous_large) return false;
  if (request.stage == Stage::held) held_.remove(peer_state, request);
  if (&request == peer_state.streaming) cut_eager_part(peer_state);
  if (request.disowned && status == Errc::peer_closed) status = {Errc::canceled, status.outcome()};
  requests_.answer(peer_state, request, status);
  return true;
}

bool MessageSender::take(PeerState& peer_state, const ClearToSend& control_message) {
  Request* request = requests_.find(peer_state, control_message.id);
  if (request == nullptr || (request->stage != Stage::announced && request->stage != Stage::held)) return false;
  if (control_message.from >= control_message.until || control_message.until > request->buffer.size) return false;
  if (control_message.from != 0 && control_message.from != request->until) return false;

  if (request->stage == Stage::held) held_.remove(peer_state, *request);
  if (control_message.from == 0) {
    if (request == peer_state.streaming) cut_eager_part(peer_state);
    request->moved = 0;
  }
  const std::uint64_t size = control_message.until - control_message.from;
  request->until = control_message.until;
  request->delivery = control_message.delivery;
  Requests::move(peer_state, *request, size <= kChunkBytes ? Stage::rendezvous_small : Stage::rendezvous_large);
  peer_state.owed_bytes += size;
  peer_states_.request_send(peer_state);
  return true;
}

bool MessageSender::take(PeerState& peer_state, const HoldMessages& control_message) {
  if (!held_.take(peer_state, control_message)) return false;
  if (peer_state.streaming && peer_state.streaming->stage == Stage::held) cut_eager_part(peer_state);
  return true;
}

bool MessageSender::take(PeerState& peer_state, const EagerAdvice& control_message) {
  peer_state.header_only = control_message.header_only != 0;
  return true;
}

bool MessageSender::take(PeerState& peer_state, const SkipEager& control_message) {
  const Request* request = peer_state.streaming;
  if (request && request->id == control_message.id && request->stage == Stage::announced) cut_eager_part(peer_state);
  return true;
}

// Called only when the peer has shown that it is skipping the rest of the eager part.
void MessageSender::cut_eager_part(PeerState& peer_state) {
  Request& request = *std::exchange(peer_state.streaming, nullptr);
  SENNIT_ASSERT(request.moved <= request.until && request.until - request.moved <= peer_state.owed_bytes);
  peer_state.owed_bytes -= request.until - request.moved;
  request.until = request.moved;
}

void MessageSender::session_ended(PeerState& peer_state) {
  held_.end(peer_state);
  peer_state.streaming = nullptr;
  peer_state.header_only = false;
}

}  // namespace sennit::messaging
