#include "recovery/overlay.hpp"

#include <gtest/gtest.h>

namespace sennit::recovery {
namespace {

TEST(Overlay, EveryMemberWatchesItsSuccessorAndAFewOthersOfWhichOneIsFarAway) {
  EXPECT_TRUE(overlay_distances(1).empty());
  for (std::size_t members = 2; members < 100'000; members += 1 + members / 10) {
    const std::vector<std::size_t> distances = overlay_distances(members);
    ASSERT_LE(distances.size(), std::size_t{kMostWatched});
    EXPECT_EQ(distances.front(), 1U);
    EXPECT_LT(distances.back(), members);
    EXPECT_GE(distances.back(), members / 10);
    EXPECT_EQ(std::ranges::adjacent_find(distances), distances.end());
  }
}

}  // namespace
}  // namespace sennit::recovery
