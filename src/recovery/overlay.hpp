// Who watches whom. Members stand in a ring, and each watches those at a few distances ahead that grow geometrically
// up to half of the ring, as Chord's fingers do. So each is watched by some on its own machine, who see a crash at
// once, and by some far away, so that all the members of a lost machine or rack are missed at the same time and not one
// after another. News travels both ways along the same edges, and reaches 8,000 members in about ten hops.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace sennit::recovery {

inline constexpr int kMostWatched = 8;

/// Ascending, distinct, and less than `members`.
inline std::vector<std::size_t> overlay_distances(std::size_t members) {
  const auto reaches_half = [members](std::size_t ratio) {
    std::size_t reach = 1;
    for (int i = 0; i < kMostWatched && reach <= members / 2; ++i) reach *= ratio;
    return reach > members / 2;
  };
  std::size_t ratio = 2;
  while (!reaches_half(ratio)) ++ratio;
  std::vector<std::size_t> distances;
  for (std::size_t distance = 1; distance <= members / 2; distance *= ratio) distances.push_back(distance);
  // A small ring has edges to spare, and a partition then easily hides a member together with all of its watchers.
  for (std::size_t distance = members / 2 + 1; distance > 1 && distances.size() < kMostWatched; --distance) {
    if (distance < members && std::ranges::count(distances, distance) == 0) distances.push_back(distance);
  }
  std::ranges::sort(distances);
  return distances;
}

}  // namespace sennit::recovery
