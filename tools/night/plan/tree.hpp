#pragma once

#include <optional>
#include <vector>

#include "night/options.hpp"

namespace sennit::night {

/// A rank's place in a 4-nomial tree rooted at rank 0. Every subtree is a run of consecutive ranks, so the lowest
/// levels stay within a machine.
struct Tree {
  static constexpr int kRadix = 4;

  std::optional<int> parent;
  std::vector<int> children;  ///< The largest subtree first.

  explicit Tree(Place place) {
    int span = 1;
    while (span < place.ranks && place.rank % (span * kRadix) == 0) span *= kRadix;
    if (place.rank != 0) parent = place.rank - place.rank % (span * kRadix);
    for (span /= kRadix; span > 0; span /= kRadix) {
      for (int branch = 1; branch < kRadix && place.rank + branch * span < place.ranks; ++branch) {
        children.push_back(place.rank + branch * span);
      }
    }
  }
};

}  // namespace sennit::night
