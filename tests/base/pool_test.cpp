#include "base/pool.hpp"

#include <gmock/gmock.h>

namespace sennit {
namespace {

TEST(Pool, ShrinksToWhatIsLentOnceFarMoreIsFree) {
  Pool<int> pool;
  std::vector<int*> taken;
  for (int number = 0; number < 10; ++number) *taken.emplace_back(&pool.take()) = number;
  const auto after_shrinking = [&](std::size_t slack) {
    pool.shrink(slack);
    std::vector<int> all;
    pool.for_each([&](int number) { all.push_back(number); });
    return all;
  };
  for (int* object : taken) {
    if (*object % 4 != 0) pool.give_back(*object);
  }
  EXPECT_EQ(after_shrinking(4).size(), 10U);
  EXPECT_THAT(after_shrinking(3), testing::ElementsAre(0, 4, 8));
  EXPECT_EQ(*taken[4], 4);
  EXPECT_EQ(pool.take(), 0);
  EXPECT_EQ(pool.lent(), 4U);
}

}  // namespace
}  // namespace sennit
