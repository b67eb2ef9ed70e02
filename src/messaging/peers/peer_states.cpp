#include "messaging/peers/peer_states.hpp"

#include "base/assert.hpp"

namespace sennit::messaging {

void PeerStates::abort(PeerIndex peer, Errc reason) {
  if (PeerState* peer_state = find(peer); peer_state && std::exchange(peer_state->aborted, true)) return;
  transmit_due_ = true;
  if (transport_) transport_->abort(peer, reason);
}

PeerState PeerStates::copy_of_compacted(PeerIndex peer) const {
  PeerState peer_state = compacted_.find(peer)->expand();
  peer_state.peer = peer;
  return peer_state;
}

PeerState* PeerStates::find_compacted(PeerIndex peer) {
  if (!is_compacted(peer)) return nullptr;
  PeerState* peer_state = open(peer);
  if (peer_state == nullptr) throw std::bad_alloc();
  return peer_state;
}

PeerState* PeerStates::lend(PeerIndex peer) {
  compact_surplus();
  return open(peer);
}

PeerState* PeerStates::open(PeerIndex peer) {
  std::uint32_t* place = nullptr;
  if (!try_allocating([&] { place = &places_[peer]; })) return nullptr;
  PeerState* peer_state = peer_states_.take();
  if (peer_state == nullptr) return nullptr;
  peer_state->peer = peer;
  if (is_compacted(peer)) expand_into(*peer_state);
  *place = slot_of(peer_state->id) + 1;
  return latest_ = peer_state;
}

void PeerStates::expand_into(PeerState& peer_state) {
  SENNIT_ASSERT(compacted_count_ != 0);
  const std::uint32_t id = peer_state.id;
  peer_state = copy_of_compacted(peer_state.peer);
  peer_state.id = id;
  peer_state.lent = true;
  compacted_[peer_state.peer] = {};
  if (--compacted_count_ == 0) compacted_ = {};
}

// Without memory, peer states stay expanded.
void PeerStates::compact_down() {
  try_allocating([this] {
    while (peer_states_.lent() > most_expanded_) {
      if (++next_to_compact_ >= peer_states_.slots_in_use()) next_to_compact_ = 0;
      if (PeerState* peer_state = peer_states_.find_in_slot(next_to_compact_)) compact(*peer_state);
    }
  });
}

void PeerStates::compact(PeerState& peer_state) {
  SENNIT_ASSERT(!is_compacted(peer_state.peer));
  compacted_[peer_state.peer] = CompactedPeerState(peer_state);
  ++compacted_count_;
  peer_state = {.peer = peer_state.peer, .id = peer_state.id, .lent = true};
  take_back(peer_state);
}

// An idle peer state's lists are empty and its counts are 0, so it is as good as new.
void PeerStates::take_back(PeerState& peer_state) {
  peer_state.header_only = false;
  *places_.find(peer_state.peer) = 0;
  latest_ = nullptr;
  peer_states_.give_back(peer_state);
}

}  // namespace sennit::messaging
