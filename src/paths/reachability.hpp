// Which machines this endpoint has lately heard directly, and the Bloom filter in which it tells others. This is the
// link state of RON (Andersen et al., 2001), reduced to one bit for each machine so that it fits the smallest packet.
// It only guides the choice of a relay: a wrong bit costs one failed trial.
#pragma once

#include <unordered_map>
#include <vector>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

class Reachability {
 public:
  /// With an envelope, a filter of this size fits any provider's packet. For 720 machines it errs once in ten times.
  static constexpr std::size_t kMostFilterBytes = 448;

  /// Each relay hashes in its own way, so that their filters do not all err about the same machine.
  explicit Reachability(const Address& own) : salt_(AddressHash{}(own)) {}

  void heard(Machine machine, Time now);
  /// A peer there is silent. Until that is long past, the machine's answers are noted.
  void lost(Machine machine, Time now);
  /// A peer there has answered directly, which shows that both directions work.
  void answered(Machine machine, Time now);
  bool answered_since(Machine machine, Time since) const;
  bool hears(Machine machine, Time now) const;

  /// Valid until the next call.
  ConstBytes filter(Time now);
  static bool filter_contains(ConstBytes filter, const Address& its_author, Machine machine);

  void expire(Time now);

 private:
  void add_to_filter(Machine machine);

  std::uint64_t salt_;
  std::unordered_map<Machine, Time> heard_at_;
  struct Suspect {
    Time lost_at, answered_at;
  };
  std::unordered_map<Machine, Suspect> suspects_;
  std::vector<std::byte> filter_;
  Time filter_expires_{};
};

}  // namespace sennit::paths
