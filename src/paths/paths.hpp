// The paths layer: which flow, adapter or detour a packet takes. It lies between reliability and the datagram provider.
// To reliability a path is only another way to lose packets, so no promise depends on anything here.
//
// Reliability asks for a departure before it sends to a peer, says when a peer has answered, and hands over envelopes
// that arrive. A peer on its default path has no state here, and while that is true of all peers each of those calls
// is one test of a flag. docs/paths.md describes the whole.
#pragma once

#include <optional>

#include "paths/path_search.hpp"
#include "paths/path_validation.hpp"
#include "paths/relay.hpp"

namespace sennit::paths {

/// What reliability is about to send to one peer.
struct Turn {
  Silence silence{};  ///< If it is a probe, the earlier ones that are unanswered.
  std::size_t bytes = 0;
  bool is_bulk = false;  ///< It may go by any adapter.
  bool first_contact = false;
  /// The peer will know it only by where it comes from.
  bool needs_source = false;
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
  std::size_t adapter_pairs = 1, adapter_pairs_up = 1;  ///< Known only while bulk is being sent.
};

class Paths {
 public:
  Paths(Client& client, Statistics& statistics, const Secret& job_key, const Options& options)
      : shared_(client, statistics, job_key, options), engaged_(options.adapters.size() > 1) {}

  Departure depart(const Address& peer, const Turn& turn, Time now) {
    if (!engaged_ && !turn.silence.warrants_other_flow()) [[likely]] {
      return {.to = peer};
    }
    return choose_departure(peer, turn, now);
  }
  /// The peer has echoed something new.
  void answered(const Address& peer, Time now) {
    if (engaged_) [[unlikely]] {
      take_answer(peer, now);
    }
  }
  /// Whether the peer's bulk may come by several adapters, and so out of order.
  bool may_stripe(const Address& peer) const { return engaged_ && shared_.has_several_pairs(peer); }
  bool on_detour(const Address& peer) const {
    const Route* route = shared_.peers.route(peer);
    return route != nullptr && route->path.relayed;
  }
  void session_opened(const Address& peer, Time now);
  /// The session, or the attempt at one, is over. All that was known of the ways to the peer goes with it.
  void session_ended(const Address& peer, Time now);
  /// Takes a packet of the kind `envelope`, and returns what it holds for reliability.
  [[gnu::noinline]] std::optional<Unwrapped> take(Bytes bytes, std::uint8_t adapter, Time arrived, Time now);
  /// Whether the packet continues a burst that came in one envelope.
  bool repeats_last_envelope(ConstBytes bytes) const;

  [[gnu::noinline]] void run_timers(Time now);
  Time next_deadline() const { return next_deadline_; }

  /// A closing endpoint stays for a moment if it has been relaying, since the others may have nobody else.
  void begin_close() {
    closing_ = true;
    if (relaying_) next_deadline_ = {};
  }
  bool lingers() const { return closing_ && relaying_; }

  PathReport report(const Address& peer) const;
  std::size_t peers_on_detours() const { return shared_.peers.on_detours(); }

 private:
  [[gnu::noinline]] Departure choose_departure(const Address& peer, const Turn& turn, Time now);
  std::optional<Path> choose_trial(const Address& peer, Route* route, const Turn& turn, Time now);
  Departure depart_striped(const Address& peer, Route& route, std::size_t bytes, Time now);
  [[gnu::noinline]] void take_answer(const Address& peer, Time now);
  const wire::Envelope* open(ConstBytes bytes);
  void send_adapter_list(const Address& peer, wire::Envelope::Step step, Time now);
  void take_adapter_list(const wire::Envelope& envelope, ConstBytes body, Time now);
  /// From now on there is state to consult, and to expire.
  void engage(Time now);
  void note_relaying(Time now);
  void update_deadline();

  SharedState shared_;
  PathSearch search_{shared_};
  PathValidation validation_{shared_};
  Relay relay_{shared_};

  bool engaged_;
  bool relaying_ = false, closing_ = false;
  Time next_deadline_ = kNever, expire_at_ = kNever, leave_by_ = kNever;
  Time active_at_{};
  // The packets of a burst all have the same envelope, so it is checked only once.
  wire::Envelope::Sealed last_sealed_{};
  std::optional<wire::Envelope> last_opened_;
};

}  // namespace sennit::paths
