#include "messaging/deliveries.hpp"

namespace sennit::messaging {

void Deliveries::begin_in_steps(Link& link, Receive& receive, const Announcement& message, ConstBytes first) {
  const Receives::Share share = receives_.assign(receive, message);
  first = first.first(std::min<std::uint64_t>(first.size(), share.size));
  receive.buffer.write(share.start, first);
  if (first.size() == share.size) return finish(link, receive, message, share);

  Delivery* delivery = slab_.take();
  if (delivery == nullptr) {
    commons_.links.abort(link.peer, Errc::out_of_resources);
    return receives_.conclude(receive, message, {share.start, first.size()},
                              {Errc::out_of_resources, Outcome::may_have_happened});
  }
  *delivery = {{}, message, &receive, share.start, share.size, first.size(), delivery->id, true};
  if (link.deliveries.empty()) commons_.links.watch(link);
  link.deliveries.push_back(*delivery);
  if (first.size() < message.eager) link.eager_delivery = delivery;
  if (share.size > message.eager) {
    ++commons_.statistics.messages_pulled;
    commons_.notices.urgent(link, Pull{message.id, delivery->id, message.eager, share.size});
  }
}

Delivery* Deliveries::find_pulled(const Link& link, std::uint32_t id, std::size_t size) const {
  Delivery* delivery = slab_.find(id);
  if (delivery == nullptr || delivery->message.envelope.peer != link.peer) return nullptr;
  return delivery != link.eager_delivery && size <= delivery->wanted - delivery->filled ? delivery : nullptr;
}

Bytes Deliveries::landing(const Delivery& delivery) {
  const std::uint64_t eager = delivery.message.eager;
  const std::uint64_t end = delivery.filled < eager ? std::min(eager, delivery.wanted) : delivery.wanted;
  const Bytes piece = delivery.receive->buffer.at(delivery.start + delivery.filled);
  return piece.first(std::min<std::uint64_t>(piece.size(), end - delivery.filled));
}

void Deliveries::landed(Link& link, Delivery& delivery, std::size_t size) {
  delivery.filled += size;
  if (delivery.filled == delivery.wanted) {
    finish(link, *delivery.receive, delivery.message, {delivery.start, delivery.wanted});
    remove(link, delivery);
  } else if (delivery.filled == delivery.message.eager) {
    link.eager_delivery = nullptr;
  }
}

void Deliveries::fail_all(Link& link, Errc reason) {
  while (Delivery* delivery = link.deliveries.front()) {
    receives_.conclude(*delivery->receive, delivery->message, {delivery->start, delivery->filled},
                       {reason, Outcome::may_have_happened});
    ++commons_.statistics.deliveries_broken;
    remove(link, *delivery);
  }
}

void Deliveries::finish(Link& link, Receive& receive, const Announcement& message, Receives::Share share) {
  const bool keeps = receive.role <= Role::multi_receive;
  if (keeps && share.size < message.size) [[unlikely]] {
    ++commons_.statistics.messages_truncated;
    commons_.notices.urgent(link, Failed{message.id, Errc::truncated, Outcome::happened});
    return receives_.conclude(receive, message, share, {Errc::truncated, Outcome::happened});
  }
  commons_.statistics.messages_received += keeps;
  commons_.notices.receipt(link, message.id);
  receives_.conclude(receive, message, share, {});
}

void Deliveries::remove(Link& link, Delivery& delivery) {
  if (link.eager_delivery == &delivery) link.eager_delivery = nullptr;
  link.deliveries.remove(delivery);
  slab_.give_back(delivery);
}

}  // namespace sennit::messaging
