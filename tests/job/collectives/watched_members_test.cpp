#include "job/collectives/watched_members.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace sennit::collectives {
namespace {

struct Watches {
  explicit Watches(const std::vector<std::uint32_t>& machine_sizes) : from_outside(machine_sizes.size()) {
    std::vector<Rank> ranks(std::reduce(machine_sizes.begin(), machine_sizes.end()));
    std::iota(ranks.begin(), ranks.end(), 0);
    const Hierarchy tree(ranks, machine_sizes);
    of_member.resize(ranks.size());
    for (const Rank rank : ranks) {
      const std::vector<Rank> watched = watched_members(tree, rank);
      EXPECT_EQ(std::ranges::count(watched, rank), 0);
      EXPECT_EQ(std::ranges::count(watched, (rank + 1) % ranks.size()), ranks.size() > 1 ? 1 : 0);
      for (const Rank other : watched) {
        ++of_member[other];
        if (tree.machine_of(other) != tree.machine_of(rank)) ++from_outside[tree.machine_of(other)];
      }
    }
  }

  std::vector<std::size_t> of_member, from_outside;
};

TEST(WatchedMembers, EachMemberHasEightWatchersHoweverTheMachinesAreFilled) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<std::uint32_t> sizes(1 + random.below(12));
    for (std::uint32_t& size : sizes) size = 1 + random.below(random.chance(0.5) ? 4 : 40);
    const Watches watches(sizes);
    EXPECT_GE(std::ranges::min(watches.of_member), std::min<std::size_t>(kWatchers, watches.of_member.size() - 1));
    EXPECT_TRUE(sizes.size() == 1 || std::ranges::min(watches.from_outside) != 0);
  }
}

TEST(WatchedMembers, WatchesOverTheNetworkGrowWithTheMachinesAndNotWithTheRanks) {
  for (const std::uint32_t size : {9, 64, 192}) {
    const Watches watches(std::vector<std::uint32_t>(256, size));
    EXPECT_GE(std::ranges::min(watches.from_outside), kWatchers);
    EXPECT_LE(std::ranges::max(watches.from_outside), 2 * kWatchers);
  }
}

}  // namespace
}  // namespace sennit::collectives
