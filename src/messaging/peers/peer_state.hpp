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
  urgent,      ///< Anything else.
};

/// One record's worth of control messages.
struct ControlMessageBlock {
  ListHook<ControlMessageBlock> hook;
  std::size_t size = 0;
  std::uint32_t id = 0;
  bool lent = false;
  std::uint8_t answers = 0;  ///< How many of them answer RMA operations.
  std::array<std::byte, kMaxRecordHeader> header;
};

/// The bytes that a peer's read or long fetching atomic is owed.
struct Reply {
  ListHook<Reply> hook;
  Buffer result;  ///< An atomic's. Empty for a read.
  RegionKey key{};
  std::uint64_t serial = 0;
  std::uint64_t offset = 0;  ///< Of the next byte, in the region or the result.
  std::uint64_t left = 0;
  std::uint32_t request = 0;  ///< The peer's id.
  std::uint32_t loans = 0;
  std::uint32_t id = 0;
  bool lent = false;
};

struct PeerState {
  struct Requests {
    /// What the quotas count, apart for messages and RMA operations so that a flood of one does not shut out the other.
    struct Usage {
      std::uint32_t count = 0;
      std::uint32_t copied_bytes = 0;
    };

    std::array<RequestList, static_cast<std::size_t>(Stage::orphaned)> lists;
    std::array<Usage, 2> usage;      ///< By `is_rma`.
    std::uint64_t queued_bytes = 0;  ///< What the `queued` would put on the wire unasked.
    std::uint64_t rma_bytes = 0;     ///< The same for those in `Stage::rma`.
    std::uint32_t started = 0;       ///< Not fenced, and not complete.
    std::uint32_t lost_injects = 0;  ///< For the event at the session's end.

    RequestList& operator[](Stage stage) { return lists[static_cast<std::size_t>(stage)]; }
    const RequestList& operator[](Stage stage) const { return lists[static_cast<std::size_t>(stage)]; }
    bool any() const { return (usage[0].count | usage[1].count) != 0; }
  };

  struct ControlMessages {
    IntrusiveList<ControlMessageBlock, &ControlMessageBlock::hook> blocks;
    std::uint32_t block_count = 0;
    std::uint16_t answers = 0;
    Urgency urgency = Urgency::deferrable;  ///< The greatest among them.
    std::uint8_t singles = 0;               ///< The bits of `ControlMessages::once`.
  };

  struct UnexpectedMessages {
    PeerUnexpectedList unclaimed;
    PeerUnexpectedList claimed;
    UnexpectedMessage* arriving = nullptr;  ///< Takes the eager bytes that come next.
    std::uint64_t bytes = 0;
    std::uint64_t headers = 0;  ///< Unclaimed, and set aside for a `ResendHeaders`.
  };

  /// The record whose payload is coming in.
  struct Arrival {
    enum class Into : std::uint32_t { eager, delivery, access, reply };

    std::uint32_t left = 0;
    std::uint32_t id = 0;  ///< Of the delivery, or of the request that is replied to.
    Into into = Into::eager;
  };

  PeerIndex peer{};
  std::uint32_t id = 0;
  bool lent = false;
  bool aborted = false;
  bool header_only = false;       ///< The peer has advised us to leave out eager parts.
  std::uint8_t lane = 0;          ///< Whose turn it is to send,
  std::uint32_t lane_bytes = 0;   ///< and what it has sent in this turn.
  std::uint16_t window_used = 0;  ///< By our RMA operations.
  std::uint16_t reply_cost = 0;   ///< What `replies` use of the peer's window.
  Arrival arrival;
  std::uint64_t owed_bytes = 0;  ///< Unsent bytes of `streaming`, of rendezvous messages and of replies.
  ControlMessages control_messages;

  Requests requests;
  Request* streaming = nullptr;  ///< The message whose eager part is being sent.
  HeldState* held = nullptr;     ///< Set while the peer makes us hold messages.

  ReceiveList posted;  ///< Those that name this peer.
  IntrusiveList<Delivery, &Delivery::hook> deliveries;
  Delivery* eager_delivery = nullptr;  ///< Takes the eager bytes that come next.
  UnexpectedMessages unexpected;
  BackpressureState* backpressure = nullptr;  ///< Set while we make the peer hold messages.

  IncomingRma* incoming = nullptr;  ///< The peer's write or atomic whose bytes are coming.
  IntrusiveList<Reply, &Reply::hook> replies;

  /// Whether we keep something for the peer that only the peer, or the end of its session, is sure to release.
  bool keeps_for_peer() const {
    return !unexpected.unclaimed.empty() || !unexpected.claimed.empty() || backpressure || incoming ||
           !replies.empty() || arrival.left != 0;
  }
  bool idle() const {
    return !requests.any() && control_messages.blocks.empty() && posted.empty() && unexpected.unclaimed.empty() &&
           deliveries.empty() && arrival.left == 0 && unexpected.claimed.empty() && replies.empty() && !incoming &&
           !backpressure && !held && requests.lost_injects == 0 && !aborted;
  }
};

}  // namespace sennit::messaging
