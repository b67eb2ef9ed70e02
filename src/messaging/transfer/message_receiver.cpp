#include "messaging/transfer/message_receiver.hpp"

#include "base/assert.hpp"
#include "base/try_allocating.hpp"

namespace sennit::messaging {

void MessageReceiver::begin_in_steps(PeerState& peer_state, Receive& receive, const MessageHeader& message,
                                     ConstBytes first) {
  const Receives::Share share = receives_.assign(receive, message);
  first = first.first(std::min<std::uint64_t>(first.size(), share.size));
  const bool is_parked = parks_ && share.size != 0;
  const std::size_t placed = is_parked ? 0 : first.size();
  receive.buffer.write(share.start, first.first(placed));
  if (placed == share.size) return finish(peer_state, receive, message, share);

  Delivery* delivery = slab_.take();
  if (delivery == nullptr) {
    peer_states_.abort(peer_state.peer, Errc::out_of_resources);
    return receives_.conclude(receive, message, {share.start, placed},
                              {Errc::out_of_resources, Outcome::may_have_happened});
  }
  *delivery = {{}, message, &receive, share.start, share.size, placed, delivery->id, true};
  if (!waiting_on(peer_state)) peer_states_.watch(peer_state);
  peer_state.deliveries.push_back(*delivery);
  if (first.size() < message.eager) peer_state.eager_delivery = delivery;
  if (share.size > message.eager) {
    ++statistics_.messages_pulled;
    control_messages_.urgent(peer_state, ClearToSend{message.id, delivery->id, message.eager, share.size});
  }
  if (!is_parked) return;
  park(*delivery);
  copy_bytes(delivery->parked, first);
  landed(peer_state, *delivery, first.size());
}

Delivery* MessageReceiver::begin_in_doubt(PeerState& peer_state, Receive& receive, const MessageHeader& message,
                                          ConstBytes bytes) {
  Delivery* doubted = try_allocating([&] { doubted_.try_emplace(peer_state.peer); }) ? slab_.take() : nullptr;
  if (doubted == nullptr) {
    receives_.fail(receive, Errc::out_of_resources);
    return nullptr;
  }
  const Receives::Share share = receives_.assign(receive, message);
  receive.buffer.write(share.start, bytes.first(share.size));
  *doubted = {{}, message, &receive, share.start, share.size, share.size, doubted->id, true};
  doubted->in_doubt = true;
  peer_state.deliveries.push_back(*doubted);
  return doubted;
}

[[gnu::noinline]] void MessageReceiver::heard_from(PeerState& peer_state) {
  if (doubted_.erase(peer_state.peer) == 0) return;
  for (Delivery* next = peer_state.deliveries.front(); next != nullptr;) {
    Delivery& delivery = *std::exchange(next, next->hook.next);
    if (delivery.in_doubt) complete(peer_state, delivery);
  }
}

Delivery* MessageReceiver::find_rendezvous(const PeerState& peer_state, std::uint32_t id, std::size_t size) const {
  Delivery* delivery = slab_.find(id);
  if (delivery == nullptr || delivery->message.envelope.peer != peer_state.peer) return nullptr;
  return delivery != peer_state.eager_delivery && size <= delivery->wanted - delivery->filled ? delivery : nullptr;
}

Bytes MessageReceiver::landing(const Delivery& delivery) {
  const std::uint64_t end = end_of_part(delivery);
  if (delivery.parked) [[unlikely]] {
    return {delivery.parked + (delivery.filled - delivery.parked_from), end - delivery.filled};
  }
  const Bytes piece = delivery.receive->buffer.at(delivery.start + delivery.filled);
  return piece.first(std::min<std::uint64_t>(piece.size(), end - delivery.filled));
}

void MessageReceiver::landed(PeerState& peer_state, Delivery& delivery, std::size_t size) {
  delivery.filled += size;
  SENNIT_ASSERT(delivery.filled <= delivery.wanted);
  if (delivery.filled == delivery.wanted) {
    if (delivery.has_gap) return withdrawn(peer_state, delivery);
    if (!delivery.parked) return complete(peer_state, delivery);
    if (peer_state.eager_delivery == &delivery) peer_state.eager_delivery = nullptr;
    sink_.needs_caller();
  } else if (delivery.filled == delivery.message.eager) {
    peer_state.eager_delivery = nullptr;
  }
}

void MessageReceiver::begin_parking() {
  parks_ = true;
  slab_.for_each([this](Delivery& delivery) {
    if (!delivery.in_doubt) park(delivery);
  });
}

void MessageReceiver::park(Delivery& delivery) {
  const std::uint64_t size = delivery.wanted - delivery.filled;
  delivery.parked = parking_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size)).get();
  delivery.parked_from = delivery.filled;
}

void MessageReceiver::end_parking() {
  if (!std::exchange(parks_, false)) return;
  peer_states_.for_each([this](PeerState& peer_state) {
    for (Delivery* next = peer_state.deliveries.front(); next != nullptr;) {
      Delivery& delivery = *std::exchange(next, next->hook.next);
      if (delivery.in_doubt) continue;
      const ConstBytes parked(std::exchange(delivery.parked, nullptr), delivery.filled - delivery.parked_from);
      if (!delivery.has_gap) delivery.receive->buffer.write(delivery.start + delivery.parked_from, parked);
      if (delivery.filled == delivery.wanted) complete(peer_state, delivery);
    }
    peer_states_.tidy(peer_state);
  });
  parking_.clear();
}

void MessageReceiver::complete(PeerState& peer_state, Delivery& delivery) {
  Receive& receive = *delivery.receive;
  if (receive.role == Role::peek_look || receive.role == Role::peek_claim) [[unlikely]] {
    receives_.conclude(receive, delivery.message, {}, {}, delivery.claim);
  } else {
    finish(peer_state, receive, delivery.message, {delivery.start, delivery.wanted});
  }
  remove(peer_state, delivery);
}

void MessageReceiver::withdrawn(PeerState& peer_state, Delivery& delivery) {
  control_messages_.urgent(peer_state, Failed{delivery.message.id, Errc::peer_closed, Outcome::may_have_happened});
  receives_.conclude(*delivery.receive, delivery.message, {delivery.start, 0},
                     {Errc::peer_closed, Outcome::may_have_happened});
  ++statistics_.deliveries_broken;
  remove(peer_state, delivery);
}

void MessageReceiver::eager_part_withdrawn(PeerState& peer_state) {
  Delivery& delivery = *std::exchange(peer_state.eager_delivery, nullptr);
  if (delivery.wanted <= delivery.message.eager) return withdrawn(peer_state, delivery);
  delivery.message.eager = 0;
}

void MessageReceiver::fail_all(PeerState& peer_state, Errc reason) {
  doubted_.erase(peer_state.peer);
  for (Delivery* next = peer_state.deliveries.front(); next != nullptr;) {
    Delivery* delivery = std::exchange(next, next->hook.next);
    if (delivery->parked && delivery->filled == delivery->wanted && reason != Errc::canceled) {
      delivery->message.orphaned = true;
      continue;
    }
    const std::uint64_t placed = delivery->has_gap ? 0 : delivery->parked ? delivery->parked_from : delivery->filled;
    receives_.conclude(*delivery->receive, delivery->message, {delivery->start, placed},
                       {reason, Outcome::may_have_happened});
    ++statistics_.deliveries_broken;
    remove(peer_state, *delivery);
  }
}

void MessageReceiver::finish(PeerState& peer_state, Receive& receive, const MessageHeader& message,
                             Receives::Share share) {
  if (receive.disowned) [[unlikely]] {
    if (!message.orphaned)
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

void MessageReceiver::remove(PeerState& peer_state, Delivery& delivery) {
  if (peer_state.eager_delivery == &delivery) peer_state.eager_delivery = nullptr;
  peer_state.deliveries.remove(delivery);
  slab_.give_back(delivery);
}

}  // namespace sennit::messaging
