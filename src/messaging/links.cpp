#include "messaging/links.hpp"

namespace sennit::messaging {

void Links::abort(PeerIndex peer, Errc reason) {
  if (Link* link = find(peer); link && std::exchange(link->aborted, true)) return;
  transmit_due_ = true;
  if (transport_) transport_->abort(peer, reason);
}

Link Links::copy_of_folded(PeerIndex peer) const {
  Link link = folded_.find(peer)->unfold();
  link.peer = peer;
  return link;
}

Link* Links::find_folded(PeerIndex peer) {
  if (!is_folded(peer)) return nullptr;
  Link* link = open(peer);
  if (link == nullptr) throw std::bad_alloc();
  return link;
}

Link* Links::lend(PeerIndex peer) {
  fold_surplus();
  return open(peer);
}

Link* Links::open(PeerIndex peer) {
  Link** place = nullptr;
  if (!try_allocating([&] { place = &by_peer_[peer]; })) return nullptr;
  Link* link = links_.take();
  if (link == nullptr) return nullptr;
  link->peer = peer;
  if (is_folded(peer)) unfold_into(*link);
  return *place = link;
}

void Links::unfold_into(Link& link) {
  const std::uint32_t id = link.id;
  link = copy_of_folded(link.peer);
  link.id = id;
  link.lent = true;
  folded_[link.peer] = {};
  if (--folded_count_ == 0) folded_ = {};
}

// Without memory, links stay open.
void Links::fold_down() {
  try_allocating([this] {
    while (links_.lent() > most_open_) {
      if (++next_to_fold_ >= links_.slots_in_use()) next_to_fold_ = 0;
      if (Link* link = links_.find_in_slot(next_to_fold_)) fold(*link);
    }
  });
}

void Links::fold(Link& link) {
  folded_[link.peer] = FoldedLink(link);
  ++folded_count_;
  link = {.peer = link.peer, .id = link.id};
  take_back(link);
}

// An idle link's lists are empty and its counts are 0, so it is as good as new.
void Links::take_back(Link& link) {
  link.lean = false;
  *by_peer_.find(link.peer) = nullptr;
  links_.give_back(link);
}

}  // namespace sennit::messaging
