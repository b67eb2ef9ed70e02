#pragma once

#include <array>

#include "night/plan/grid.hpp"
#include "night/traffic/activity.hpp"

namespace sennit::night {

/// Swaps faces, edges and corners with the 26 neighbours. The receives are posted before the computing.
class Halos : public Activity {
 public:
  /// Calls `on_received` in each step once all 26 are in.
  Halos(RankContext& context, std::function<void()> on_received);

  void prepare() override;
  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  enum Slot { kIncoming, kOutgoing };

  /// The rank whose halo reaches `to` by travelling in this direction.
  int source(int to, int direction) const { return grid_.neighbour(to, Grid::opposite(direction)); }

  Grid grid_;
  std::array<Slots, Grid::kDirections> buffers_;
  std::function<void()> on_received_;
  int missing_ = 0;
};

}  // namespace sennit::night
