#include <gtest/gtest.h>

#include <list>
#include <map>

#include "messaging/backpressure/budget.hpp"
#include "messaging/matching/keyed_queues.hpp"
#include "messaging/memory/buffer_pool.hpp"
#include "messaging/memory/slab.hpp"
#include "scarce_memory.hpp"

namespace sennit::messaging::test {
namespace {

TEST(Slab, TakesLittleMoreThanItsObjectsForAQueueAndOneForEachPeerOfTheLargestJob) {
  struct Object {
    std::uint32_t id = 0;
    bool lent = false;
    std::array<std::byte, 507> rest{};
  };
  constexpr std::size_t kCount = 32768 + 65536;
  Slab<Object> slab;
  const std::uint64_t before = ScarceMemory::requested_bytes;
  with_scarce_memory([&] {
    for (std::size_t i = 0; i < kCount; ++i) ASSERT_NE(slab.take(), nullptr);
  });
  EXPECT_LT(ScarceMemory::requested_bytes - before, kCount * sizeof(Object) * 9 / 8);
}

TEST(KeyedQueues, AgreeWithAMapOfListsWhenHashesCollide) {
  constexpr std::uint32_t kItems = 500, kKeys = 200;
  Random random(1);
  KeyedQueues queues;
  std::map<std::uint32_t, std::list<std::uint32_t>> model;
  const auto having = [](std::uint32_t key) { return [key](std::uint32_t item) { return item % kKeys == key; }; };
  const auto hash = [](std::uint32_t key) { return key % 23 - 11; };  // Runs that wrap round the table's end.
  for (int step = 0; step < 100000; ++step) {
    const std::uint32_t item = random.below(kItems), key = item % kKeys, other = random.below(kKeys);
    if (queues.contains(item)) {
      queues.remove(hash(key), item);
      ASSERT_EQ(model[key].remove(item), 1U);
    } else {
      queues.push_back(hash(key), item, having(key));
      model[key].push_back(item);
    }
    ASSERT_EQ(queues.front(hash(other), having(other)),
              model[other].empty() ? KeyedQueues::kNone : model[other].front());
  }
}

// A ping has no pieces at all.
TEST(BufferPool, AnEmptyListOfPiecesTakesNoBlock) {
  BufferPool pool(1 << 20);
  Buffer buffer;
  ASSERT_TRUE(pool.refer(buffer, std::span<const ConstBytes>()));
  EXPECT_EQ(buffer.size, 0U);
  EXPECT_EQ(pool.held_bytes(), 0U);
}

TEST(BufferPool, WastesAtMostAQuarter) {
  for (std::size_t size = 32; size <= BufferPool::kLargest; size += 1 + size / 100) {
    ASSERT_GE(BufferPool::cost(size), size);
    ASSERT_LE(BufferPool::cost(size), size + size / 4);
  }
  EXPECT_EQ(BufferPool::cost(4096), 4096U);
}

TEST(BufferPool, ReusesBlocksUntilAnotherSizeNeedsTheRoom) {
  BufferPool pool(5000);
  const auto allocates = [&](std::size_t size) {
    const std::uint64_t before = ScarceMemory::requested_bytes;
    with_scarce_memory([&] { pool.give_back(pool.take(size), size); });
    return ScarceMemory::requested_bytes != before;
  };
  EXPECT_TRUE(allocates(4000) && allocates(500));
  EXPECT_FALSE(allocates(4096) || allocates(500));
  EXPECT_TRUE(allocates(2000) && allocates(4000));
}

TEST(FairBudget, OnePeerCannotTakeItAllUnlessOnlyOneUnitIsLeft) {
  FairBudget budget(800);
  EXPECT_EQ(budget.allowance(0), 700U);
  budget.take(700);
  EXPECT_EQ(budget.allowance(700), 0U);
  EXPECT_GT(budget.allowance(0), 80U);
  EXPECT_EQ(FairBudget(1).allowance(0), 1U);
  EXPECT_EQ(FairBudget(0).allowance(0), 0U);
}

}  // namespace
}  // namespace sennit::messaging::test
