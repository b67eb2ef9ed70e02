#include "bootstrap/rank_tree.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "bootstrap/seats.hpp"

namespace sennit::bootstrap {
namespace {

void expect_shape(const std::vector<Seat>& seats, std::size_t machines, std::size_t max_depth) {
  const RankTree tree(seats);
  const std::vector<Rank> all = tree.subtree(0);
  EXPECT_EQ(all.size(), seats.size());
  EXPECT_EQ(std::set(all.begin(), all.end()).size(), seats.size());
  std::size_t crossings = 0;
  for (Rank rank = 0; rank < seats.size(); ++rank) {
    ASSERT_LE(tree.children(rank).size(), 2 * RankTree::kFanOut);
    for (const Rank child : tree.children(rank)) {
      ASSERT_EQ(tree.parent(child), rank);
      crossings += seats[child].address.ip != seats[rank].address.ip;
    }
    std::size_t depth = 0;
    for (auto above = tree.parent(rank); above; above = tree.parent(*above)) ++depth;
    ASSERT_LE(depth, max_depth);
  }
  EXPECT_EQ(crossings, machines - 1);
}

TEST(RankTree, IsShallowAndCrossesToEachMachineOnce) {
  expect_shape(test::seats(1, 1), 1, 0);
  expect_shape(test::seats(1000, 1000), 1, 4);
  auto seats = test::seats(8000, 8);
  expect_shape(seats, 1000, 5);
  std::ranges::shuffle(seats, std::mt19937(1));
  expect_shape(seats, 1000, 5);
}

}  // namespace
}  // namespace sennit::bootstrap
