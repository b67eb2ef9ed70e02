#pragma once

#include <optional>

#include "chaos/lab/network_faults.hpp"
#include "chaos/lab/options.hpp"

namespace sennit::chaos {

/// The switch's rules. Each rank has a port number of its own, and a fault is that number's place in a set.
class Filters {
 public:
  static constexpr int kFirstPort = 7000;

  Filters(const test::Netlab& lab, const LabOptions& options);

  /// Whether the switch knows all that the rank sends, from any port, if its process has its port number as its group.
  /// Any other rank must keep to one flow.
  static bool is_marked(Rank rank);
  /// The host from which the set `apart` cuts a worker off. The last of an odd number has none that exists.
  static int partner_of(int host) { return host ^ 1; }

  /// The sets are mute (what it sends is dropped), deaf (what it is sent), narrow and narrower (large packets either
  /// way), lossy (30% either way), stormy (half its packets go through the fault injector), blackhole (30% of its
  /// flows), apart (all to and from one other host), and first_unplugged and second_unplugged (all on one rail).
  void put(Rank rank, const std::vector<std::string_view>& sets, bool in) const;
  /// For as long as `rank` suffers it, drops what the hosts `from` send to the hosts `to`, and perhaps the other way.
  void cut_hosts(Rank rank, const std::vector<int>& from, const std::vector<int>& to, bool both_ways) const;
  void heal_hosts(Rank rank) const;
  std::string summary() const { return network_faults_ ? network_faults_->summary() : "none"; }

 private:
  const test::Netlab& lab_;
  std::optional<NetworkFaults> network_faults_;
};

}  // namespace sennit::chaos
