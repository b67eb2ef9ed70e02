#pragma once

#include <utility>

#include "messaging/link.hpp"
#include "messaging/slab.hpp"
#include "transport/transport.hpp"

namespace sennit::messaging {

/// Lends each busy peer a link, and leaves the transport its notes.
class Links {
 public:
  void attach(TransportNotes& transport) { transport_ = &transport; }
  /// Leaves no more notes.
  void detach() { transport_ = nullptr; }

  Link* find(PeerIndex peer) const {
    Link* const* link = by_peer_.find(peer);
    return link ? *link : nullptr;
  }
  /// Null if memory has run out.
  Link* get(PeerIndex peer) {
    Link* link = find(peer);
    return link ? link : lend(peer);
  }
  /// Takes the link back if nothing is under way. Only for outermost calls, as any link may be gone afterwards.
  void tidy(Link& link) {
    if (link.idle()) take_back(link);
  }

  template <class Visit>
  void for_each(Visit visit) const {
    links_.for_each(visit);
  }

  void request_send(const Link& link) {
    transmit_due_ = true;
    if (transport_) transport_->request_send(link.peer);
  }
  void watch(const Link& link) {
    transmit_due_ = true;
    if (transport_) transport_->watch(link.peer);
  }
  /// Gives the session up. Its state stays, untouched by the peer, until the transport says that it has ended.
  void abort(PeerIndex peer, Errc reason);
  bool take_transmit_due() { return std::exchange(transmit_due_, false); }

 private:
  Link* lend(PeerIndex peer);
  void take_back(Link& link);

  PerPeer<Link*> by_peer_;
  Slab<Link> links_;
  TransportNotes* transport_ = nullptr;
  bool transmit_due_ = false;
};

}  // namespace sennit::messaging
