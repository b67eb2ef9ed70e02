// One messenger above two transports: which of them serves each peer.
//
// A peer has one route at a time, chosen when it is first needed and again after each session. Shared memory wins if
// the peer listens there. Only the route's session, or attempt at one, is visible to the client; the other transport's
// is dismissed unheard.
//
// Two endpoints of one machine may still start on different routes, when one was not yet listening as the other
// chose. If both sessions opened, one would have to fail with data in it. So a datagram session is refused, by both
// sides and before it carries anything, whenever the peer can be reached through shared memory. If sessions meet all
// the same, the older is of an incarnation that has ended. See journal/routes.md.
#pragma once

#include <array>
#include <functional>

#include "fabric/progress/transport_poller.hpp"
#include "providers/shm/shm_transport.hpp"
#include "transport/observer.hpp"

namespace sennit::fabric {

enum class Route : std::uint8_t { none, shm, datagram };

class Router final : public TransportNotes {
 public:
  /// Whom a session has opened with, as against the last one at that address.
  enum class Met : std::uint8_t { first, same, successor };
  /// Called after the client has heard that a session has opened.
  using OnOpened = std::function<void(PeerIndex, Met)>;
  /// Called when a transport ends a session or an attempt, while it still knows whom it had met.
  using OnEnded = std::function<void(PeerIndex)>;

  Router(TransportClient& client, const PeerTable& peers, const Address& self, TraceEventObserver& observer,
         OnOpened on_opened, OnEnded on_ended);

  /// The client that the transport of this route must call. It passes on only what concerns the peers that the route
  /// serves.
  TransportClient& gate(Route route) { return gates_[route == Route::datagram ? 1 : 0]; }
  /// Connects the transports. The one for shared memory (given twice) or the one for datagrams may be null.
  void attach(PolledTransport* polled_shm, shm::LocalTransport* locator, PolledTransport* polled_datagrams);

  /// The route in use, or that a session would take now.
  Route route_of(PeerIndex peer) const;
  /// Whether an operation to the peer can be accepted, because a route exists. For a peer that we have met it always
  /// can: its absence is then a failure.
  bool admits(PeerIndex peer) const {
    const Record* record = records_.find(peer);
    return (record != nullptr && (record->route != Route::none || record->last_opened != Route::none)) ||
           datagrams_reach(peer) || has_route(peer);
  }

  void request_send(PeerIndex peer) override {
    PolledTransport* polled = in_use_for(peer);
    if (polled == nullptr || !polled->in_pass()) return note(peer, &TransportNotes::request_send);
    try {
      polled->noted().request_send(peer);
    } catch (const std::bad_alloc&) {
      break_down();
    }
  }
  // A session in shared memory that has not been aborted is the one that serves its peer.
  bool send_now(PeerIndex peer, const PushedMessage& message, const PushTerms& terms) override {
    return locator_ != nullptr && polled_shm_->in_pass() && locator_->send_now(peer, message, terms);
  }
  void watch(PeerIndex peer) override {
    const PolledTransport* polled = in_use_for(peer);
    const bool is_watched =
        polled != nullptr && (polled == polled_shm_ ? locator_->expect(peer) : polled->transport().watching(peer));
    if (!is_watched) note(peer, &TransportNotes::watch);
  }
  void abort(PeerIndex peer, Errc reason) override;
  void doubt_loans(PeerIndex peer) override {
    if (PolledTransport* polled = in_use_for(peer)) polled->noted().doubt_loans(peer);
  }
  void loan_lost(PeerIndex peer, std::uint64_t loan) override {
    if (PolledTransport* polled = in_use_for(peer)) polled->noted().loan_lost(peer, loan);
  }
  bool is_overdue(PeerIndex peer) override;
  /// The route of the last session with the peer, or `none` if there has never been one.
  Route last_opened(PeerIndex peer) const;
  bool has_met(PeerIndex peer) const { return last_opened(peer) != Route::none; }
  /// Whether there is a session with the peer, or an attempt at one.
  bool in_contact(PeerIndex peer) const {
    const Record* record = records_.find(peer);
    return record != nullptr && record->route != Route::none;
  }
  /// Makes sure that no handshake which the peer began before `now` opens a session. Call it only while not
  /// `in_contact`.
  void void_handshakes(PeerIndex peer, Time now) override {
    if (polled_datagrams_ != nullptr) polled_datagrams_->noted().void_handshakes(peer, now);
  }
  /// Call when the peer has a new incarnation, of which the way that the last one ended says nothing.
  void forget_close(PeerIndex peer);

 private:
  struct Record {
    Route route : 2 = Route::none;
    Route last_opened : 2 = Route::none;
    std::uint8_t open : 1 = 0;
    /// One bit for each route whose session we have aborted ourselves, so that its next `session_ended` is not passed
    /// on.
    std::uint8_t dismissed : 2 = 0;
    /// Whether the peer seemed to be on this machine when its route was chosen, and so may yet listen in shared memory.
    std::uint8_t may_turn_local : 1 = 0;
  };
  static_assert(sizeof(Record) == 1);

  /// Lets a transport reach the client only about the peers that it serves.
  class Gate final : public TransportClient {
   public:
    Gate(Router& router, Route route) : router_(router), client_(router.client_), route_(route) {}

    // A session that does not serve its peer has been dismissed, and so aborted.
    TransportClient& record_handler() override { return client_; }
    CallerState caller_state() const override { return client_.caller_state(); }
    Backlog backlog(PeerIndex peer) const override { return serves(peer) ? client_.backlog(peer) : Backlog{}; }
    bool next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) override {
      return serves(peer) && client_.next_record(peer, payload_room, record);
    }
    void released(std::uint64_t loan) override { client_.released(loan); }
    void record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size, ConstBytes first) override {
      // In parts, as the caller wrote it: one wide load would have to wait for both stores to finish.
      if (serves(peer)) client_.record_arrived(peer, header, payload_size, {first.data(), first.size()});
    }
    Landing landing(PeerIndex peer) override {
      return serves(peer) ? client_.landing(peer) : Landing{.size = kMaxRecordPayload};
    }
    void landed(PeerIndex peer, std::size_t size) override {
      if (serves(peer)) client_.landed(peer, size);
    }
    void payload_lost(PeerIndex peer) override {
      if (serves(peer)) client_.payload_lost(peer);
    }
    Intake intake(PeerIndex peer) const override { return client_.intake(peer); }
    bool waiting_on(PeerIndex peer) const override { return serves(peer) && client_.waiting_on(peer); }
    bool has_met(PeerIndex peer) const override { return router_.has_met(peer); }
    bool may_turn_local(PeerIndex peer) const override { return router_.may_turn_local(peer); }
    bool session_lapsed(PeerIndex peer, bool was_awaited) override {
      return serves(peer) && client_.session_lapsed(peer, was_awaited);
    }
    void session_opened(PeerIndex peer, bool new_incarnation) override {
      router_.opened(peer, route_, new_incarnation);
    }
    void session_ended(PeerIndex peer, Errc reason) override { router_.ended(peer, route_, reason); }

   private:
    bool serves(PeerIndex peer) const {
      const Record* record = router_.records_.find(peer);
      return record != nullptr && record->route == route_;
    }

    Router& router_;
    TransportClient& client_;
    const Route route_;
  };

  PolledTransport& transport_of(Route route) const { return route == Route::shm ? *polled_shm_ : *polled_datagrams_; }
  PolledTransport* in_use_for(PeerIndex peer) const {
    const Record* record = records_.find(peer);
    return record != nullptr && record->route != Route::none ? &transport_of(record->route) : nullptr;
  }
  [[gnu::noinline]] void note(PeerIndex peer, void (TransportNotes::*leave)(PeerIndex));
  /// Makes a transport fail at its next turn, after memory ran out in a note. The client that left the note could not
  /// cope with an exception.
  [[gnu::cold]] void break_down() { (polled_shm_ != nullptr ? polled_shm_ : polled_datagrams_)->break_down(); }
  [[gnu::noinline]] bool has_route(PeerIndex peer) const;
  bool may_turn_local(PeerIndex peer) const;
  [[gnu::cold]] Route assign(PeerIndex peer);
  shm::Presence presence_of(PeerIndex peer) const;
  Route route_for(PeerIndex peer, shm::Presence presence) const;
  [[gnu::noinline]] bool datagrams_reach(PeerIndex peer) const;
  bool is_local(PeerIndex peer) const;
  void opened(PeerIndex peer, Route route, bool new_incarnation);
  void ended(PeerIndex peer, Route route, Errc reason);
  /// Whether an attempt that ended for this reason has found nothing at the peer's address.
  bool found_vacant(PeerIndex peer, Errc reason) const;
  void report_end(PeerIndex peer, Errc reason);
  void dismiss(PeerIndex peer, Route route);
  void repeat_notes(PeerIndex peer);

  TransportClient& client_;
  const PeerTable& peers_;
  TraceEventObserver& observer_;
  const Address self_;
  const OnOpened on_opened_;
  const OnEnded on_ended_;
  PolledTransport* polled_shm_ = nullptr;
  PolledTransport* polled_datagrams_ = nullptr;
  shm::LocalTransport* locator_ = nullptr;
  PerPeer<Record> records_;
  PerPeer<bool> closed_in_order_;  ///< Whether the last incarnation that is known of the peer has closed its endpoint.
  std::array<Gate, 2> gates_;
};

}  // namespace sennit::fabric
