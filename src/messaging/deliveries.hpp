#pragma once

#include <cstdint>

#include "messaging/receives.hpp"

namespace sennit::messaging {

/// Gets matched messages into their receives' buffers: takes the eager part, pulls the rest, and only then completes
/// the receive and sends the receipt that lets the send complete (P1).
class Deliveries {
 public:
  Deliveries(Commons& commons, Receives& receives) : commons_(commons), receives_(receives) {}

  /// `first` is what has come of the eager part. If that is not all, the rest is what the peer sends next.
  void begin(Link& link, Receive& receive, const Announcement& message, ConstBytes first) {
    if (receive.role != Role::receive || first.size() != message.size || message.size > receive.buffer.size) {
      return begin_in_steps(link, receive, message, first);
    }
    deliver_whole(link, receive, message, first);
  }
  /// The commonest case: all of the message is here, and a plain receive has room for it.
  void deliver_whole(Link& link, Receive& receive, const Announcement& message, ConstBytes bytes) {
    receive.buffer.write(0, bytes);
    ++commons_.statistics.messages_received;
    commons_.notices.receipt(link, message.id);
    receives_.succeed(link, receive, message);
  }

  /// The delivery that a `pulled` record names, if it is the peer's and lacks at least `size` pulled bytes.
  Delivery* find_pulled(const Link& link, std::uint32_t id, std::size_t size) const;
  Delivery& get(std::uint32_t id) const { return slab_.in_slot(slot_of(id)); }

  static Bytes landing(const Delivery& delivery);
  void landed(Link& link, Delivery& delivery, std::size_t size);

  void fail_all(Link& link, Errc reason);

 private:
  void begin_in_steps(Link& link, Receive& receive, const Announcement& message, ConstBytes first);
  void finish(Link& link, Receive& receive, const Announcement& message, Receives::Share share);
  void remove(Link& link, Delivery& delivery);

  Commons& commons_;
  Receives& receives_;
  Slab<Delivery> slab_;
};

}  // namespace sennit::messaging
