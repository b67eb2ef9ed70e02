#include "job/collectives/watched_members.hpp"

#include <algorithm>
#include <set>

namespace sennit::collectives {

std::vector<Rank> watched_members(const Hierarchy& tree, Rank member) {
  const auto machine_at = [&](Position position) { return tree[tree.machines()[tree.machine_of(position)]]; };
  const auto is_large = [](const Hierarchy::Node& machine) { return machine.end - machine.begin > kWatchers; };
  const Position own = tree.position_of(member);
  const std::uint32_t others = tree.size() - 1, count = std::min(others, kWatchers);
  std::set<Rank> watched;
  // These distances are spread over the group. A large machine has one pair at each, at either end.
  for (std::uint32_t i = 0; i < count; ++i) {
    const Position far = (own + 1 + i * others / count) % tree.size();
    if (i == 0 || !is_large(machine_at(far)) || far - machine_at(far).begin == i || own - machine_at(own).begin == i)
      watched.insert(tree.rank_at(far));
  }
  // These go both ways, so that two members who watch each other share a session.
  if (const Hierarchy::Node machine = machine_at(own); is_large(machine)) {
    const std::uint32_t size = machine.end - machine.begin;
    for (std::uint32_t i = 0; i < kWatchers / 2; ++i) {
      const std::uint32_t distance = 1 + i * (size - 1) / kWatchers;
      for (const std::uint32_t step : {distance, size - distance})
        watched.insert(tree.rank_at(machine.begin + (own - machine.begin + step) % size));
    }
  }
  return {watched.begin(), watched.end()};
}

}  // namespace sennit::collectives
