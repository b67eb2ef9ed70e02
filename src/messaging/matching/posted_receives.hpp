#pragma once

#include <cstdint>
#include <vector>

#include "messaging/matching/keyed_queues.hpp"
#include "messaging/memory/slab.hpp"
#include "messaging/peers/peer_state.hpp"

namespace sennit::messaging {

/// The receives and peeks that wait for a message, in posting order: a list for each source, and one for any source.
/// Finding a message's receive takes one look-up for each shape of pattern in use, and none if it is near the front.
class PostedReceives {
 public:
  explicit PostedReceives(const Slab<Receive>& receives) : receives_(receives) {}

  // `source` is the peer state of the receive's source, or null for any.

  void add(PeerState* source, Receive& receive) {
    receive.order = next_order_++;
    list_of(source, receive).push_back(receive);
  }
  void remove(PeerState* source, Receive& receive) {
    if (indexed(receive)) unindex(receive);
    list_of(source, receive).remove(receive);
  }

  /// The earliest posted receive that matches this message from the peer, or null.
  Receive* earliest(const PeerState& peer_state, const Envelope& envelope) {
    Receive* oldest = earlier(peer_state.posted.front(), any_source_.front());
    return oldest == nullptr || oldest->pattern.matches(envelope) ? oldest : search(peer_state, envelope);
  }

  /// The oldest receive that names the peer, if none from any source is older and it is in no index; or null.
  Receive* plain_front(const PeerState& peer_state) const {
    Receive* front = peer_state.posted.front();
    return index_.empty() && earlier(front, any_source_.front()) == front ? front : nullptr;
  }
  /// Whether any receive would take a message of this peer's, given the right tag.
  bool any_for(const PeerState& peer_state) const { return !peer_state.posted.empty() || !any_source_.empty(); }
  std::uint64_t next_order() const { return next_order_; }

  /// Calls `visit(receive)`, in posting order and until it returns false, for each receive from this peer or from any
  /// source whose `order` is at least the one given. `visit` may remove the receive that it is given.
  template <class Visit>
  void for_each_from(const PeerState& peer_state, std::uint64_t order, Visit visit) const {
    Receive* named = first_from(peer_state.posted, order);
    Receive* any = first_from(any_source_, order);
    while (Receive* receive = earlier(named, any)) {
      (receive == named ? named : any) = ReceiveList::next(*receive);
      if (!visit(*receive)) return;
    }
  }

 private:
  struct ShapeInUse {
    Shape shape;
    std::size_t receives = 0;
  };

  static Receive* earlier(Receive* a, Receive* b) { return !a || (b && b->order < a->order) ? b : a; }
  static Receive* first_from(const ReceiveList& list, std::uint64_t order);

  ReceiveList& list_of(PeerState* source, const Receive& receive) {
    if (source == nullptr) return any_source_;
    return receive.role == Role::watch ? source->watches : source->posted;
  }
  bool indexed(const Receive& receive) const { return !index_.empty() && index_.contains(slot_of(receive.id)); }

  [[gnu::noinline]] Receive* search(const PeerState& peer_state, const Envelope& envelope);
  Receive* earliest_in(const ReceiveList& list, const Envelope& envelope);
  bool catch_up(const ReceiveList& list);
  void index(const Receive& receive);
  [[gnu::noinline]] void unindex(const Receive& receive);
  Receive* look_up(const Envelope& envelope, bool any_source) const;

  const Slab<Receive>& receives_;
  ReceiveList any_source_;
  std::uint64_t next_order_ = 0;
  /// A hash table of receives by pattern. It holds only the older part of each list, as far as searches have needed.
  KeyedQueues index_;
  std::vector<ShapeInUse> shapes_;
};

}  // namespace sennit::messaging
