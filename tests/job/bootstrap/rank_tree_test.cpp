#include "job/bootstrap/rank_tree.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "job/bootstrap/rank_addresses.hpp"

namespace sennit::bootstrap {
namespace {

void expect_shape(const std::vector<RankAddress>& rank_addresses, std::size_t machines, std::size_t max_depth) {
  const RankTree tree(rank_addresses);
  std::vector<Rank> all{0};
  for (std::size_t i = 0; i < all.size(); ++i) std::ranges::copy(tree.children(all[i]), std::back_inserter(all));
  EXPECT_EQ(all.size(), rank_addresses.size());
  EXPECT_EQ(std::set(all.begin(), all.end()).size(), rank_addresses.size());
  std::size_t crossings = 0;
  for (Rank rank = 0; rank < rank_addresses.size(); ++rank) {
    ASSERT_LE(tree.children(rank).size(), 2 * RankTree::kFanOut);
    for (const Rank child : tree.children(rank)) {
      ASSERT_EQ(tree.parent(child), rank);
      crossings += rank_addresses[child].address.ip != rank_addresses[rank].address.ip;
    }
    std::size_t depth = 0;
    for (auto above = tree.parent(rank); above; above = tree.parent(*above)) ++depth;
    ASSERT_LE(depth, max_depth);
  }
  EXPECT_EQ(crossings, machines - 1);
}

TEST(RankTree, IsShallowAndCrossesToEachMachineOnce) {
  expect_shape(test::rank_addresses(1, 1), 1, 0);
  expect_shape(test::rank_addresses(1000, 1000), 1, 4);
  auto rank_addresses = test::rank_addresses(8000, 8);
  expect_shape(rank_addresses, 1000, 5);
  std::ranges::shuffle(rank_addresses, std::mt19937(1));
  expect_shape(rank_addresses, 1000, 5);
}

}  // namespace
}  // namespace sennit::bootstrap
