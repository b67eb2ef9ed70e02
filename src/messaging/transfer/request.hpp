#pragma once

#include <cstdint>

#include "base/intrusive_list.hpp"
#include "messaging/matching/envelope.hpp"
#include "messaging/memory/buffer.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging {

/// Where a request is. Each stage but the last is a list in the peer's state.
enum class Stage : std::uint8_t {
  awaiting,          ///< All sent: it waits for its answer, or for the transport to return its buffer.
  rendezvous_large,  ///< A matched message with bytes to send. Two lanes, so that small ones pass large ones.
  rendezvous_small,
  announced,  ///< A message that the peer has been told of, and has not answered.
  held,       ///< The same, but the peer may have forgotten it.
  queued,     ///< A message that the peer has not been told of.
  rma,        ///< A read, write or atomic that is not yet wholly sent.
  fenced,     ///< It waits for earlier requests to complete.
  orphaned,   ///< Its session has ended, and the transport still has its buffer.
};

/// A send, read, write or atomic of ours, from posting to completion.
struct Request {
  ListHook<Request> hook;
  std::uint32_t id = 0;
  std::uint32_t loans = 0;
  bool lent = false;
  Stage stage = Stage::queued;
  Operation operation = Operation::send;
  bool handed = false;  ///< The transport has had some of it.
  bool answered = false;
  bool injected = false;
  bool buffered = false;  ///< An injected send that has reported success already, and still reports a failure.
  bool awaited = true;    ///< Its delivery ACK is wanted at once: see `UnawaitedSends`.
  bool quiet = false;
  bool fence = false;
  bool has_data = false;
  bool untagged = false;
  bool ping = false;  ///< The library's own: see `Initiator::ping`.
  Status status;      ///< Once answered.
  PeerIndex peer{};
  Tag tag = 0;  ///< For an RMA operation, the region's key.
  void* context = nullptr;
  Counter* counter = nullptr;
  Buffer buffer;            ///< For an atomic, its operands, its compare values, and any list of result pieces.
  std::uint64_t moved = 0;  ///< Bytes sent; or, once a read or atomic is awaiting, bytes received.
  std::uint64_t until = 0;  ///< How far sending may go for now.
  std::uint32_t label = 0;
  std::uint32_t posted_at = 0;
  std::uint32_t flush_epoch = 0;
  std::uint32_t delivery = 0;     ///< Rendezvous messages: the receiver's id.
  std::uint32_t proposed_in = 0;  ///< Held messages: the last round in which a match request took it.
  AtomicOp op = AtomicOp::sum;
  AtomicType type = AtomicType::u64;
  std::uint16_t count = 0;
  std::uint64_t offset = 0;  ///< Into the region.
  union {
    std::uint64_t data = 0;  ///< Sends and writes.
    std::byte* result;       ///< Atomics; null if it does not fetch.
  };

  Envelope envelope() const { return {tag, peer, untagged}; }
  bool is_signaled() const { return !injected && !quiet; }
  bool is_rma() const { return operation != Operation::send; }
  /// The size as the application sees it.
  std::uint64_t size() const { return operation == Operation::atomic ? count * size_of(type) : buffer.size; }
};

using RequestList = IntrusiveList<Request, &Request::hook>;

}  // namespace sennit::messaging
