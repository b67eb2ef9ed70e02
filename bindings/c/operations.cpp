// The posting calls.
#include <algorithm>
#include <array>
#include <cstring>

#include "bindings/c/handles.hpp"

using namespace sennit;
using namespace sennit::c;

namespace {

constexpr sennit_options kNoOptions{};

RemoteAddress remote_of(sennit_remote remote) { return {RegionKey{remote.key}, remote.offset}; }

Strides strides_from(const sennit_strides* given) {
  std::array<Dimension, 4 * Limits::dimensions> dimensions;
  if (given == nullptr || given->dimension_count > dimensions.size() ||
      (given->dimension_count != 0 && !given->dimensions))
    throw Error(Errc::invalid_argument, "the strides are null, or lack their dimensions, or have more than 16");
  for (size_t i = 0; i < given->dimension_count; ++i)
    dimensions[i] = {given->dimensions[i].count, given->dimensions[i].stride};
  return {given->element_size, std::span(dimensions).first(given->dimension_count)};
}

/// The options and the buffer of one call, as C++ takes them.
class Call {
 public:
  Call(sennit_endpoint* endpoint, const sennit_options* options)
      : endpoint_(endpoint->endpoint()), options_(options != nullptr ? *options : kNoOptions) {
    if (options_.request != nullptr) *options_.request = nullptr;
  }

  SendOptions sending() const {
    return {.context = options_.context,
            .data = has(SENNIT_HAS_DATA) ? std::optional(options_.data) : std::nullopt,
            .counter = from_c(options_.counter),
            .untagged = has(SENNIT_UNTAGGED),
            .quiet = has(SENNIT_QUIET),
            .copy = has(SENNIT_COPY),
            .fence = has(SENNIT_FENCE),
            .more = has(SENNIT_MORE),
            .buffered = has(SENNIT_BUFFERED),
            .remote_strides = remote_strides_};
  }

  ReceiveOptions receiving() const {
    return {.context = options_.context,
            .ignore = options_.ignore,
            .counter = from_c(options_.counter),
            .untagged = has(SENNIT_UNTAGGED),
            .quiet = has(SENNIT_QUIET),
            .multi_min_free = has(SENNIT_MULTI_RECEIVE) ? std::optional(options_.multi_min_free) : std::nullopt};
  }

  Accumulation accumulating(const sennit_op& op, const sennit_type& type, const sennit_remote* once) const {
    return {.op = narrowed<AtomicOp>(op),
            .type = narrowed<AtomicType>(type),
            .once = once ? std::optional(remote_of(once[0])) : std::nullopt,
            .digest = once && has(SENNIT_HAS_DIGEST) ? std::optional(remote_of(once[1])) : std::nullopt,
            .values_may_differ = has(SENNIT_VALUES_MAY_DIFFER)};
  }

  /// Calls `use(list)` with the buffer, which is one range or an array of pieces.
  template <class Byte, class Use>
  int with_buffer(typename BufferList<Byte>::Pointer data, size_t size, Use use) const {
    if (!has(SENNIT_PIECES)) return use(BufferList<Byte>(data, size));
    if (size > Limits::pieces) return code_of(Errc::too_large);
    std::array<std::span<Byte>, Limits::pieces> pieces;
    for (size_t i = 0; i < size; ++i) {
      const sennit_piece& piece = static_cast<const sennit_piece*>(data)[i];
      pieces[i] = {static_cast<Byte*>(piece.data), piece.size};
    }
    return use(BufferList<Byte>(std::span(pieces).first(size)));
  }

  /// The same for a strided array. Meanwhile `sending` has the remote strides, if there are any.
  template <class Byte, class Use>
  int with_array(typename BufferList<Byte>::Pointer first, const sennit_strides* strides,
                 const sennit_strides* remote_strides, Use use) {
    int code = SENNIT_OK;
    const int refusal = guarded([&] {
      const Strides local = strides_from(strides);
      const std::optional<Strides> remote = remote_strides ? std::optional(strides_from(remote_strides)) : std::nullopt;
      remote_strides_ = remote ? &*remote : nullptr;
      code = has(SENNIT_PIECES) ? code_of(Errc::invalid_argument) : use(BufferList<Byte>(first, local));
      remote_strides_ = nullptr;
    });
    return refusal != SENNIT_OK ? refusal : code;
  }

  /// Posts by `plain`, or by `with_request` if the caller wants a request.
  template <class... Parameters, class... Arguments>
  int post(Status (Endpoint::*plain)(Parameters...), Request (Endpoint::*with_request)(Parameters...),
           const Arguments&... arguments) const {
    if (options_.request == nullptr) return code_of((endpoint_.*plain)(arguments...));
    return guarded([&] { *options_.request = new sennit_request{(endpoint_.*with_request)(arguments...)}; });
  }

 private:
  bool has(sennit_flag flag) const { return (options_.flags & flag) != 0; }

  Endpoint& endpoint_;
  const sennit_options& options_;
  const Strides* remote_strides_ = nullptr;
};

// These two are overloaded for temporaries.
constexpr Status (Endpoint::*kSend)(Peer, Tag, const ConstIoVec&, const SendOptions&) = &Endpoint::send;
constexpr Status (Endpoint::*kWrite)(Peer, RemoteAddress, const ConstIoVec&, const SendOptions&) = &Endpoint::write;

}  // namespace

int sennit_send(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size, void* context) {
  return code_of(endpoint->endpoint().send(Peer(to), tag, {data, size}, {.context = context}));
}

int sennit_send_with(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size,
                     const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<const std::byte>(data, size, [&](const ConstIoVec& list) {
    return call.post(kSend, &Endpoint::async_send, Peer(to), tag, list, call.sending());
  });
}

int sennit_inject(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size) {
  return code_of(endpoint->endpoint().inject(Peer(to), tag, {data, size}));
}

int sennit_flush(sennit_endpoint* endpoint, double timeout) {
  return code_of(endpoint->endpoint().flush(timeout_from_seconds(timeout)));
}

int sennit_receive(sennit_endpoint* endpoint, int from, uint64_t tag, uint64_t ignore, void* buffer, size_t size,
                   void* context) {
  return code_of(endpoint->endpoint().receive(Peer(from), tag, {buffer, size}, {.context = context, .ignore = ignore}));
}

int sennit_receive_with(sennit_endpoint* endpoint, int from, uint64_t tag, void* buffer, size_t size,
                        const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<std::byte>(buffer, size, [&](const IoVec& list) {
    return call.post(&Endpoint::receive, &Endpoint::async_receive, Peer(from), tag, list, call.receiving());
  });
}

int sennit_watch(sennit_endpoint* endpoint, int peer, const sennit_options* options) {
  const Call call(endpoint, options);
  return call.post(&Endpoint::watch, &Endpoint::async_watch, Peer(peer), call.receiving());
}

int sennit_cancel(sennit_endpoint* endpoint, void* context) { return endpoint->endpoint().cancel(context) ? 1 : 0; }

int sennit_peek(sennit_endpoint* endpoint, int from, uint64_t tag, sennit_peek_action action,
                const sennit_options* options) {
  const Call call(endpoint, options);
  return call.post(&Endpoint::peek, &Endpoint::async_peek, Peer(from), tag, narrowed<PeekAction>(action),
                   call.receiving());
}

int sennit_receive_claimed(sennit_endpoint* endpoint, uint64_t claim, void* buffer, size_t size,
                           const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<std::byte>(buffer, size, [&](const IoVec& list) {
    return call.post(&Endpoint::receive_claimed, &Endpoint::async_receive_claimed, Claim{claim}, list,
                     call.receiving());
  });
}

int sennit_discard(sennit_endpoint* endpoint, uint64_t claim, const sennit_options* options) {
  const Call call(endpoint, options);
  return call.post(&Endpoint::discard, &Endpoint::async_discard, Claim{claim}, call.receiving());
}

int sennit_read(sennit_endpoint* endpoint, int from, sennit_remote source, void* buffer, size_t size, void* context) {
  return code_of(endpoint->endpoint().read(Peer(from), remote_of(source), {buffer, size}, {.context = context}));
}

int sennit_read_with(sennit_endpoint* endpoint, int from, sennit_remote source, void* buffer, size_t size,
                     const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<std::byte>(buffer, size, [&](const IoVec& list) {
    return call.post(&Endpoint::read, &Endpoint::async_read, Peer(from), remote_of(source), list, call.sending());
  });
}

int sennit_write(sennit_endpoint* endpoint, int to, sennit_remote target, const void* data, size_t size,
                 void* context) {
  return code_of(endpoint->endpoint().write(Peer(to), remote_of(target), {data, size}, {.context = context}));
}

int sennit_write_with(sennit_endpoint* endpoint, int to, sennit_remote target, const void* data, size_t size,
                      const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<const std::byte>(data, size, [&](const ConstIoVec& list) {
    return call.post(kWrite, &Endpoint::async_write, Peer(to), remote_of(target), list, call.sending());
  });
}

int sennit_accumulate(sennit_endpoint* endpoint, int to, sennit_remote target, sennit_op op, sennit_type type,
                      const void* data, size_t size, const sennit_remote* once, const sennit_options* options) {
  const Call call(endpoint, options);
  return call.with_buffer<const std::byte>(data, size, [&](const ConstIoVec& list) {
    return call.post(&Endpoint::accumulate, &Endpoint::async_accumulate, Peer(to), remote_of(target), list,
                     call.accumulating(op, type, once), call.sending());
  });
}

int sennit_atomic(sennit_endpoint* endpoint, int to, sennit_remote target, sennit_op op, sennit_type type, size_t count,
                  const void* operand, const void* compare, void* result, void* context) {
  const sennit_options options{.context = context};
  return sennit_atomic_with(endpoint, to, target, op, type, count, operand, compare, result, &options);
}

int sennit_atomic_with(sennit_endpoint* endpoint, int to, sennit_remote target, sennit_op op, sennit_type type,
                       size_t count, const void* operand, const void* compare, void* result,
                       const sennit_options* options) {
  const Call call(endpoint, options);
  const Atomic atomic{narrowed<AtomicOp>(op), narrowed<AtomicType>(type), count, operand, compare, result};
  return call.post(&Endpoint::atomic, &Endpoint::async_atomic, Peer(to), remote_of(target), atomic, call.sending());
}

int sennit_send_strided(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data,
                        const sennit_strides* strides, const sennit_options* options) {
  Call call(endpoint, options);
  return call.with_array<const std::byte>(data, strides, nullptr, [&](const ConstIoVec& array) {
    return call.post(kSend, &Endpoint::async_send, Peer(to), tag, array, call.sending());
  });
}

int sennit_receive_strided(sennit_endpoint* endpoint, int from, uint64_t tag, void* buffer,
                           const sennit_strides* strides, const sennit_options* options) {
  Call call(endpoint, options);
  return call.with_array<std::byte>(buffer, strides, nullptr, [&](const IoVec& array) {
    return call.post(&Endpoint::receive, &Endpoint::async_receive, Peer(from), tag, array, call.receiving());
  });
}

int sennit_read_strided(sennit_endpoint* endpoint, int from, sennit_remote source, const sennit_strides* remote_strides,
                        void* buffer, const sennit_strides* strides, const sennit_options* options) {
  Call call(endpoint, options);
  return call.with_array<std::byte>(buffer, strides, remote_strides, [&](const IoVec& array) {
    return call.post(&Endpoint::read, &Endpoint::async_read, Peer(from), remote_of(source), array, call.sending());
  });
}

int sennit_write_strided(sennit_endpoint* endpoint, int to, sennit_remote target, const sennit_strides* remote_strides,
                         const void* data, const sennit_strides* strides, const sennit_options* options) {
  Call call(endpoint, options);
  return call.with_array<const std::byte>(data, strides, remote_strides, [&](const ConstIoVec& array) {
    return call.post(kWrite, &Endpoint::async_write, Peer(to), remote_of(target), array, call.sending());
  });
}

int sennit_accumulate_strided(sennit_endpoint* endpoint, int to, sennit_remote target,
                              const sennit_strides* remote_strides, sennit_op op, sennit_type type, const void* data,
                              const sennit_strides* strides, const sennit_remote* once, const sennit_options* options) {
  Call call(endpoint, options);
  return call.with_array<const std::byte>(data, strides, remote_strides, [&](const ConstIoVec& array) {
    return call.post(&Endpoint::accumulate, &Endpoint::async_accumulate, Peer(to), remote_of(target), array,
                     call.accumulating(op, type, once), call.sending());
  });
}
