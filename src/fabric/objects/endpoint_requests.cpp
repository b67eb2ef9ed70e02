// The `async_` calls of `Endpoint`. Each is its plain call, with options that lead the completion to a request.
#include "fabric/objects/endpoint_state.hpp"
#include "fabric/objects/request_state.hpp"

namespace sennit {
namespace {

using fabric::RequestState;

/// Calls `post(options)`, which returns a `Status`. `what` names the operation in case it is refused or times out.
template <class Options, class Post>
Request start(const std::shared_ptr<fabric::EndpointState>& endpoint, const Completion& what, Options options,
              Post post) {
  const auto state = fabric::make_state<RequestState>(endpoint->shared_domain());
  state->completion = what;
  state->completion.context = std::exchange(options.context, state.get());
  state->completion.label = options.label;
  state->completion.untagged = options.untagged;
  state->counter = std::exchange(options.counter, RequestState::marker());
  state->self = state;
  bool valid = endpoint->shares_domain_with(state->counter);
  if (!valid) state->counter = nullptr;  // It has another lock.
  if constexpr (std::is_same_v<Options, ReceiveOptions>) {
    state->receiver = endpoint;
    valid = valid && !options.multi_min_free;  // A multi-receive has many completions.
  } else {
    options.buffered = false;  // A buffered send may have two.
  }
  if (const Status status = valid ? post(options) : Errc::invalid_argument; !status.ok()) {
    Completion refusal = state->completion;
    refusal.status = status;
    if (state->inherited()) state->self.reset();  // In a forked child the next line throws.
    const auto locked = state->lock();
    if (state->counter != nullptr) fabric::Access::state(*state->counter)->count(status);
    state->finish(refusal);
  }
  return fabric::make_request(state);
}

}  // namespace

Request Endpoint::async_send(Peer to, Tag tag, const ConstIoVec& data, const SendOptions& options) {
  return start(state_, {.tag = tag, .message_size = data.size_bytes(), .peer = to, .operation = Operation::send},
               options, [&](const SendOptions& routed) { return send(to, tag, data, routed); });
}

Request Endpoint::async_receive(Peer from, Tag tag, const IoVec& buffer, const ReceiveOptions& options) {
  return start(state_, {.tag = tag, .peer = from, .operation = Operation::receive}, options,
               [&](const ReceiveOptions& routed) { return receive(from, tag, buffer, routed); });
}

Request Endpoint::async_peek(Peer from, Tag tag, PeekAction action, const ReceiveOptions& options) {
  return start(state_, {.tag = tag, .peer = from, .operation = Operation::peek}, options,
               [&](const ReceiveOptions& routed) { return peek(from, tag, action, routed); });
}

Request Endpoint::async_receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options) {
  return start(state_, {.operation = Operation::receive}, options,
               [&](const ReceiveOptions& routed) { return receive_claimed(claim, buffer, routed); });
}

Request Endpoint::async_discard(Claim claim, const ReceiveOptions& options) {
  return start(state_, {.operation = Operation::discard}, options,
               [&](const ReceiveOptions& routed) { return discard(claim, routed); });
}

Request Endpoint::async_watch(Peer peer, const ReceiveOptions& options) {
  return start(state_, {.peer = peer, .operation = Operation::watch}, options,
               [&](const ReceiveOptions& routed) { return watch(peer, routed); });
}

Request Endpoint::async_read(Peer from, RemoteAddress source, const IoVec& buffer, const SendOptions& options) {
  return start(state_, {.peer = from, .operation = Operation::read}, options,
               [&](const SendOptions& routed) { return read(from, source, buffer, routed); });
}

Request Endpoint::async_write(Peer to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options) {
  return start(state_, {.peer = to, .operation = Operation::write}, options,
               [&](const SendOptions& routed) { return write(to, target, data, routed); });
}

Request Endpoint::async_accumulate(Peer to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                                   const SendOptions& options) {
  return start(state_, {.peer = to, .operation = Operation::write}, options,
               [&](const SendOptions& routed) { return accumulate(to, target, data, how, routed); });
}

Request Endpoint::async_atomic(Peer to, RemoteAddress target, const Atomic& update, const SendOptions& options) {
  return start(state_, {.peer = to, .operation = Operation::atomic}, options,
               [&](const SendOptions& routed) { return atomic(to, target, update, routed); });
}

}  // namespace sennit
