#pragma once

#include <array>
#include <set>

namespace sennit::night {

/// The ranks as a periodic 3-D grid, as near to a cube as their number allows. Along a side of 2 both neighbours are
/// the same rank, and along a side of 1 a rank is its own.
class Grid {
 public:
  static constexpr int kDirections = 26;

  explicit Grid(int ranks);

  /// Longest first. Consecutive ranks lie along the first.
  const std::array<int, 3>& sides() const { return sides_; }
  int neighbour(int rank, int direction) const;
  /// The neighbours, each once and without the rank itself.
  std::set<int> others_around(int rank) const;

  static int opposite(int direction) { return kDirections - 1 - direction; }
  /// 1 across a face, 2 across an edge, 3 across a corner.
  static int axes_crossed(int direction);

 private:
  std::array<int, 3> sides_;
};

}  // namespace sennit::night
