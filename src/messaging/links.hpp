#pragma once

#include <type_traits>
#include <utility>

#include "messaging/folded_link.hpp"
#include "messaging/slab.hpp"
#include "transport/transport.hpp"

namespace sennit::messaging {

/// Lends each busy peer a link, and leaves the transport its notes. Links beyond `most_open` are folded until they are
/// next needed (journal/crowds.md).
class Links {
 public:
  explicit Links(std::size_t most_open) : most_open_(most_open) {}

  void attach(TransportNotes& transport) { transport_ = &transport; }
  /// Leaves no more notes.
  void detach() { transport_ = nullptr; }

  /// Throws `std::bad_alloc` if the link is folded, none is spare, and memory has run out.
  Link* find(PeerIndex peer) {
    Link* link = find_open(peer);
    return link || folded_count_ == 0 ? link : find_folded(peer);
  }
  /// Returns `look(link)`, or an empty result if the peer has no link. One that is folded stays so.
  template <class Look, class Result = std::invoke_result_t<Look, const Link&>>
  Result inspect(PeerIndex peer, Look look) const {
    if (const Link* link = find_open(peer)) return look(*link);
    return folded_count_ == 0 ? Result{} : inspect_folded(peer, look);
  }
  /// Null if memory has run out. Only for outermost calls, as any other link may be folded afterwards.
  Link* get(PeerIndex peer) {
    Link* link = find_open(peer);
    return link ? link : lend(peer);
  }
  /// Only for outermost calls.
  void fold_surplus() {
    if (links_.lent() > most_open_) [[unlikely]] {
      fold_down();
    }
  }
  /// Takes the link back if nothing is under way. Only for outermost calls, as any link may be gone afterwards.
  void tidy(Link& link) {
    if (link.idle()) take_back(link);
  }

  /// It needs no memory if each visit gives its link back.
  template <class Visit>
  void for_each(Visit visit) {
    links_.for_each(visit);
    for (std::uint32_t peer = 0; folded_count_ != 0; ++peer) {
      if (Link* link = find_folded(PeerIndex{peer})) visit(*link);
    }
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
  Link* find_open(PeerIndex peer) const {
    Link* const* link = by_peer_.find(peer);
    return link ? *link : nullptr;
  }
  bool is_folded(PeerIndex peer) const { return folded_count_ != 0 && folded_.find(peer) && *folded_.find(peer); }
  template <class Look, class Result = std::invoke_result_t<Look, const Link&>>
  [[gnu::noinline, gnu::cold]] Result inspect_folded(PeerIndex peer, Look look) const {
    return is_folded(peer) ? look(copy_of_folded(peer)) : Result{};
  }
  Link copy_of_folded(PeerIndex peer) const;
  [[gnu::noinline, gnu::cold]] Link* find_folded(PeerIndex peer);
  Link* lend(PeerIndex peer);
  Link* open(PeerIndex peer);
  [[gnu::noinline, gnu::cold]] void unfold_into(Link& link);
  [[gnu::noinline, gnu::cold]] void fold_down();
  void fold(Link& link);
  void take_back(Link& link);

  PerPeer<Link*> by_peer_;
  Slab<Link> links_;
  std::size_t most_open_;
  std::size_t folded_count_ = 0;
  PerPeer<FoldedLink> folded_;
  std::uint32_t next_to_fold_ = 0;  ///< A slot. They take turns.
  TransportNotes* transport_ = nullptr;
  bool transmit_due_ = false;
};

}  // namespace sennit::messaging
