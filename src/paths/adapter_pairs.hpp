// Which of our adapters to pair with which of a peer's. An address names an endpoint by its first adapter, so an
// endpoint with several tells each peer of the others once a session is open. That list is all that an idle peer costs
// this layer, and only in jobs that have several adapters. Until it has come, a search goes by machine_adapters.hpp.
//
// Each adapter on either side is paired with the one on the other whose address shares the longest prefix, so separate
// rails find each other in any order, and the two sides may have different numbers. A pair is only a candidate: no data
// goes by it until it has answered.
#pragma once

#include <span>
#include <vector>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

/// The exchange of lists of adapters with one peer, in one session.
class AdapterExchange {
 public:
  /// Whether to send the peer our list of adapters now. It is repeated with backoff until the peer has answered with
  /// its own.
  bool should_announce(Time now);
  /// Takes in the peer's list of adapters. `has_ours` is true if it came in answer to our list.
  void take_list(ConstBytes list, bool has_ours);

  std::span<const Address> theirs() const { return theirs_; }
  bool begun() const { return announcements_ != 0 || !theirs_.empty(); }

 private:
  std::vector<Address> theirs_;
  Time announce_at_{};
  int announcements_ = 0;
};

class AdapterPairs {
 public:
  static constexpr std::size_t kMostAdapters = 8;

  explicit AdapterPairs(std::vector<Address> own);

  const Address& own(std::uint8_t adapter) const { return own_[adapter]; }
  bool we_have_several() const { return own_.size() > 1; }
  /// The addresses of our adapters, encoded as they are sent to peers.
  ConstBytes list() const { return list_; }

  /// One path for each pair of our adapters and `theirs`, the default path first. All are on flow 0.
  std::vector<Path> paths_to(const Address& peer, std::span<const Address> theirs) const;
  bool pairs_several_with(std::span<const Address> theirs) const { return own_.size() * theirs.size() > 1; }

 private:
  std::vector<Address> own_;
  std::vector<std::byte> list_;
};

}  // namespace sennit::paths
