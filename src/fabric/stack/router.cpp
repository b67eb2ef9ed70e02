#include "fabric/stack/router.hpp"

#include "base/clock.hpp"

namespace sennit::fabric {
namespace {

constexpr std::uint8_t bit(Route route) { return static_cast<std::uint8_t>(route); }

}  // namespace

Router::Router(TransportClient& client, const PeerTable& peers, const Address& self, TraceEventObserver& observer,
               OnOpened on_opened, OnEnded on_ended)
    : client_(client),
      peers_(peers),
      observer_(observer),
      self_(self),
      on_opened_(std::move(on_opened)),
      on_ended_(std::move(on_ended)),
      gates_{Gate(*this, Route::shm), Gate(*this, Route::datagram)} {}

void Router::attach(PolledTransport* polled_shm, shm::LocalTransport* locator, PolledTransport* polled_datagrams) {
  polled_shm_ = polled_shm;
  locator_ = locator;
  polled_datagrams_ = polled_datagrams;
}

Route Router::route_of(PeerIndex peer) const {
  if (const Record* record = records_.find(peer); record && record->route != Route::none) return record->route;
  return route_for(peer, presence_of(peer));
}

shm::Presence Router::presence_of(PeerIndex peer) const {
  return locator_ != nullptr ? locator_->locate(peer) : shm::Presence::absent;
}

Route Router::route_for(PeerIndex peer, shm::Presence presence) const {
  if (presence == shm::Presence::ours) return Route::shm;
  if (datagrams_reach(peer)) return Route::datagram;
  return presence == shm::Presence::foreign ? Route::shm : Route::none;
}

bool Router::has_route(PeerIndex peer) const try {
  return route_of(peer) != Route::none;
} catch (const std::bad_alloc&) {
  return true;  // The operation's note will ask again, and can report the shortage.
}

Route Router::last_opened(PeerIndex peer) const {
  const Record* record = records_.find(peer);
  return record != nullptr ? record->last_opened : Route::none;
}

bool Router::may_turn_local(PeerIndex peer) const {
  const Record* record = records_.find(peer);
  return record != nullptr && record->may_turn_local != 0;
}

Route Router::assign(PeerIndex peer) {
  Record& record = records_[peer];
  const shm::Presence presence = presence_of(peer);
  const bool on_this_machine = presence != shm::Presence::absent || peers_.address_of(peer).ip == self_.ip;
  record.may_turn_local = locator_ != nullptr && on_this_machine;
  const Route route = route_for(peer, presence);
  if (route != Route::none) return record.route = route;
  // A note cannot be refused. Without a route it goes to a transport that will end the attempt with an error.
  return record.route = polled_shm_ != nullptr ? Route::shm : Route::datagram;
}

bool Router::datagrams_reach(PeerIndex peer) const {
  return polled_datagrams_ != nullptr && peers_.address_of(peer).is_ipv4() == self_.is_ipv4();
}

bool Router::is_local(PeerIndex peer) const { return presence_of(peer) == shm::Presence::ours; }

void Router::note(PeerIndex peer, void (TransportNotes::*leave)(PeerIndex)) try {
  PolledTransport* polled = in_use_for(peer);
  ((polled != nullptr ? *polled : transport_of(assign(peer))).noted().*leave)(peer);
} catch (const std::bad_alloc&) {
  break_down();
}

void Router::abort(PeerIndex peer, Errc reason) try {
  if (PolledTransport* polled = in_use_for(peer)) polled->noted().abort(peer, reason);
} catch (const std::bad_alloc&) {
  break_down();
}

bool Router::is_overdue(PeerIndex peer) {
  const PolledTransport* polled = in_use_for(peer);
  return polled != nullptr && polled->transport().is_overdue_at(peer, coarse_now());
}

void Router::opened(PeerIndex peer, Route route, bool new_incarnation) {
  Record& record = records_[peer];
  record.dismissed &= ~bit(route);
  if (route == Route::datagram && is_local(peer)) {
    dismiss(peer, Route::datagram);
    if (record.route == Route::shm) return;
    record.route = Route::shm;
    watch(peer);  // Even with nothing pending: the peer may be unable to start a session there itself.
    return repeat_notes(peer);
  }
  if (record.route != route && record.open != 0) {
    // A connection may wait in shared memory long after its maker has died.
    if (route == Route::shm && !is_local(peer)) return dismiss(peer, Route::shm);
    dismiss(peer, record.route);
    record.route = route;
    report_end(peer, Errc::peer_restarted);
  } else if (record.route != route && record.route != Route::none) {
    dismiss(peer, record.route);
  }
  const bool is_first = record.last_opened == Route::none;
  new_incarnation |= !is_first && record.last_opened != route;
  record.route = record.last_opened = route;
  record.open = 1;
  forget_close(peer);
  observer_.noticed(TraceEvent::session_opened, peer, 0);
  client_.session_opened(peer, new_incarnation);
  on_opened_(peer, is_first ? Met::first : new_incarnation ? Met::successor : Met::same);
  repeat_notes(peer);
}

void Router::ended(PeerIndex peer, Route route, Errc reason) {
  on_ended_(peer);
  Record& record = records_[peer];
  const bool our_doing = (record.dismissed & bit(route)) != 0;
  record.dismissed &= ~bit(route);
  if (record.route != route) return;
  if (our_doing) return repeat_notes(peer);  // They were meant for a new session, and went with the old.
  record.route = Route::none;
  const bool refused_for_shm = record.open == 0 && route == Route::datagram && reason == Errc::session_reset;
  if (refused_for_shm && is_local(peer)) return repeat_notes(peer);
  record.open = 0;
  // With a network to hand, shared memory was chosen only because the peer was there a moment ago.
  const bool vanished = route == Route::shm && reason == Errc::no_route && datagrams_reach(peer);
  report_end(peer, vanished ? Errc::peer_exited : reason);
}

bool Router::found_vacant(PeerIndex peer, Errc reason) const {
  return reason == Errc::peer_exited || (reason == Errc::peer_unreachable && polled_datagrams_ != nullptr &&
                                         polled_datagrams_->noted().seems_vacant(peer, now()));
}

void Router::report_end(PeerIndex peer, Errc reason) {
  // An address that is found vacant after an orderly close shows nothing new. Mere silence may be a successor's.
  if (reason == Errc::peer_closed) closed_in_order_[peer] = true;
  if (const bool* closed = closed_in_order_.find(peer); closed != nullptr && *closed && found_vacant(peer, reason))
    reason = Errc::peer_closed;
  observer_.noticed(TraceEvent::session_ended, peer, std::uint64_t(reason));
  client_.session_ended(peer, reason);
}

void Router::forget_close(PeerIndex peer) {
  if (bool* closed = closed_in_order_.find(peer)) *closed = false;
}

void Router::dismiss(PeerIndex peer, Route route) {
  records_[peer].dismissed |= bit(route);
  transport_of(route).noted().abort(peer, Errc::session_reset);
}

void Router::repeat_notes(PeerIndex peer) {
  if (client_.backlog(peer).bytes != 0) {
    request_send(peer);
  } else if (client_.waiting_on(peer)) {
    watch(peer);
  }
}

}  // namespace sennit::fabric
