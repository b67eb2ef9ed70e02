// The image of the shots so far. Every rank keeps a copy, so it outlives any of them and needs no disk.
#pragma once

#include <algorithm>
#include <sennit/sennit.hpp>
#include <vector>

#include "earth.hpp"

namespace migration {

struct Checkpoint {
  /// Becomes the root's. If that fails half way, it stays as it was.
  void take(sennit::Group& world, int root, int shots_in_image, std::vector<double> roots_image) {
    world.broadcast(roots_image, root);
    *this = {shots_in_image, std::move(roots_image)};
  }

  /// After a failure some ranks may have a later one than others, and a replacement has none.
  void take_latest(sennit::Group& world) {
    const std::vector<int> all = world.all_gather(shots);
    const auto latest = std::ranges::max_element(all);
    if (*latest > 0) take(world, int(latest - all.begin()), *latest, image);
  }

  int shots = 0;
  std::vector<double> image = std::vector<double>(kColumns * kRows);
};

}  // namespace migration
