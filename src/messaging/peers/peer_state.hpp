// The working state for one peer. It is lent while anything is under way, so an idle peer costs one null pointer.
// Each part belongs to the mechanism that it is named for; what is rarely needed hangs off it by pointer.
#pragma once

#include <array>
#include <cstdint>

#include "messaging/matching/receive.hpp"
#include "messaging/transfer/request.hpp"

namespace sennit::messaging {

struct HeldState;
struct BackpressureState;
struct IncomingRma;

/// How soon a control message has to leave.
enum class Urgency : std::uint8_t {
  deferrable,  ///< A delivery ACK for which nobody waits.
  awaited,     ///< A delivery ACK for which the sender waits.
  urgent,      ///< Any other control message. It leaves with the next turn.
};

/// One record's worth of control messages.
struct ControlMessageBlock {
  ListHook<ControlMessageBlock> hook;
  std::size_t size = 0;
  std::uint32_t id = 0;
  bool lent = false;
  std::uint8_t answers = 0;  ///< How many of the block's control messages are responses to the peer's RMA operations.
  std::array<std::byte, kMaxRecordHeader> header;
};

/// The bytes that we have yet to send in reply to a peer's read, or to its fetching atomic with a long result.
struct Reply {
  ListHook<Reply> hook;
  Buffer result;  ///< The fetched values, for an atomic. Empty for a read, whose bytes come from the region.
  /// For a strided read, a block of the `BufferPool`. `offset` then stays that of its first element. Otherwise null.
  Strides* strides = nullptr;
  RegionKey key{};
  std::uint64_t serial = 0;
  std::uint64_t offset = 0;  ///< The offset of the next byte to send, in the region or in `result`.
  std::uint64_t left = 0;
  PeerIndex peer{};
  std::uint32_t request = 0;  ///< The peer's id of the request that this replies to.
  std::uint32_t loans = 0;
  std::uint32_t id = 0;
  bool lent = false;
  bool begun = false;      ///< Whether any of its bytes have been sent.
  bool in_flight = false;  ///< Whether it has no more to send, and waits only for the transport to return its loans.
  bool lost = false;       ///< Whether its session failed while it was in flight.
};

struct PeerState {
  struct Requests {
    std::array<RequestList, static_cast<std::size_t>(Stage::orphaned)> lists;
    std::array<std::uint32_t, 2> pending{};  ///< How many messages (index 0) and RMA operations (index 1) are pending.
    std::array<std::uint32_t, kCopyQuotas> copied_bytes{};  ///< What the requests use of each `CopyQuota`.
    std::uint32_t reads_under_way = 0;  ///< How many reads of at least one byte have been sent, and have yet to end.
    /// The bytes of headers and eager parts that the messages in `Stage::queued` will send.
    std::uint64_t queued_bytes = 0;
    /// The bytes of headers and payloads that the operations in `Stage::rma` have yet to send.
    std::uint64_t rma_bytes = 0;
    std::uint32_t started = 0;  ///< How many requests to the peer are pending and not held behind a fence.
    /// How many injects to the peer have been lost. The event at the end of the session reports it.
    std::uint32_t lost_injects : 30 = 0;
    /// Whether the event `closing` has been raised. Set at the peer's first refusal, and cleared when the session ends.
    std::uint32_t closing_reported : 1 = 0;
    /// Whether the peer has sent `Closing` in this session, so that its quiet messages are adopted.
    std::uint32_t peer_is_closing : 1 = 0;

    RequestList& operator[](Stage stage) { return lists[static_cast<std::size_t>(stage)]; }
    const RequestList& operator[](Stage stage) const { return lists[static_cast<std::size_t>(stage)]; }
    bool any() const { return (pending[0] | pending[1]) != 0; }
  };

  struct ControlMessages {
    IntrusiveList<ControlMessageBlock, &ControlMessageBlock::hook> blocks;
    std::uint32_t block_count = 0;
    std::uint16_t answers = 0;
    Urgency urgency = Urgency::deferrable;  ///< The urgency of the most urgent control message that is queued.
    /// One bit for each of advice, flush and skip that says that one has been queued. Cleared when the queue empties.
    std::uint8_t singles = 0;
  };

  struct UnexpectedMessages {
    PeerUnexpectedList unclaimed;
    PeerUnexpectedList claimed;
    UnexpectedMessage* arriving = nullptr;  ///< The unexpected message whose eager part is still arriving, or null.
    std::uint64_t bytes = 0;
    /// The peer's use of the budget for headers: its unclaimed messages, and room set aside for a `ResendHeaders`.
    std::uint64_t headers = 0;

    /// Messages that have outlived their session come first among the unclaimed.
    bool any_of_this_session() const {
      for (const UnexpectedMessage* each = claimed.front(); each != nullptr; each = PeerUnexpectedList::next(*each)) {
        if (!each->message.orphaned) return true;
      }
      return !unclaimed.empty() && !unclaimed.back()->message.orphaned;
    }
  };

  /// The record whose payload is coming in.
  struct Arrival {
    enum class Into : std::uint32_t { eager, delivery, access, reply };

    std::uint32_t left = 0;
    std::uint32_t id = 0;  ///< The id of the delivery that the payload goes into, or of our request that it replies to.
    Into into = Into::eager;
  };

  PeerIndex peer{};
  std::uint32_t id = 0;
  bool lent = false;
  bool aborted = false;
  /// Whether the peer has asked us to send only the headers of new messages, because it was dropping their eager parts.
  bool header_only = false;
  std::uint8_t lane = 0;  ///< Which kind of traffic (a lane of record_scheduler.cpp) has the turn to send to this peer.
  std::uint16_t lane_bytes = 0;  ///< The bytes that the present lane has sent since its turn began.
  /// By how many bytes control messages have got ahead of all other records, since their queue was last empty.
  std::uint16_t control_lead = 0;
  std::uint16_t window_used = 0;  ///< How much of `kRmaWindow` our unanswered RMA operations to the peer use.
  std::uint16_t reply_cost = 0;   ///< How much of the peer's `kRmaWindow` our unsent `replies` use.
  Arrival arrival;
  /// The payload bytes that are due to the peer and unsent: of `streaming`, of matched rendezvous messages and of
  /// replies.
  std::uint64_t owed_bytes = 0;
  ControlMessages control_messages;

  Requests requests;
  /// The message whose eager part is partly sent, and must be finished before the next message begins; or null.
  Request* streaming = nullptr;
  /// Our side of backpressure, while the peer has told us to hold our messages. Otherwise null.
  HeldState* held = nullptr;

  ReceiveList posted;   ///< The posted receives that name this peer as their source, in posting order.
  ReceiveList watches;  ///< They are kept apart from `posted`, so that matching never meets one.
  IntrusiveList<Delivery, &Delivery::hook> deliveries;
  Delivery* eager_delivery = nullptr;  ///< The matched message whose eager part is still arriving, or null.
  UnexpectedMessages unexpected;
  /// Our side of backpressure, while we have told the peer to hold its messages. Otherwise null.
  BackpressureState* backpressure = nullptr;

  IncomingRma* incoming = nullptr;  ///< The peer's write or atomic whose bytes are still arriving, or null.
  IntrusiveList<Reply, &Reply::hook> replies;

  /// Whether we keep something for the peer that only the peer, or the end of its session, is sure to release.
  bool keeps_for_peer() const {
    return unexpected.any_of_this_session() || backpressure || incoming || !replies.empty() || arrival.left != 0;
  }
  /// Whether a place is ready for payload that the peer has yet to send.
  bool awaits_payload() const {
    return !deliveries.empty() || unexpected.arriving || incoming || requests.pending[1] != 0;
  }
  bool idle() const {
    return !requests.any() && control_messages.blocks.empty() && posted.empty() && watches.empty() &&
           unexpected.unclaimed.empty() && deliveries.empty() && arrival.left == 0 && unexpected.claimed.empty() &&
           replies.empty() && !incoming && !backpressure && !held && requests.lost_injects == 0 && !aborted &&
           !requests.closing_reported && !requests.peer_is_closing;
  }
};

}  // namespace sennit::messaging
