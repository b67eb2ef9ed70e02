// The paths layer: which flow, adapter or detour a packet takes. It lies between reliability and the datagram provider.
// To reliability a path is only another way to lose packets, so no promise depends on anything here.
//
// Reliability asks for a departure before it sends to a peer, says when a peer has answered, and hands over envelopes
// that arrive. A peer that answers on its default path has no state here. docs/paths.md describes the whole.
#pragma once

#include <memory>
#include <optional>

#include "base/earliest.hpp"
#include "paths/feature_validation.hpp"
#include "paths/path_search.hpp"
#include "paths/path_validation.hpp"
#include "paths/relay.hpp"

namespace sennit::paths {

/// What reliability is about to send to one peer.
struct Turn {
  /// Whether the peer has been silent and must answer this at once, so that a search may begin.
  bool is_probe = false;
  bool is_first = false;  ///< Whether these are the packets that open a session.
  std::size_t bytes = 0;
  bool is_bulk = false;  ///< Whether it is a large burst, which may go by any of the adapters.
  /// Whether the peer can tell who sent it only from its source address, so that another port or adapter needs an
  /// envelope.
  bool needs_source = false;
  std::size_t bytes_in_flight = 0;
  bool retransmits = false;  ///< Whether it repeats data. `bytes` counts only what is new.
  /// How often in a row the oldest data that is in flight has been lost, or has drawn no answer.
  int losses = 0;
};

/// A packet that came in an envelope, and who sent it.
struct Unwrapped {
  Address source;
  Bytes packet;
};

/// How a peer is reached, for people.
struct PathReport {
  Path path;
  bool searching = false;
  /// How many pairs of adapters lead to the peer, and how many of them answer. Known only while bulk is being sent.
  std::size_t adapter_pairs = 1, adapter_pairs_up = 1;
};

class Paths {
 public:
  Paths(Client& client, Statistics& statistics, const Secret& job_key, const Options& options);

  Departure depart(const Address& peer, const Turn& turn, Time now) {
    const bool all_is_well = !turn.is_probe && turn.losses == 0 && ecn_.allows_all() && offload_.allows_all();
    if (all_is_well && !turn.is_first && peers_.empty()) [[likely]] {
      return {.to = peer, .ecn = turn.bytes != 0};
    }
    return depart_with_care(peer, turn, now);
  }
  /// Whether the peer's bulk may go by lanes, which know no envelopes, and send whole bursts.
  bool may_spread(const Address& peer) const { return offload_.allows(peer) && !on_detour(peer); }
  /// The adapter and flow for one burst on a lane, in a turn whose departure is `main`.
  Departure spread(const Address& peer, const Departure& main, std::size_t bytes, Time now);
  /// Call when the peer has answered a packet for the first time, which shows that its present path works.
  [[gnu::noinline]] void answered(const Address& peer, Time now);
  /// Whether the peer's bulk may come by several adapters, and so out of order.
  bool may_stripe(const Address& peer) const { return !peers_.empty() && peers_.has_several_pairs(peer); }
  /// Whether the peer is reached at its own address, with ECN and offload.
  bool is_plain(const Address& peer) const {
    return is_on_default_path(peer) && ecn_.allows(peer) && offload_.allows(peer);
  }
  bool is_on_default_path(const Address& peer) const { return peers_.empty() || peers_.route(peer) == nullptr; }
  /// How to send data on the default path, whatever the peer's own is.
  Departure plain_departure(const Address& peer) const {
    return {.to = peer, .ecn = ecn_.allows(peer), .offload = offload_.allows(peer)};
  }
  bool on_detour(const Address& peer) const { return peers_.path_to(peer).relayed; }
  /// When the peer last responded to a trial of the present search, or else when its path was last chosen.
  std::optional<Time> found_at(const Address& peer) const;
  /// Call when a session begins by an introduction, either side's, so that nothing has been answered yet.
  void session_introduced(const Address& peer, Time now) {
    if (!peers_.empty()) leave_other_adapter(peer, now);
  }
  void session_opened(const Address& peer, Time now);
  /// Call when a session, or an attempt at one, is over. It forgets all that was known of the paths to the peer.
  void session_ended(const Address& peer, Time now);
  /// Opens an envelope and acts on it. Returns the packet inside, if there is one for reliability.
  [[gnu::noinline]] std::optional<Unwrapped> take(Bytes bytes, std::uint8_t adapter, Time arrived, Time now);
  /// See `Relay::take_notice`.
  void take_notice(const Address& exited, ConstBytes notice) { relay_.take_notice(exited, notice); }
  /// Whether the start of a packet, as ICMP returns it, is a trial that we have lately sent straight to this peer.
  bool is_own_envelope(Bytes quoted, const Address& peer, Time now) const;
  /// Whether the packet has the same envelope as the last that was opened, as the packets of one burst do.
  bool repeats_last_envelope(ConstBytes bytes) const;

  [[gnu::noinline]] void run_timers(Time now);
  Time next_deadline() const { return earliest(expire_at_, search_.next_deadline(), relay_.next_deadline()); }

  void begin_close() { relay_.begin_close(); }
  bool lingers() const { return relay_.lingers(); }

  MachineNotes& notes() { return notes_; }
  PathReport report(const Address& peer) const;
  std::size_t peers_on_detours() const { return peers_.on_detours(); }

 private:
  [[gnu::noinline]] Departure depart_with_care(const Address& peer, const Turn& turn, Time now);
  void validate_features(const Address& peer, const Turn& turn, Time now);
  Departure choose_departure(const Address& peer, const Turn& turn, Time now);
  Departure depart_striped(const Address& peer, Route& route, std::size_t bytes, Time now);
  const wire::Envelope* open(Bytes bytes);
  /// The path by which an answer to this envelope, which came to `adapter`, goes back.
  Path path_back(const wire::Envelope& envelope, std::uint8_t adapter) const;
  /// When an envelope was last sealed or opened, or a route used.
  Time active_at() const { return std::max(noted_activity_at_, sender_.wrapped_at()); }
  void leave_other_adapter(const Address& peer, Time now);
  void announce_adapters(const Address& peer, Time now);
  void send_adapter_list(const Address& peer, wire::Envelope::Step step, Time now);
  void take_adapter_list(const wire::Envelope& envelope, ConstBytes body, Time now);
  /// Makes sure that the timer runs which expires unused routes.
  void note_activity(Time now);

  Client& client_;
  Statistics& statistics_;
  const Options options_;
  const wire::EnvelopeKey key_;
  MachineNotes notes_{options_.open_shared_notes};
  const std::unique_ptr<RelayPool>
      relay_pool_;  ///< The processes that may serve us as relays. Null if detours are off.

  PeerPaths peers_{options_.adapters, options_.deadline};
  EnvelopeSender sender_{client_, key_, peers_};
  PathSearch search_{options_, client_, peers_, notes_, relay_pool_.get(), sender_, statistics_};
  PathValidation validation_{options_.deadline, client_, peers_, sender_, search_, statistics_};
  Relay relay_{options_, client_, key_, peers_, notes_, relay_pool_.get(), statistics_};
  FeatureValidation ecn_, offload_;

  Time noted_activity_at_{};
  Time expire_at_ = kNever;
  // The packets of a burst all have the same envelope, so it is checked only once.
  wire::Envelope::Sealed last_sealed_{};
  std::optional<wire::Envelope> last_opened_;
};

}  // namespace sennit::paths
