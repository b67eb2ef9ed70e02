#pragma once

#include <cstdint>
#include <optional>

#include "base/intrusive_list.hpp"
#include "messaging/matching/envelope.hpp"
#include "messaging/memory/buffer.hpp"
#include "messaging/records.hpp"
#include "messaging/transfer/inject_ledger.hpp"

namespace sennit::messaging {

/// Where a request is. Each stage but the last is a list in the peer's state.
enum class Stage : std::uint8_t {
  awaiting,  ///< All of it has been sent. It waits for the peer's response, or for the transport to return its buffer.
  /// A matched message with more than `kChunkBytes` to send. Smaller ones have a list of their own, so they pass it.
  rendezvous_large,
  rendezvous_small,
  announced,  ///< A message whose header has been sent, and to which the peer has not responded.
  held,       ///< A message whose header has been sent, but which the peer may have forgotten for lack of room.
  queued,     ///< A message whose header has yet to be sent.
  rma,        ///< A read, write or atomic that is not yet wholly sent.
  fenced,     ///< It is held back by a fence, until earlier requests to the peer have completed.
  /// It has left its peer's lists. It is completing, or its session has ended and the transport still has its buffer.
  orphaned,
};

/// Which quota a request's copy counts against. A message keeps its copy until the peer's program matches it, so
/// neither RMA operations, which end by themselves, nor injects may have to wait for copies that were optional.
enum CopyQuota : std::uint8_t { kMessageCopies, kRmaCopies, kBufferedCopies, kCopyQuotas };

/// Why the library tests that a peer is alive: the application has told of a restart, or only an answer is wanted.
enum class Ping : std::uint8_t { no, for_restart, for_answer };

/// What a read or write has to tell its target besides the address and the size.
struct AccessTerms {
  std::optional<AccumulateFields> accumulation;
  std::optional<Strides> strides;  ///< Those of the remote bytes, until they have been sent.
};

/// A send, read, write or atomic of ours, from posting to completion.
struct Request {
  ListHook<Request> hook;
  std::uint32_t id = 0;
  std::uint32_t loans = 0;
  bool lent = false;
  Stage stage = Stage::queued;
  Operation operation = Operation::send;
  /// Whether any of it has been given to the transport, so that after a failure it may have happened.
  bool handed = false;
  bool answered = false;
  bool injected = false;
  bool copied = false;  ///< Whether its caller has had the buffer back. An empty `buffer` does not say.
  /// Whether it is a buffered send, which reported success when it was posted and reports again only if it fails.
  bool buffered = false;
  bool unlimited_copy = false;
  /// Whether its delivery ACK is wanted at once. False while nobody could see it complete: see `UnawaitedSends`.
  bool awaited = true;
  bool quiet = false;
  bool fence = false;
  bool has_data = false;
  bool untagged = false;
  /// Whether it is the library's own test that the peer is alive, which has no completion: see `Initiator::ping`.
  Ping ping = Ping::no;
  bool adopted = false;  ///< Whether its receiver keeps it whole, and will when we have closed: see `Closing`.
  bool owed = false;     ///< Whether a hand-over waits for it to be delivered or adopted.
  /// Whether the application's memory has gone. See `Disowning`.
  bool disowned = false;
  bool doubted = false;  ///< Whether it was pending when an exit began, which may have freed its memory since.
  Errc if_key_is_chosen = Errc::ok;  ///< For an RMA operation, as in `RmaFields`.
  Status status;                     ///< Its result. Valid once `answered` is set.
  PeerIndex peer{};
  ThreadNumber poster{};  ///< For an inject, the thread that posted it.
  Tag tag = 0;            ///< The message's tag or, for an RMA operation, the region's key.
  void* context = nullptr;
  Counter* counter = nullptr;
  /// The bytes to send or to read into. For an atomic: its operands, its compare values, and any list of result pieces.
  Buffer buffer;
  AccessTerms* terms = nullptr;  ///< A block of the `BufferPool`, or null. It is null while the request is not lent.
  /// The bytes sent so far; or, once a read or atomic is in `Stage::awaiting`, the bytes received.
  std::uint64_t moved = 0;
  /// The offset in `buffer` up to which it may be sent for now. A clear-to-send raises it beyond the eager part.
  std::uint64_t until = 0;
  std::uint32_t label = 0;
  std::uint32_t posted_at = 0;
  std::uint32_t flush_epoch = 0;
  /// For a matched rendezvous message, the receiver's id of the delivery, which each of its records bears.
  std::uint32_t delivery = 0;
  /// For a held message, the last round of match requests in which it was proposed, or 0 if none.
  std::uint32_t proposed_in = 0;
  AtomicOp op = AtomicOp::sum;
  AtomicType type = AtomicType::u64;
  std::uint16_t count = 0;
  union {
    std::uint64_t offset = 0;  ///< For an RMA operation, where it starts in the remote region.
    std::uint64_t ordinal;     ///< For a held message, how many were held before it since the receiver said to hold.
  };
  union {
    /// For a send or write, the immediate data that goes to the peer's completion if `has_data`.
    std::uint64_t data = 0;
    std::byte* result;  ///< For an atomic, where the fetched values go, or null if it does not fetch.
  };

  Envelope envelope() const { return {tag, peer, untagged}; }
  bool is_signaled() const { return !injected && !quiet; }
  bool is_rma() const { return operation != Operation::send; }
  /// The operation's size in bytes as the application sees it, which for an atomic is that of the target.
  std::uint64_t size() const { return operation == Operation::atomic ? count * size_of(type) : buffer.size; }
};

using RequestList = IntrusiveList<Request, &Request::hook>;

}  // namespace sennit::messaging
