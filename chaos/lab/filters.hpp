#pragma once

#include <optional>

#include "chaos/lab/network_faults.hpp"

namespace sennit::chaos {

/// The switch's rules. Each rank has a port number of its own, and a fault is that number's place in a set.
class Filters {
 public:
  static constexpr int kFirstPort = 7000;

  /// `calm` leaves out the weather.
  Filters(const Lab& lab, double loss_percent, bool calm, std::uint64_t seed);

  /// The sets are mute (what it sends is dropped), deaf (what it is sent), narrow and narrower (large packets either
  /// way), lossy (30% either way) and stormy (half its packets go through the weather).
  void put(Rank rank, const std::vector<std::string_view>& sets, bool in) const;
  std::string summary() const { return network_faults_ ? network_faults_->summary() : "calm"; }

 private:
  const Lab& lab_;
  std::optional<NetworkFaults> network_faults_;
};

}  // namespace sennit::chaos
