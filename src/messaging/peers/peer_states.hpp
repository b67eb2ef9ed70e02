#pragma once

#include <type_traits>
#include <utility>

#include "messaging/memory/slab.hpp"
#include "messaging/peers/compacted_peer_state.hpp"
#include "transport/transport.hpp"

namespace sennit::messaging {

/// Lends each busy peer a `PeerState` from a pool, and tells the transport which peers need its attention. Peer states
/// beyond `most_expanded` are compacted until they are next needed (journal/busy-peers.md).
class PeerStates {
 public:
  explicit PeerStates(std::size_t most_expanded) : most_expanded_(most_expanded) {}

  void attach(TransportNotes& transport) { transport_ = &transport; }
  /// Disconnects the transport, which is then asked for nothing more.
  void detach() { transport_ = nullptr; }

  /// The peer's state, expanded if it was compacted, or null if it has none. Throws `std::bad_alloc` if memory runs
  /// out.
  PeerState* find(PeerIndex peer) {
    PeerState* peer_state = find_expanded(peer);
    return peer_state || compacted_count_ == 0 ? peer_state : find_compacted(peer);
  }
  /// The same, but null if it is compacted.
  PeerState* find_expanded(PeerIndex peer) const {
    if (latest_ != nullptr && latest_->peer == peer) [[likely]] {
      return latest_;
    }
    const std::uint32_t* place = places_.find(peer);
    return place != nullptr && *place != 0 ? latest_ = &peer_states_.in_slot(*place - 1) : nullptr;
  }
  /// Returns `look(peer_state)`, or an empty result if the peer has no peer state. One that is compacted stays so.
  template <class Look, class Result = std::invoke_result_t<Look, const PeerState&>>
  Result inspect(PeerIndex peer, Look look) const {
    if (const PeerState* peer_state = find_expanded(peer)) return look(*peer_state);
    return compacted_count_ == 0 ? Result{} : inspect_compacted(peer, look);
  }
  /// The peer's state, lent now if it had none; or null if memory has run out. It may compact other peers' states, so
  /// the caller must hold none.
  PeerState* get(PeerIndex peer) {
    PeerState* peer_state = find_expanded(peer);
    return peer_state ? peer_state : lend(peer);
  }
  /// Compacts peer states until at most `most_expanded` are at full size. The caller must hold none.
  void compact_surplus() {
    if (peer_states_.lent() > most_expanded_) [[unlikely]] {
      compact_down();
    }
  }
  /// Takes the peer state back if nothing is under way with the peer. The caller must not use it afterwards.
  void tidy(PeerState& peer_state) {
    if (peer_state.idle()) take_back(peer_state);
  }

  /// Calls `visit(peer_state)` for every peer that has one. Expanding them needs no memory if each visit leaves its own
  /// idle and tidies it.
  template <class Visit>
  void for_each(Visit visit) {
    peer_states_.for_each(visit);
    for (std::uint32_t peer = 0; compacted_count_ != 0; ++peer) {
      if (PeerState* peer_state = find_compacted(PeerIndex{peer})) visit(*peer_state);
    }
  }

  void request_send(const PeerState& peer_state) {
    transmit_due_ = true;
    if (transport_) transport_->request_send(peer_state.peer);
  }
  bool send_now(const PeerState& peer_state, const PushedMessage& message, const PushTerms& terms) {
    transmit_due_ = true;
    return transport_ != nullptr && transport_->send_now(peer_state.peer, message, terms);
  }
  void watch(const PeerState& peer_state) {
    transmit_due_ = true;
    if (transport_) transport_->watch(peer_state.peer);
  }
  /// Asks the transport to abort the session. The peer state stays, and takes no more records, until the session has
  /// ended.
  [[gnu::noinline, gnu::cold]] void abort(PeerIndex peer, Errc reason);
  void doubt_loans(PeerIndex peer) {
    if (transport_) transport_->doubt_loans(peer);
  }
  void loan_lost(PeerIndex peer, std::uint64_t loan) {
    if (transport_) transport_->loan_lost(peer, loan);
  }
  bool is_overdue(PeerIndex peer) { return transport_ != nullptr && transport_->is_overdue(peer); }
  bool take_transmit_due() { return std::exchange(transmit_due_, false); }

 private:
  bool is_compacted(PeerIndex peer) const {
    return compacted_count_ != 0 && compacted_.find(peer) && *compacted_.find(peer);
  }
  template <class Look, class Result = std::invoke_result_t<Look, const PeerState&>>
  [[gnu::noinline, gnu::cold]] Result inspect_compacted(PeerIndex peer, Look look) const {
    return is_compacted(peer) ? look(copy_of_compacted(peer)) : Result{};
  }
  PeerState copy_of_compacted(PeerIndex peer) const;
  [[gnu::noinline, gnu::cold]] PeerState* find_compacted(PeerIndex peer);
  [[gnu::noinline]] PeerState* lend(PeerIndex peer);
  PeerState* open(PeerIndex peer);
  [[gnu::noinline, gnu::cold]] void expand_into(PeerState& peer_state);
  [[gnu::noinline, gnu::cold]] void compact_down();
  void compact(PeerState& peer_state);
  void take_back(PeerState& peer_state);

  /// One more than the slot of each peer's state, or 0. Every peer keeps this for good, so it is no pointer.
  PerPeer<std::uint32_t> places_;
  mutable PeerState* latest_ = nullptr;  ///< The last that was found, since one message asks for it many times.
  Slab<PeerState> peer_states_;
  std::size_t most_expanded_;
  std::size_t compacted_count_ = 0;
  PerPeer<CompactedPeerState> compacted_;
  /// The slot of the peer state that was compacted last. The next is sought after it, round robin.
  std::uint32_t next_to_compact_ = 0;
  TransportNotes* transport_ = nullptr;
  bool transmit_due_ = false;
};

}  // namespace sennit::messaging
