#include "messaging/receives.hpp"

#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

inline Completion completion_of(const Receive& receive, const Announcement& message, Receives::Share placed) {
  const Buffer& buffer = receive.buffer;
  return {.context = receive.context,
          .tag = message.envelope.tag,
          .data = message.data,
          .size = placed.size,
          .message_size = message.size,
          .buffer = (buffer.pieces == 0 ? buffer.data : buffer.at(0).data()) + placed.start,
          .label = receive.label,
          .operation = receive.is_peek()               ? Operation::peek
                       : receive.role == Role::discard ? Operation::discard
                                                       : Operation::receive,
          .untagged = receive.pattern.untagged,
          .has_data = message.has_data};
}

}  // namespace

Errc Receives::admit(Role role, const Scatter& buffer, const ReceiveOptions& options, bool queued, Receive*& admitted) {
  if (commons_.closing) return Errc::closed;
  if (buffer.pieces().size() > Limits::pieces) return Errc::too_large;
  if (has_null_piece(buffer.pieces())) return Errc::invalid_argument;
  if (slab_.lent() >= limit_ && (queued || slab_.lent() - limit_ >= kReserve)) {
    ++commons_.statistics.posts_pushed_back;
    return Errc::try_again;
  }
  Receive* receive = slab_.take();
  if (receive == nullptr) return Errc::out_of_resources;
  if (!commons_.buffers.refer(receive->buffer, buffer.pieces())) {
    slab_.give_back(*receive);
    return Errc::out_of_resources;
  }
  receive->quiet = options.quiet;
  receive->accepting = true;
  receive->role = role;
  receive->context = options.context;
  receive->counter = options.counter;
  receive->used = receive->outstanding = 0;
  receive->min_free = options.multi_min_free.value_or(0);
  receive->label = options.label;
  receive->posted_at = commons_.stamp();
  commons_.note_beginning({true, slot_of(receive->id)});
  receive->ending = Errc::ok;
  admitted = receive;
  return Errc::ok;
}

bool Receives::post(Receive& receive) {
  Link* source = nullptr;
  if (receive.pattern.source != kAnySource) {
    source = commons_.links.get(receive.pattern.source);
    if (source == nullptr) {
      fail(receive, Errc::out_of_resources);
      return false;
    }
    if (source->posted.empty()) commons_.links.watch(*source);
  }
  posted_.add(source, receive);
  posted_peeks_ += receive.is_peek();
  return true;
}

Receives::Share Receives::assign(Receive& receive, const Announcement& message) {
  const Share share{receive.used, std::min(message.size, receive.buffer.size - receive.used)};
  receive.used += share.size;
  const std::uint64_t left = receive.buffer.size - receive.used;
  // Empty messages never fill a buffer.
  const bool goes_on =
      receive.role == Role::multi_receive && left != 0 && left >= receive.min_free && !commons_.sink.swamped();
  if (!goes_on) stop_accepting(receive);
  ++receive.outstanding;
  return share;
}

void Receives::conclude(Receive& receive, const Announcement& message, Share placed, Status status, Claim claim) {
  const bool finished = --receive.outstanding == 0 && !receive.accepting;
  Completion completion = completion_of(receive, message, placed);
  completion.claim = claim;
  completion.status = status;
  completion.buffer_released = finished && receive.ending == Errc::ok && receive.role == Role::multi_receive;
  commons_.note_end({true, slot_of(receive.id)}, completion, message.envelope.peer);
  commons_.report(completion, message.envelope.peer, receive.counter, receive.quiet && !completion.buffer_released);
  if (finished) retire(receive);
}

void Receives::succeed(Link& link, Receive& receive, const Announcement& message) {
  receive.accepting = false;
  if (receive.hook.linked()) posted_.remove(receive.pattern.source == kAnySource ? nullptr : &link, receive);
  Completion completion = completion_of(receive, message, {0, message.size});
  commons_.note_end({true, slot_of(receive.id)}, completion, link.peer);
  commons_.report(completion, link.peer, receive.counter, receive.quiet);
  commons_.buffers.release(receive.buffer);
  slab_.give_back(receive);
}

void Receives::fail(Receive& receive, Errc reason) {
  stop_accepting(receive);
  receive.ending = reason;
  if (receive.outstanding == 0) retire(receive);
}

bool Receives::cancel(void* context) {
  Receive* earliest = nullptr;
  slab_.for_each([&](Receive& receive) {
    if (receive.context == context && receive.accepting && (!earliest || receive.order < earliest->order)) {
      earliest = &receive;
    }
  });
  if (earliest == nullptr) return false;
  Link* source = commons_.links.find(earliest->pattern.source);
  fail(*earliest, Errc::canceled);
  if (source) commons_.links.tidy(*source);
  return true;
}

void Receives::cancel_all() {
  slab_.for_each([this](Receive& receive) {
    if (receive.accepting) fail(receive, Errc::canceled);
  });
}

void Receives::stop_accepting(Receive& receive) {
  receive.accepting = false;
  if (!receive.hook.linked()) return;
  posted_.remove(commons_.links.find(receive.pattern.source), receive);
  if (receive.is_peek()) {
    --posted_peeks_;
    receive.outstanding = 0;
  }
}

void Receives::retire(Receive& receive) {
  if (receive.ending != Errc::ok) [[unlikely]] {
    Completion completion = completion_of(receive, {.envelope = {receive.pattern.tag}}, {});
    completion.status = receive.ending;
    completion.buffer_released = receive.role == Role::multi_receive;
    commons_.note_end({true, slot_of(receive.id)}, completion, receive.pattern.source);
    commons_.report(completion, receive.pattern.source, receive.counter, false);
  }
  commons_.buffers.release(receive.buffer);
  slab_.give_back(receive);
}

}  // namespace sennit::messaging
