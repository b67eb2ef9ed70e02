#pragma once

#include <optional>

#include "chaos/lab/weather.hpp"

namespace sennit::chaos {

/// The switch's rules. Each seat has a port number of its own, and a fault is that number's place in a set.
class Filters {
 public:
  static constexpr int kFirstPort = 7000;

  /// `calm` leaves out the weather.
  Filters(const Lab& lab, double loss_percent, bool calm, std::uint64_t seed);

  /// The sets are mute (what it sends is dropped), deaf (what it is sent), narrow and narrower (large packets either
  /// way), lossy (30% either way) and stormy (half its packets go through the weather).
  void put(Seat seat, const std::vector<std::string_view>& sets, bool in) const;
  std::string summary() const { return weather_ ? weather_->summary() : "calm"; }

 private:
  const Lab& lab_;
  std::optional<Weather> weather_;
};

}  // namespace sennit::chaos
