#include "messaging/matching/receives.hpp"

#include <atomic>

#include "base/assert.hpp"
#include "base/memory_range.hpp"
#include "messaging/records.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

inline Completion completion_of(const Receive& receive, Operation operation, const MessageHeader& message,
                                Receives::Share placed) {
  const Buffer& buffer = receive.buffer;
  return {.context = receive.context,
          .tag = message.envelope.tag,
          .data = message.data,
          .size = placed.size,
          .message_size = message.size,
          .buffer = (buffer.pieces == 0 ? buffer.data : buffer.at(0).data()) + placed.start,
          .label = receive.label,
          .operation = operation,
          .untagged = receive.pattern.untagged,
          .has_data = message.has_data};
}

// Each endpoint of a process has a range of its own, so that no message can be put back into another, such as that of
// the next epoch. The top bit sets these claims apart from those of unexpected messages.
Claim new_range_of_claims() {
  static std::atomic<std::uint64_t> ranges = 0;
  return Claim{std::uint64_t{1} << 63 | ranges++ << 48};
}

}  // namespace

Receives::Receives(PeerStates& peer_states, BufferPool& buffers, Completions& completions, Sink& sink,
                   Statistics& statistics, const Settings& settings)
    : peer_states_(peer_states),
      buffers_(buffers),
      completions_(completions),
      sink_(sink),
      statistics_(statistics),
      posted_(slab_),
      limit_(settings.receive_queue),
      first_claim_(new_range_of_claims()) {}

Errc Receives::admit(Role role, const IoVec& buffer, const ReceiveOptions& options, std::optional<PeerIndex> queued_for,
                     Receive*& admitted) {
  if (completions_.closing()) return Errc::closed;
  if (buffer.pieces().size() > Limits::pieces) return Errc::too_large;
  if (has_impossible_piece(buffer.pieces())) return Errc::invalid_argument;
  const std::size_t places = slab_.lent() - beyond_limit_;
  const bool is_full = places >= limit_ && (queued_for || places - limit_ >= kReserve);
  if (is_full && !has_none_for(queued_for.value_or(kAnySource))) {
    ++statistics_.posts_backpressured;
    return Errc::try_again;
  }
  Receive* receive = slab_.take();
  if (receive == nullptr) return Errc::out_of_resources;
  if (!(buffer.strides() ? buffers_.refer(receive->buffer, buffer.pieces()[0].data(), *buffer.strides())
                         : buffers_.refer(receive->buffer, buffer.pieces()))) {
    slab_.give_back(*receive);
    return Errc::out_of_resources;
  }
  fill_in(*receive, role, options, is_full);
  receive->is_plain = role == Role::receive && receive->buffer.pieces == 0 && !is_full && !options.untagged &&
                      !options.quiet && options.counter == nullptr;
  completions_.note_beginning({true, slot_of(receive->id)});
  admitted = receive;
  return Errc::ok;
}

inline void Receives::fill_in(Receive& receive, Role role, const ReceiveOptions& options, bool beyond_limit) {
  receive.beyond_limit = beyond_limit;
  beyond_limit_ += beyond_limit;
  receive.quiet = options.quiet;
  receive.outlasts_closing = options.outlasts_closing;
  receive.accepting = true;
  receive.disowned = false;
  receive.role = role;
  receive.context = options.context;
  receive.counter = options.counter;
  receive.used = receive.outstanding = 0;
  if (role == Role::multi_receive) receive.min_free = *options.multi_min_free;
  receive.label = options.label;
  receive.posted_at = completions_.stamp();
  receive.ending = Errc::ok;
}

bool Receives::post_plain(PeerState& source, Tag tag, Bytes buffer, const ReceiveOptions& options) {
  if (completions_.closing() || completions_.observed() || is_impossible(buffer) || slab_.lent() >= limit_)
      [[unlikely]] {
    return false;
  }
  Receive* receive = slab_.take();
  if (receive == nullptr) return false;
  receive->buffer = {buffer.data(), buffer.size()};
  fill_in(*receive, Role::receive,
          {.context = options.context, .label = options.label, .outlasts_closing = options.outlasts_closing}, false);
  receive->pattern = Pattern::of(source.peer, tag, options.ignore, false);
  receive->is_plain = true;
  post_for(&source, *receive);
  return true;
}

bool Receives::has_none_for(PeerIndex peer) const {
  return peer != kAnySource && !peer_states_.inspect(peer, [](const PeerState& peer_state) {
    return !peer_state.posted.empty() || !peer_state.watches.empty() || !peer_state.deliveries.empty();
  });
}

bool Receives::post(Receive& receive) {
  PeerState* source = nullptr;
  if (receive.pattern.source != kAnySource) {
    source = peer_states_.get(receive.pattern.source);
    if (source == nullptr) {
      fail(receive, Errc::out_of_resources);
      return false;
    }
  }
  post_for(source, receive);
  if (receive.is_peek()) [[unlikely]] {
    ++posted_peeks_;
  }
  return true;
}

inline void Receives::post_for(PeerState* source, Receive& receive) {
  // Whatever else waits for the peer has had it watched, unless that has outlasted the session.
  const Receive* const oldest = source != nullptr ? source->posted.front() : nullptr;
  const bool watches = source != nullptr &&
                       (oldest == nullptr || (oldest->outlasts_closing && !receive.outlasts_closing)) &&
                       !source->requests.any();
  posted_.add(source, receive);
  by_context_.note_posted(receive);
  if (watches) peer_states_.watch(*source);
}

Status Receives::watch(PeerIndex peer, const ReceiveOptions& options) {
  if (peer == kAnySource) return Errc::invalid_argument;
  Receive* watch = nullptr;
  if (const Errc refusal = admit(Role::watch, {}, options, peer, watch); refusal != Errc::ok) return refusal;
  watch->pattern = {.source = peer};
  post(*watch);
  return {};
}

Receives::Share Receives::assign(Receive& receive, const MessageHeader& message) {
  SENNIT_ASSERT(receive.accepting && receive.used <= receive.buffer.size);
  const Share share{receive.used, std::min(message.size, receive.buffer.size - receive.used)};
  receive.used += share.size;
  const std::uint64_t left = receive.buffer.size - receive.used;
  // Empty messages never fill a buffer.
  const bool goes_on =
      receive.role == Role::multi_receive && left != 0 && left >= receive.min_free && !sink_.completions_piled_up();
  if (!goes_on) {
    stop_accepting(receive);
    receive.order = static_cast<std::uint64_t>(place_of(message));
  }
  ++receive.outstanding;
  return share;
}

void Receives::conclude(Receive& receive, const MessageHeader& message, Share placed, Status status, Claim claim) {
  SENNIT_ASSERT(receive.outstanding != 0);
  const bool finished = --receive.outstanding == 0 && !receive.accepting;
  Completion completion = completion_of(receive, receive.operation(), message, placed);
  completion.claim = receive.role == Role::receive ? Claim{receive.order} : claim;
  completion.status = status;
  completion.buffer_released = finished && receive.ending == Errc::ok && receive.role == Role::multi_receive;
  completions_.note_end({true, slot_of(receive.id)}, completion, message.envelope.peer);
  completions_.report(completion, message.envelope.peer, receive.counter, receive.quiet && !completion.buffer_released);
  if (finished) retire(receive);
}

void Receives::succeed(PeerState& peer_state, Receive& receive, const MessageHeader& message) {
  receive.accepting = false;
  if (receive.hook.linked()) posted_.remove(receive.pattern.source == kAnySource ? nullptr : &peer_state, receive);
  Completion completion = completion_of(receive, Operation::receive, message, {0, message.size});
  completion.claim = place_of(message);
  completions_.note_end({true, slot_of(receive.id)}, completion, peer_state.peer);
  completions_.report(completion, peer_state.peer, receive.counter, receive.quiet);
  give_back(receive);
}

bool Receives::succeed_plain(PeerState& peer_state, const PushedMessage& message) {
  Receive* receive = posted_.plain_front(peer_state);
  if (receive == nullptr || !receive->is_plain || (message.tag & ~receive->pattern.ignore) != receive->pattern.tag ||
      message.payload.size() > receive->buffer.size) [[unlikely]] {
    return false;
  }
  Completion* completion = completions_.enqueue_success(peer_state.peer, Operation::receive);
  if (completion == nullptr) [[unlikely]] {
    return false;
  }
  completion->context = receive->context;
  completion->tag = message.tag;
  completion->data = message.data;
  completion->size = completion->message_size = message.payload.size();
  completion->buffer = receive->buffer.data;
  completion->claim = Claim{next_claim_++};
  completion->label = receive->label;
  completion->operation = Operation::receive;
  completion->has_data = (message.flags & kHasData) != 0;
  receive->accepting = false;
  peer_state.posted.pop_front();
  slab_.give_back(*receive);
  copy_bytes(receive->buffer.data, message.payload);
  return true;
}

void Receives::fail(Receive& receive, Errc reason) {
  SENNIT_ASSERT(receive.accepting && reason != Errc::ok);
  stop_accepting(receive);
  receive.ending = reason;
  if (receive.outstanding == 0) retire(receive);
}

void Receives::fail_in_place_of(Receive& receive, const MessageHeader& lost, Errc reason) {
  conclude(receive, lost, {assign(receive, lost).start, 0}, reason, lost.place);
}

bool Receives::cancel(void* context) {
  Receive* earliest = by_context_.earliest(context, posted_.next_order());
  if (earliest == nullptr) return false;
  PeerState* source = peer_states_.find(earliest->pattern.source);
  fail(*earliest, Errc::canceled);
  if (source) peer_states_.tidy(*source);
  return true;
}

bool Receives::withdraw(void* context) {
  Receive* earliest = by_context_.earliest(context, posted_.next_order());
  if (earliest == nullptr || earliest->role == Role::multi_receive) return false;
  PeerState* source = peer_states_.find(earliest->pattern.source);
  stop_accepting(*earliest);
  completions_.note_end({true, slot_of(earliest->id)}, {.status = Errc::canceled, .operation = earliest->operation()},
                        earliest->pattern.source);
  retire(*earliest);
  if (source) peer_states_.tidy(*source);
  return true;
}

void Receives::cancel_all() {
  slab_.for_each([this](Receive& receive) {
    if (receive.accepting) fail(receive, Errc::canceled);
  });
}

void Receives::cease_outlasting(void* context) {
  Receive* earliest = by_context_.earliest(context, posted_.next_order());
  if (earliest == nullptr || !std::exchange(earliest->outlasts_closing, false)) return;
  if (const PeerState* source = peer_states_.find(earliest->pattern.source)) peer_states_.watch(*source);
}

void Receives::stop_accepting(Receive& receive) {
  // Finding a compacted peer state can throw, and the receive must then stay as it was.
  PeerState* source = receive.hook.linked() ? peer_states_.find(receive.pattern.source) : nullptr;
  receive.accepting = false;
  if (!receive.hook.linked()) return;
  posted_.remove(source, receive);
  if (receive.is_peek()) {
    --posted_peeks_;
    receive.outstanding = 0;
  }
}

void Receives::retire(Receive& receive) {
  SENNIT_ASSERT(!receive.accepting && !receive.hook.linked() && receive.outstanding == 0);
  if (receive.ending != Errc::ok) [[unlikely]] {
    Completion completion = completion_of(receive, receive.operation(), {.envelope = {receive.pattern.tag}}, {});
    completion.status = receive.ending;
    completion.buffer_released = receive.role == Role::multi_receive;
    completions_.note_end({true, slot_of(receive.id)}, completion, receive.pattern.source);
    completions_.report(completion, receive.pattern.source, receive.counter, false);
  }
  give_back(receive);
}

inline void Receives::give_back(Receive& receive) {
  beyond_limit_ -= receive.beyond_limit;
  buffers_.release(receive.buffer);
  slab_.give_back(receive);
}

}  // namespace sennit::messaging
