#pragma once

#include <optional>
#include <vector>

#include "paths/adapter_pairs.hpp"
#include "paths/client.hpp"
#include "paths/machine_notes.hpp"
#include "paths/peer_paths.hpp"
#include "paths/relay_pool.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

struct Options {
  std::vector<Address> adapters;  ///< The addresses of our own adapters. The first is the endpoint's address.
  std::size_t flows = 1;
  const Directory* directory = nullptr;
  bool detours = false;        ///< Whether we send through relays, and serve as one. It needs the directory.
  std::size_t relay_rate = 0;  ///< The most packets a second that we forward.
  Duration deadline{};  ///< The silence after which a peer is given up. An echo that is older than this proves nothing.
  std::uint64_t seed = 0;
  /// Opens the memory in which this machine's processes share what they know of paths. See `MachineNotes`.
  std::function<std::span<std::uint64_t>()> open_shared_notes{};
};

/// The gap between one machine's trials towards a silent peer, for each process of the job. Relays keep ten times as
/// much for each relay. So a silent machine is sent about a hundred trials a second.
inline constexpr Duration kTrialGapPerProcess = std::chrono::milliseconds(1);

/// Whether something was sent at or after `limit`, allowing for `sent` having been rounded down to a tick.
inline bool not_before(Time sent, Time limit) { return sent + wire::kTick > limit; }

/// What the parts of the paths layer draw on, and the sealing of their envelopes.
struct SharedState {
  using Purpose = wire::Envelope::Purpose;
  using Step = wire::Envelope::Step;

  SharedState(Client& client, Statistics& statistics, const Secret& job_key, const Options& options);

  const Address& own() const { return options.adapters.front(); }
  Duration::rep job_size() const {
    return options.directory != nullptr ? static_cast<Duration::rep>(options.directory->count()) : 0;
  }
  Path path_to(const Address& peer) const {
    const Route* route = peers.route(peer);
    return route != nullptr ? route->path : Path{.next_hop = peer};
  }
  bool has_several_pairs(const Address& peer) const {
    return adapter_pairs.pairs_several_with(peers.adapters_of(peer));
  }
  std::vector<Path> direct_paths_to(const Address& peer) const {
    return adapter_pairs.paths_to(peer, peers.adapters_of(peer));
  }
  /// The path that we use to the peer, or the default path if that is a detour: a packet is relayed only once.
  Path direct_path_to(const Address& peer, Time now);
  /// The path by which an answer to this envelope goes back.
  Path path_back(const wire::Envelope& envelope, std::uint8_t adapter) const;

  /// Seals an envelope for packets to the peer.
  Departure wrap(const Address& peer, const Path& path, Time now, Step step = Step::none, wire::Timestamp echo = 0);
  /// Sends a step of path validation that carries no packet.
  void send_step(const Address& peer, const Path& path, Time now, Step step, wire::Timestamp echo = 0) {
    client.send(wrap(peer, path, now, step, echo), {});
  }

  Client& client;
  Statistics& statistics;
  const Options options;
  const wire::EnvelopeKey key;

  PeerPaths peers{options.deadline};
  AdapterPairs adapter_pairs;
  MachineNotes notes{options.open_shared_notes};
  std::optional<RelayPool> relay_pool;  ///< The processes that may serve us as relays. Empty if detours are off.
  Time active_at{};                     ///< When an envelope was last sealed or opened, or a route used.

 private:
  wire::Envelope::Sealed sealed_{};  ///< The envelope of the latest departure, which points into it.
};

}  // namespace sennit::paths
