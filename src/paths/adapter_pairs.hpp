// Which of our adapters to pair with which of a peer's. An address names an endpoint by its first adapter, so an
// endpoint with several tells each peer of the others once a session is open. That list is all that an idle peer costs
// this layer, and only in jobs that have several adapters.
//
// Each adapter on either side is paired with the one on the other whose address shares the longest prefix, so separate
// rails find each other in any order, and the two sides may have different numbers. A pair is only a candidate: no data
// goes by it until it has answered.
#pragma once

#include <unordered_map>
#include <vector>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class AdapterPairs {
 public:
  static constexpr std::size_t kMostAdapters = 8;

  explicit AdapterPairs(std::vector<Address> own);

  const Address& own(std::uint8_t adapter) const { return own_[adapter]; }
  /// Our addresses, as they are sent.
  ConstBytes list() const { return list_; }
  /// Whether neither we nor any peer has more than one adapter.
  bool trivial() const { return own_.size() == 1 && peers_.empty(); }

  /// Whether our list should go to the peer now. It is repeated with backoff until the peer has answered with its own.
  bool should_announce(const Address& peer, Time now);
  /// `has_ours`: it came in answer to ours.
  void take_list(const Address& peer, ConstBytes list, bool has_ours);
  /// The peer may be a new incarnation, which knows nothing of us.
  void new_session(const Address& peer);

  /// The default path first, and then the others. All are on flow 0.
  std::vector<Path> paths_to(const Address& peer) const;
  bool has_several(const Address& peer) const;

 private:
  struct Remote {
    std::vector<Address> adapters;
    Time announce_at{};
    int announcements = 0;
  };

  std::vector<Address> own_;
  std::vector<std::byte> list_;
  std::unordered_map<Address, Remote, AddressHash> peers_;
};

}  // namespace sennit::paths
