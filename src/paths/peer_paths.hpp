// The one owner of all that the paths layer knows about single peers: their adapters, routes, stripes and searches.
//
// All of it was learnt from one incarnation and is true of no other. A port that the old incarnation has left may be
// anybody's, and whoever is sent a packet of a session can speak in it. So a peer's record ends with its session.
//
// Invariant: nothing outside this table names a peer's adapter, and nothing that answers a challenge from before the
// end of a session changes the record of the next.
#pragma once

#include <memory>
#include <unordered_map>

#include "paths/adapter_pairs.hpp"
#include "paths/route.hpp"

namespace sennit::paths {

class PeerPaths {
 public:
  /// The end of a session is remembered for `longest_round_trip`, beyond which an echo proves nothing anyway.
  PeerPaths(std::vector<Address> own_adapters, Duration longest_round_trip)
      : adapter_pairs_(std::move(own_adapters)), longest_round_trip_(longest_round_trip) {}

  /// The peer's route, or null if it is on its default path and has none.
  Route* route(const Address& peer) const {
    const auto found = records_.find(peer);
    return found != records_.end() ? found->second.route.get() : nullptr;
  }
  /// The peer's route, made now if need be. Null if there are too many, and the peer then stays on its default path.
  Route* route_or_new(const Address& peer, Time now);
  Path path_to(const Address& peer) const {
    const Route* found = route(peer);
    return found != nullptr ? found->path : Path{.next_hop = peer};
  }
  /// The path that we use to the peer, or the default path if that is a detour: a packet is relayed only once.
  Path direct_path_to(const Address& peer, Time now);

  /// The peers that have been probed and have not answered.
  std::unordered_map<Address, Search, AddressHash>& searches() { return searches_; }
  bool has_searches() const { return !searches_.empty(); }
  const Search* search(const Address& peer) const {
    const auto found = searches_.find(peer);
    return found != searches_.end() ? &found->second : nullptr;
  }
  Search* search(const Address& peer) {
    const auto found = searches_.empty() ? searches_.end() : searches_.find(peer);
    return found != searches_.end() ? &found->second : nullptr;
  }
  /// Whether other paths to the peer are being tried.
  bool is_sought(const Address& peer) const { return searches_.contains(peer) && searches_.at(peer).trying; }
  void end_search(const Address& peer);

  /// The addresses of the adapters that the peer has listed in this session.
  std::span<const Address> adapters_of(const Address& peer) const;
  AdapterExchange& adapter_exchange(const Address& peer) { return records_[peer].adapters; }
  const AdapterPairs& adapter_pairs() const { return adapter_pairs_; }
  bool has_several_pairs(const Address& peer) const { return adapter_pairs_.pairs_several_with(adapters_of(peer)); }
  std::vector<Path> direct_paths_to(const Address& peer) const {
    return adapter_pairs_.paths_to(peer, adapters_of(peer));
  }

  /// Forgets all about the peer.
  void end_session(const Address& peer, Time now);
  /// Drops the routes that have not been used for a while.
  void expire(Time now);
  bool empty() const { return records_.empty(); }
  std::size_t on_detours() const;

 private:
  struct Record {
    /// When the peer's last session ended. A new route ignores answers to anything that was sent before then.
    Time began{};
    AdapterExchange adapters;
    std::unique_ptr<Route> route;
  };

  AdapterPairs adapter_pairs_;
  Duration longest_round_trip_;
  std::unordered_map<Address, Record, AddressHash> records_;
  std::unordered_map<Address, Search, AddressHash> searches_;
  std::size_t routes_ = 0;  ///< How many of the records have a route.
};

}  // namespace sennit::paths
