#include "job/collectives/watched_members.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace sennit::collectives {
namespace {

struct Watches {
  explicit Watches(const std::vector<std::uint32_t>& machine_sizes) {
    std::vector<Rank> ranks(std::reduce(machine_sizes.begin(), machine_sizes.end()));
    std::iota(ranks.begin(), ranks.end(), 0);
    const Hierarchy tree(ranks, machine_sizes);
    watchers.resize(ranks.size());
    watching_machines.resize(ranks.size());
    for (const Rank rank : ranks) {
      const std::vector<Rank> watched = watched_members(tree, rank);
      EXPECT_EQ(std::ranges::count(watched, rank), 0);
      EXPECT_EQ(std::ranges::count(watched, (rank + 1) % ranks.size()), ranks.size() > 1 ? 1 : 0);
      for (const Rank other : watched) {
        EXPECT_TRUE(watchers[other].insert(rank).second);
        watching_machines[other].insert(tree.machine_of(rank));
        if (tree.machine_of(other) != tree.machine_of(rank)) network_sessions.insert(std::minmax(rank, other));
      }
    }
  }

  std::vector<std::set<std::uint32_t>> watchers, watching_machines;  ///< By member.
  std::set<std::pair<Rank, Rank>> network_sessions;
};

TEST(WatchedMembers, EachMemberHasEightWatchersHoweverTheMachinesAreFilled) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<std::uint32_t> sizes(1 + random.below(12));
    for (std::uint32_t& size : sizes) size = 1 + random.below(random.chance(0.5) ? 4 : 40);
    const Watches watches(sizes);
    for (const auto& each : watches.watchers)
      EXPECT_EQ(each.size(), std::min<std::size_t>(kWatchers, watches.watchers.size() - 1));
  }
}

TEST(WatchedMembers, TheWatchersOfAMemberAreOnEightMachinesAndShareTheirSessions) {
  for (const std::uint32_t size : {9, 64, 192}) {
    const Watches watches(std::vector<std::uint32_t>(32, size));
    for (const auto& each : watches.watching_machines) ASSERT_EQ(each.size(), kWatchers);
    EXPECT_LE(watches.network_sessions.size(), watches.watchers.size() * (kWatchers - 1) / 2 + 32);
  }
}

}  // namespace
}  // namespace sennit::collectives
