#pragma once

#include <optional>
#include <vector>

#include "paths/adapter_pairs.hpp"
#include "paths/client.hpp"
#include "paths/opening_window.hpp"
#include "paths/peer_paths.hpp"
#include "paths/reachability.hpp"
#include "paths/relay_pool.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

struct Options {
  std::vector<Address> adapters;  ///< Our own. The first names the endpoint.
  std::size_t flows = 1;
  const Directory* directory = nullptr;  ///< Null if detours are off. We then neither take one nor serve as one.
  std::size_t relay_rate = 0;            ///< The most packets a second that we forward.
  Duration longest_round_trip{};         ///< An echo that is older than this proves nothing.
  std::uint64_t seed = 0;
};

/// What the parts of the paths layer draw on, and the sealing of their envelopes.
struct SharedState {
  using Purpose = wire::Envelope::Purpose;
  using Step = wire::Envelope::Step;

  SharedState(Client& client, Statistics& statistics, const Secret& job_key, const Options& options);

  const Address& own() const { return options.adapters.front(); }
  bool has_several_pairs(const Address& peer) const {
    return adapter_pairs.pairs_several_with(peers.adapters_of(peer));
  }
  std::vector<Path> direct_paths_to(const Address& peer) const {
    return adapter_pairs.paths_to(peer, peers.adapters_of(peer));
  }
  /// The path that we use to the peer, unless that is a detour: a packet is relayed only once.
  Path direct_path_to(const Address& peer, Time now);
  /// The path by which an answer to this envelope goes back.
  Path path_back(const wire::Envelope& envelope, std::uint8_t adapter) const;

  /// Seals an envelope for packets to the peer.
  Departure wrap(const Address& peer, const Path& path, Time now, Step step = Step::none, wire::Timestamp echo = 0);
  /// Sends a step of path validation that carries no packet.
  void send_step(const Address& peer, const Path& path, Time now, Step step, wire::Timestamp echo = 0) {
    client.send(wrap(peer, path, now, step, echo), {});
  }
  /// Sends one of this layer's own messages, directly.
  void send_message(const Address& peer, Purpose purpose, Time now, ConstBytes body = {}, Step step = Step::none);
  /// A packet has come directly from this address.
  void heard(const Address& address, Time now);

  Client& client;
  Statistics& statistics;
  const Options options;
  const wire::EnvelopeKey key;

  PeerPaths peers{options.longest_round_trip};
  AdapterPairs adapter_pairs;
  Reachability reachability;
  OpeningWindow opening_window;
  std::optional<RelayPool> relay_pool;  ///< Unless detours are off.

 private:
  wire::Envelope::Sealed sealed_{};  ///< Of the latest departure.
};

}  // namespace sennit::paths
