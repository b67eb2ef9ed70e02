#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "messaging/matching/receives.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The receiving half of the eager and rendezvous protocols. It places a matched message's eager part in the receive's
/// buffer, and sends a clear-to-send for the rest. Only when the last byte is in place does it complete the receive and
/// queue the delivery ACK that lets the send complete (P1, which libfabric calls `FI_DELIVERY_COMPLETE`).
class MessageReceiver {
 public:
  MessageReceiver(PeerStates& peer_states, ControlMessages& control_messages, Sink& sink, Statistics& statistics,
                  Receives& receives)
      : peer_states_(peer_states),
        control_messages_(control_messages),
        sink_(sink),
        statistics_(statistics),
        receives_(receives) {}

  /// Starts to deliver a message into the receive that it has matched. `first` is as much of its eager part as has
  /// arrived.
  void begin(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes first) {
    if (receive.role != Role::receive || first.size() != message.size || message.size > receive.buffer.size || parks_) {
      return begin_in_steps(peer_state, receive, message, first);
    }
    deliver_whole(peer_state, receive, message, first);
  }
  /// Copies a whole message into a plain receive that has room for it, completes that, and queues the delivery ACK.
  void deliver_whole(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes bytes) {
    if (!message.orphaned) control_messages_.delivery_ack(peer_state, message);
    place_whole(peer_state, receive, message, bytes);
  }
  /// The same without the delivery ACK, for a message whose transport confirms it.
  void place_whole(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes bytes) {
    receive.buffer.write(0, bytes);
    ++statistics_.messages_received;
    receives_.succeed(peer_state, receive, message);
  }

  /// As `begin`, for a receive or peek that wants no more than `bytes`. It completes only at `heard_from`, and fails if
  /// the session ends first. Returns null if memory has run out, and the receive has failed.
  Delivery* begin_in_doubt(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes bytes);
  /// Whether a delivery is in doubt, or has been since its sender was last heard from.
  bool has_doubts() const { return !doubted_.empty(); }
  /// Calls `ask(peer)` once for each sender that is in doubt. It must make the peer send something.
  template <class Ask>
  void ask_doubted(Ask ask) {
    for (auto& [peer, was_asked] : doubted_) {
      if (!std::exchange(was_asked, true)) ask(peer);
    }
  }
  /// Call when a record of the peer's arrives, if `has_doubts`.
  void heard_from(PeerState& peer_state);

  /// The delivery that a `rendezvous_data` record names, or null unless it is this peer's and lacks at least `size`
  /// bytes.
  Delivery* find_rendezvous(const PeerState& peer_state, std::uint32_t id, std::size_t size) const;
  Delivery& get(std::uint32_t id) const { return slab_.in_slot(slot_of(id)); }

  /// Where the part of the message that is arriving ends: the eager part, or else the rest.
  static std::uint64_t end_of_part(const Delivery& delivery) {
    const std::uint64_t eager = delivery.message.eager;
    return delivery.filled < eager ? std::min(eager, delivery.wanted) : delivery.wanted;
  }
  static Bytes landing(const Delivery& delivery);
  void landed(PeerState& peer_state, Delivery& delivery, std::size_t size);

  /// Fails a delivery whose sender has lost the rest of the message.
  void withdrawn(PeerState& peer_state, Delivery& delivery);
  /// The same for `PeerState::eager_delivery`, unless a clear-to-send is still to be answered.
  void eager_part_withdrawn(PeerState& peer_state);
  /// Call when the session ends. A message that is parked whole outlasts it, unless the reason is `canceled`.
  void fail_all(PeerState& peer_state, Errc reason);
  /// Whether a delivery still needs the peer's present session.
  static bool waiting_on(const PeerState& peer_state) {
    const Delivery* each = peer_state.deliveries.front();
    while (each != nullptr && each->message.orphaned) each = each->hook.next;
    return each != nullptr;
  }

  /// From now on no receive's buffer is touched. Messages still match, but their bytes are parked in our own memory.
  void begin_parking();
  /// Moves what is parked into the receives' buffers, and completes those that have all of their message.
  void end_parking();
  bool parks() const { return parks_; }

 private:
  void begin_in_steps(PeerState& peer_state, Receive& receive, const MessageHeader& message, ConstBytes first);
  void finish(PeerState& peer_state, Receive& receive, const MessageHeader& message, Receives::Share share);
  void park(Delivery& delivery);
  void complete(PeerState& peer_state, Delivery& delivery);
  void remove(PeerState& peer_state, Delivery& delivery);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  Sink& sink_;
  Statistics& statistics_;
  Receives& receives_;
  Slab<Delivery> slab_;
  std::map<PeerIndex, bool> doubted_;  ///< The senders of deliveries in doubt, and whether each has been asked.
  bool parks_ = false;
  std::vector<std::unique_ptr<std::byte[]>> parking_;  ///< The memory of parked deliveries, until `end_parking`.
};

}  // namespace sennit::messaging
