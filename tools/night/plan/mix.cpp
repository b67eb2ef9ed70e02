#include "night/plan/mix.hpp"

#include <algorithm>

#include "night/plan/grid.hpp"

namespace sennit::night {
namespace {

// A rank's block is 16 times as wide as its halo is deep: say, 64 cells a side under a stencil that reaches 4.
constexpr std::size_t kCornersPerEdge = 16;
constexpr std::size_t kCornersPerFace = kCornersPerEdge * kCornersPerEdge;
constexpr std::size_t kCornersInAll = 6 * kCornersPerFace + 12 * kCornersPerEdge + 8;

std::size_t whole_samples(std::size_t bytes) { return std::max<std::size_t>(1, (bytes + 2) / 4) * 4; }

}  // namespace

Mix::Mix(const Options& options, int ranks)
    : tile_bytes(whole_samples(options.step_bytes * 20 / 100 / kTasks)),
      image_bytes(whole_samples(options.step_bytes * 15 / 100 / kTasks)),
      share_bytes(whole_samples(options.step_bytes * 5 / 100 * kGatherPeriod * std::min(ranks, kGroupRanks) / ranks)),
      corner_bytes(whole_samples((options.step_bytes * 65 / 100 - share_bytes / kGatherPeriod) / kCornersInAll)) {}

std::size_t Mix::halo_bytes(int direction) const {
  const int axes = Grid::axes_crossed(direction);
  return corner_bytes * (axes == 1 ? kCornersPerFace : axes == 2 ? kCornersPerEdge : 1);
}

}  // namespace sennit::night
