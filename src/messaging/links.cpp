#include "messaging/links.hpp"

namespace sennit::messaging {

void Links::abort(PeerIndex peer, Errc reason) {
  if (Link* link = find(peer); link && std::exchange(link->aborted, true)) return;
  transmit_due_ = true;
  if (transport_) transport_->abort(peer, reason);
}

Link* Links::lend(PeerIndex peer) {
  Link** place = nullptr;
  if (!try_allocating([&] { place = &by_peer_[peer]; })) return nullptr;
  Link* link = links_.take();
  if (link) link->peer = peer;
  return *place = link;
}

// An idle link's lists are empty and its counts are 0, so it is as good as new.
void Links::take_back(Link& link) {
  link.lean = false;
  *by_peer_.find(link.peer) = nullptr;
  links_.give_back(link);
}

}  // namespace sennit::messaging
