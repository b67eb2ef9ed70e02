#include "messaging/transfer/rendezvous_receiver.hpp"

#include "base/assert.hpp"

namespace sennit::messaging {

void RendezvousReceiver::begin_in_steps(PeerState& peer_state, Receive& receive, const MessageHeader& message,
                                        ConstBytes first) {
  const Receives::Share share = receives_.assign(receive, message);
  first = first.first(std::min<std::uint64_t>(first.size(), share.size));
  receive.buffer.write(share.start, first);
  if (first.size() == share.size) return finish(peer_state, receive, message, share);

  Delivery* delivery = slab_.take();
  if (delivery == nullptr) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return receives_.conclude(receive, message, {share.start, first.size()},
                              {Errc::out_of_resources, Outcome::may_have_happened});
  }
  *delivery = {{}, message, &receive, share.start, share.size, first.size(), delivery->id, true};
  if (peer_state.deliveries.empty()) peer_states_.watch(peer_state);
  peer_state.deliveries.push_back(*delivery);
  if (first.size() < message.eager) peer_state.eager_delivery = delivery;
  if (share.size > message.eager) {
    ++statistics_.messages_pulled;
    control_messages_.urgent(peer_state, ClearToSend{message.id, delivery->id, message.eager, share.size});
  }
}

Delivery* RendezvousReceiver::find_rendezvous(const PeerState& peer_state, std::uint32_t id, std::size_t size) const {
  Delivery* delivery = slab_.find(id);
  if (delivery == nullptr || delivery->message.envelope.peer != peer_state.peer) return nullptr;
  return delivery != peer_state.eager_delivery && size <= delivery->wanted - delivery->filled ? delivery : nullptr;
}

Bytes RendezvousReceiver::landing(const Delivery& delivery) {
  const std::uint64_t eager = delivery.message.eager;
  const std::uint64_t end = delivery.filled < eager ? std::min(eager, delivery.wanted) : delivery.wanted;
  const Bytes piece = delivery.receive->buffer.at(delivery.start + delivery.filled);
  return piece.first(std::min<std::uint64_t>(piece.size(), end - delivery.filled));
}

void RendezvousReceiver::landed(PeerState& peer_state, Delivery& delivery, std::size_t size) {
  delivery.filled += size;
  SENNIT_ASSERT(delivery.filled <= delivery.wanted);
  if (delivery.filled == delivery.wanted) {
    if (delivery.has_gap) return withdrawn(peer_state, delivery);
    finish(peer_state, *delivery.receive, delivery.message, {delivery.start, delivery.wanted});
    remove(peer_state, delivery);
  } else if (delivery.filled == delivery.message.eager) {
    peer_state.eager_delivery = nullptr;
  }
}

void RendezvousReceiver::withdrawn(PeerState& peer_state, Delivery& delivery) {
  control_messages_.urgent(peer_state, Failed{delivery.message.id, Errc::peer_closed, Outcome::may_have_happened});
  receives_.conclude(*delivery.receive, delivery.message, {delivery.start, 0},
                     {Errc::peer_closed, Outcome::may_have_happened});
  ++statistics_.deliveries_broken;
  remove(peer_state, delivery);
}

void RendezvousReceiver::eager_part_withdrawn(PeerState& peer_state) {
  Delivery& delivery = *std::exchange(peer_state.eager_delivery, nullptr);
  if (delivery.wanted <= delivery.message.eager) return withdrawn(peer_state, delivery);
  delivery.message.eager = 0;
}

void RendezvousReceiver::fail_all(PeerState& peer_state, Errc reason) {
  while (Delivery* delivery = peer_state.deliveries.front()) {
    receives_.conclude(*delivery->receive, delivery->message, {delivery->start, delivery->filled},
                       {reason, Outcome::may_have_happened});
    ++statistics_.deliveries_broken;
    remove(peer_state, *delivery);
  }
}

void RendezvousReceiver::finish(PeerState& peer_state, Receive& receive, const MessageHeader& message,
                                Receives::Share share) {
  if (receive.disowned) [[unlikely]] {
    control_messages_.urgent(peer_state, Failed{message.id, Errc::peer_closed, Outcome::may_have_happened});
    return receives_.conclude(receive, message, {}, {Errc::canceled, Outcome::may_have_happened});
  }
  const bool keeps = receive.role <= Role::multi_receive;
  if (keeps && share.size < message.size) [[unlikely]] {
    ++statistics_.messages_truncated;
    if (!message.orphaned) control_messages_.urgent(peer_state, Failed{message.id, Errc::truncated, Outcome::happened});
    return receives_.conclude(receive, message, share, {Errc::truncated, Outcome::happened});
  }
  statistics_.messages_received += keeps;
  if (!message.orphaned) control_messages_.delivery_ack(peer_state, message);
  receives_.conclude(receive, message, share, {});
}

void RendezvousReceiver::remove(PeerState& peer_state, Delivery& delivery) {
  if (peer_state.eager_delivery == &delivery) peer_state.eager_delivery = nullptr;
  peer_state.deliveries.remove(delivery);
  slab_.give_back(delivery);
}

}  // namespace sennit::messaging
