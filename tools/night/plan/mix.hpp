#pragma once

#include <cstddef>
#include <cstdint>

#include "night/options.hpp"

namespace sennit::night {

/// How a step's bulk is divided: 60% halos, 20% tiles read, 15% partial images written and 5% gathered.
struct Mix {
  static constexpr int kGroupRanks = 64;  ///< Ranks that share a work counter.
  static constexpr int kTasks = 2;        ///< For each rank and step: a ticket, a tile and a partial image each.
  static constexpr std::uint32_t kGatherPeriod = 10;

  static bool gathers(std::uint32_t step) { return (step + 1) % kGatherPeriod == 0; }

  Mix(const Options& options, int ranks);

  std::size_t halo_bytes(int direction) const;

  std::size_t tile_bytes;
  std::size_t image_bytes;
  /// The gathered image stops growing at one group's worth, since one rank must take it in. In a larger job the
  /// shares shrink, and the halos make up the difference.
  std::size_t share_bytes;
  std::size_t corner_bytes;
};

}  // namespace sennit::night
