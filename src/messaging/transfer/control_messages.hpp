#pragma once

#include <cstddef>

#include "messaging/peers/peer_states.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging {

/// Each peer's queue of control messages: delivery ACKs, clear-to-sends, RMA responses and backpressure. They go ahead
/// of other records, many to a record, and in the order in which they were queued, which backpressure relies on.
///
/// Queueing cannot fail: if there is no memory for a control message, the session is aborted instead.
class ControlMessages {
 public:
  ControlMessages(PeerStates& peer_states, std::size_t max_blocks_per_peer)
      : peer_states_(peer_states), max_blocks_(max_blocks_per_peer) {}

  /// Queues the delivery ACK that tells the sender that its message is in a receive's buffer.
  void delivery_ack(PeerState& peer_state, const MessageHeader& message) {
    const Urgency urgency = message.awaited == Awaited::no ? Urgency::deferrable : Urgency::awaited;
    PeerState::ControlMessages& queued = peer_state.control_messages;
    // The transport has been asked to come for the others, so it need not be asked again unless this is more urgent.
    if (ControlMessageBlock* last = queued.blocks.back();
        last && last->size + 1 + sizeof(Done) <= kMaxRecordHeader && urgency <= queued.urgency) {
      append_to(*last, Done{message.id}, {});
    } else if (queue(peer_state, Done{message.id}, {})) {
      queued.urgency = std::max(queued.urgency, urgency);
    }
  }

  /// Makes the peer's queued delivery ACKs urgent, because the peer has begun to wait for them.
  void expedite(PeerState& peer_state) {
    if (peer_state.control_messages.blocks.empty()) return;
    peer_state.control_messages.urgency = Urgency::urgent;
    peer_states_.request_send(peer_state);
  }

  template <class ControlMessage>
  void urgent(PeerState& peer_state, const ControlMessage& control_message) {
    if (queue(peer_state, control_message, {})) peer_state.control_messages.urgency = Urgency::urgent;
  }

  /// Queues the response to a peer's RMA operation. It counts against that peer's window until it has been sent.
  template <class ControlMessage>
  void answer(PeerState& peer_state, const ControlMessage& control_message, ConstBytes tail = {}) {
    if (ControlMessageBlock* block = queue(peer_state, control_message, tail)) {
      peer_state.control_messages.urgency = Urgency::urgent;
      ++peer_state.control_messages.answers;
      ++block->answers;
    }
  }

  /// Tells the peer whether to leave out eager parts, unless advice is queued already. If that turns out wrong, the
  /// next message causes more.
  void advise(PeerState& peer_state, bool header_only) { once(peer_state, kAdvice, EagerAdvice{header_only}); }
  /// Tells the peer to leave out the rest of this message's eager part.
  void skip(PeerState& peer_state, std::uint32_t message_id) {
    peer_state.control_messages.singles |= kSkip;
    urgent(peer_state, SkipEager{message_id});
  }
  static bool has_skip(const PeerState& peer_state) { return (peer_state.control_messages.singles & kSkip) != 0; }
  /// Tells the peer that we wait for the delivery ACKs of all that we have sent, unless a `Flush` is queued already.
  void flush(PeerState& peer_state) { once(peer_state, kFlush, Flush{}); }

  static std::uint64_t backlog(const PeerState& peer_state) {
    const ControlMessageBlock* last = peer_state.control_messages.blocks.back();
    return last ? (peer_state.control_messages.block_count - 1) * kMaxRecordHeader + last->size : 0;
  }
  /// Moves the peer's oldest block of control messages into a record. The queue must not be empty.
  void next_record(PeerState& peer_state, OutRecord& record);
  /// The header that `next_record` would give, or nothing if the queue is empty. If it is sent by other means, call
  /// `pop`.
  static ConstBytes front(const PeerState& peer_state) {
    const ControlMessageBlock* block = peer_state.control_messages.blocks.front();
    return block ? ConstBytes(block->header.data(), block->size) : ConstBytes();
  }
  void pop(PeerState& peer_state) {
    ControlMessageBlock& block = *peer_state.control_messages.blocks.pop_front();
    peer_state.control_messages.answers -= block.answers;
    if (--peer_state.control_messages.block_count == 0) peer_state.control_messages = {};
    blocks_.give_back(block);
  }
  void drop_all(PeerState& peer_state);

 private:
  static constexpr std::uint8_t kAdvice = 1, kFlush = 2, kSkip = 4;

  /// Queues the control message unless one of its kind has been queued since the queue was last empty.
  template <class ControlMessage>
  void once(PeerState& peer_state, std::uint8_t bit, const ControlMessage& control_message) {
    std::uint8_t& singles = peer_state.control_messages.singles;
    if ((std::exchange(singles, singles | bit) & bit) == 0) urgent(peer_state, control_message);
  }

  template <class ControlMessage>
  ControlMessageBlock* queue(PeerState& peer_state, const ControlMessage& control_message, ConstBytes tail) {
    const std::size_t size = 1 + sizeof control_message + tail.size();
    ControlMessageBlock* block = peer_state.control_messages.blocks.back();
    if (block == nullptr || block->size + size > kMaxRecordHeader) block = add_block(peer_state);
    if (block == nullptr) return nullptr;
    append_to(*block, control_message, tail);
    peer_states_.request_send(peer_state);
    return block;
  }

  template <class ControlMessage>
  static void append_to(ControlMessageBlock& block, const ControlMessage& control_message, ConstBytes tail) {
    std::byte* at = block.header.data() + block.size;
    block.size += 1 + sizeof control_message + tail.size();
    store(at, ControlMessage::kKind);
    store(at + 1, control_message);
    copy_bytes(at + 1 + sizeof control_message, tail);
  }

  ControlMessageBlock* add_block(PeerState& peer_state);

  PeerStates& peer_states_;
  Slab<ControlMessageBlock> blocks_;
  std::size_t max_blocks_;
};

}  // namespace sennit::messaging
