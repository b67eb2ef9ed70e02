#include "job/collectives/watched_members.hpp"

#include <algorithm>

namespace sennit::collectives {

std::vector<Rank> watched_members(const Hierarchy& tree, Rank member) {
  const std::uint32_t size = tree.size(), count = std::min(size - 1, kWatchers);
  const auto near = [&](std::uint32_t i) { return 1 + i * (size - 1) / count; };
  std::vector<Rank> watched(count);
  for (std::uint32_t i = 0; i < count; ++i) {
    // The far distances mirror the near ones. In a small group, all watch each other anyway.
    const bool is_far = 2 * i > count && size - 1 > count;
    const std::uint32_t distance = is_far ? size - near(count - i) : near(i);
    watched[i] = tree.rank_at((tree.position_of(member) + distance) % size);
  }
  return watched;
}

}  // namespace sennit::collectives
