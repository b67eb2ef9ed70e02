#include "bindings/libfabric/messages.hpp"

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/entry.hpp"
#include "bindings/libfabric/io_vector.hpp"
#include "bindings/libfabric/offer.hpp"

namespace sennit::plugin {
namespace {

// Each tagged call has an untagged twin that lacks only the tag. So most are written once, with `kKind` FI_TAGGED or
// FI_MSG, and `Tags...` standing for the tag's parameters or for nothing.

constexpr Tag tag_among() { return 0; }
constexpr Tag tag_among(Tag tag, Tag /*ignore*/ = 0) { return tag; }
constexpr Tag ignore_among() { return 0; }
constexpr Tag ignore_among(Tag /*tag*/, Tag ignore) { return ignore; }

[[gnu::always_inline]] inline ssize_t post_receive(Endpoint& endpoint, fi_addr_t from, Tag tag, const IoVec& buffer,
                                                   const ReceiveOptions& options) {
  if (buffer.size_bytes() == 0 && next_receive_is_watch) [[unlikely]] {
    next_receive_is_watch = false;  // The MPI may poll, and post others, before it returns.
    return posted(endpoint.native().watch(endpoint.source(from), options));
  }
  return posted(endpoint.native().receive(endpoint.source(from), tag, buffer, options));
}

template <std::uint32_t kKind, class... Tags>
struct Sends {
  static constexpr std::uint32_t kSend = kKind | FI_SEND;

  static ssize_t plain(Endpoint& endpoint, const void* start, std::size_t size, void* /*descriptor*/, fi_addr_t to,
                       Tags... tag, void* context) {
    const SendOptions options = endpoint.send_options(kSend, context, endpoint.transmit_flags());
    return endpoint.post_send(to, tag_among(tag...), {start, size}, options);
  }

  static ssize_t vector(Endpoint& endpoint, const iovec* pieces, void** /*descriptors*/, std::size_t count,
                        fi_addr_t to, Tags... tag, void* context) {
    const SendOptions options = endpoint.send_options(kSend, context, endpoint.transmit_flags());
    return endpoint.post_send(to, tag_among(tag...), GatherVector(pieces, count).list(), options);
  }

  static ssize_t with_data(Endpoint& endpoint, const void* start, std::size_t size, void* /*descriptor*/,
                           std::uint64_t data, fi_addr_t to, Tags... tag, void* context) {
    const SendOptions options =
        endpoint.send_options(kSend, context, endpoint.transmit_flags() | FI_REMOTE_CQ_DATA, data);
    return endpoint.post_send(to, tag_among(tag...), {start, size}, options);
  }

  static ssize_t inject(Endpoint& endpoint, const void* start, std::size_t size, fi_addr_t to, Tags... tag) {
    return endpoint.post_send(to, tag_among(tag...), {start, size}, endpoint.inject_options(kSend));
  }

  static ssize_t inject_with_data(Endpoint& endpoint, const void* start, std::size_t size, std::uint64_t data,
                                  fi_addr_t to, Tags... tag) {
    const SendOptions options = endpoint.inject_options(kSend, FI_REMOTE_CQ_DATA, data);
    return endpoint.post_send(to, tag_among(tag...), {start, size}, options);
  }

  template <class Message>
  static ssize_t described(Endpoint& endpoint, const Message* message, std::uint64_t flags) {
    check_flags(flags);
    Tag tag = 0;
    if constexpr (kKind == FI_TAGGED) tag = message->tag;
    return endpoint.post_send(message->addr, tag, GatherVector(message->msg_iov, message->iov_count).list(),
                              endpoint.send_options(kSend, message->context, flags, message->data));
  }
};

template <std::uint32_t kKind, class... Tags>
struct Receives {
  static ssize_t plain(Endpoint& endpoint, void* start, std::size_t size, void* /*descriptor*/, fi_addr_t from,
                       Tags... tags, void* context) {
    return post_receive(endpoint, from, tag_among(tags...), {start, size},
                        endpoint.receive_options(kKind, context, endpoint.receive_flags(), ignore_among(tags...)));
  }

  static ssize_t vector(Endpoint& endpoint, const iovec* pieces, void** /*descriptors*/, std::size_t count,
                        fi_addr_t from, Tags... tags, void* context) {
    return post_receive(endpoint, from, tag_among(tags...), ScatterVector(pieces, count).list(),
                        endpoint.receive_options(kKind, context, endpoint.receive_flags(), ignore_among(tags...)));
  }
};

ssize_t receive_described(Endpoint& endpoint, const fi_msg* message, std::uint64_t flags) {
  check_flags(flags);
  require((flags & (FI_PEEK | FI_CLAIM | FI_DISCARD)) == 0, FI_EBADFLAGS, "only tagged messages can be peeked at");
  return post_receive(endpoint, message->addr, 0, ScatterVector(message->msg_iov, message->iov_count).list(),
                      endpoint.receive_options(FI_MSG, message->context, flags));
}

ssize_t peek(Endpoint& endpoint, const fi_msg_tagged& message, std::uint64_t flags, ReceiveOptions options) {
  PeekAction action = PeekAction::look;
  if ((flags & FI_DISCARD) != 0) {
    action = PeekAction::discard;
  } else if ((flags & FI_CLAIM) != 0) {
    action = PeekAction::claim;
    options.label |= label::kClaiming;
  }
  options.quiet = false;      // The entry is the answer.
  options.counter = nullptr;  // Nothing was received.
  const Peer from = endpoint.source(message.addr);
  endpoint.note_peek(from);
  return posted(endpoint.native().peek(from, message.tag, action, options));
}

ssize_t receive_described_tagged(Endpoint& endpoint, const fi_msg_tagged* message, std::uint64_t flags) {
  check_flags(flags);
  const bool claim = (flags & FI_CLAIM) != 0;
  require(!claim || message->context != nullptr, FI_EINVAL, "FI_CLAIM needs a struct fi_context");
  ReceiveOptions options = endpoint.receive_options(FI_TAGGED, message->context, flags, message->ignore);
  if ((flags & FI_PEEK) != 0) return peek(endpoint, *message, flags, options);
  if ((flags & FI_DISCARD) != 0) {
    require(claim, FI_EBADFLAGS, "FI_DISCARD goes with FI_PEEK or FI_CLAIM");
    options.counter = nullptr;  // Nothing is received.
    return posted(endpoint.native().discard(stored_claim(message->context).claim, options));
  }
  const ScatterVector buffer(message->msg_iov, message->iov_count);
  if (!claim) return post_receive(endpoint, message->addr, message->tag, buffer.list(), options);
  options.label |= label::kClaiming;
  return posted(endpoint.native().receive_claimed(stored_claim(message->context).claim, buffer.list(), options));
}

template <class Table, class Send, class Receive, auto kSendDescribed, auto kReceiveDescribed>
constexpr Table make_table() {
  return {
      .size = sizeof(Table),
      .recv = Call<&Receive::plain>::from_c,
      .recvv = Call<&Receive::vector>::from_c,
      .recvmsg = Call<kReceiveDescribed>::from_c,
      .send = Call<&Send::plain>::from_c,
      .sendv = Call<&Send::vector>::from_c,
      .sendmsg = Call<kSendDescribed>::from_c,
      .inject = Call<&Send::inject>::from_c,
      .senddata = Call<&Send::with_data>::from_c,
      .injectdata = Call<&Send::inject_with_data>::from_c,
  };
}

using UntaggedSends = Sends<FI_MSG>;
using TaggedSends = Sends<FI_TAGGED, Tag>;

}  // namespace

constinit fi_ops_msg message_table =
    make_table<fi_ops_msg, UntaggedSends, Receives<FI_MSG>, &UntaggedSends::described<fi_msg>, &receive_described>();

constinit fi_ops_tagged tagged_table = make_table<fi_ops_tagged, TaggedSends, Receives<FI_TAGGED, Tag, Tag>,
                                                  &TaggedSends::described<fi_msg_tagged>, &receive_described_tagged>();

}  // namespace sennit::plugin
