// A peer that holds the key writes garbage all over the memory that it shares.
#include <gtest/gtest.h>

#include <cstring>
#include <thread>

#include "base/clock.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm_processes/crew.hpp"

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

constexpr int kHonest = 2;

void scribble(Random& random) {
  for (const SharedRange& mapping : shared_mappings(getpid())) {
    if (!mapping.writable || !random.chance(0.3)) continue;
    if (mapping.size < sizeof(SessionMemory)) {
      std::memset(mapping.start, random.chance(0.5) ? 0 : static_cast<int>(random.next()), sizeof(DoorbellFlags));
      continue;
    }
    // The spills of a session hold only payload, and only after a failed single copy.
    const std::size_t size = mapping.size == sizeof(SessionMemory) ? offsetof(SessionMemory, spills) : mapping.size;
    // Mostly where records begin, and few enough that sessions live to get somewhere.
    for (std::uint64_t count = std::uint64_t{1} << random.below(8); count > 0; --count) {
      const std::size_t line = random.below(size / kCacheLine) * kCacheLine;
      mapping.start[line + random.below(random.chance(0.7) ? 32 : kCacheLine)] ^= std::byte(1 << random.below(8));
    }
  }
}

TEST(CorruptedSharedMemory, HarmsOnlyThePeerThatCorruptsIt) {
  Crew crew({.workers = kHonest + 1, .largest = 100 << 10, .between = [random = Random(5)](int rank) mutable {
               if (rank == kHonest) scribble(random);
             }});
  ASSERT_TRUE(crew.all_advance(kHonest, 1));
  const std::uint64_t failed_while_starting = crew.total(kHonest, &Ledger::Pair::failed);
  // New incarnations, because garbage soon leaves the scribbler's operations waiting for each other.
  for (int incarnation = 0; incarnation < 40; ++incarnation) {
    std::this_thread::sleep_for(100ms);
    crew.kill(kHonest);
    crew.start(kHonest);
  }
  EXPECT_TRUE(crew.all_advance(kHonest, 10));
  EXPECT_FALSE(crew.has_died(0) || crew.has_died(1));
  EXPECT_EQ(crew.total(kHonest, &Ledger::Pair::failed), failed_while_starting);
  EXPECT_EQ(crew.total(kHonest, &Ledger::Pair::wrong_bytes), 0U);
  EXPECT_EQ(crew.total(kHonest, &Ledger::Row::late_writes), 0U);
}

}  // namespace
}  // namespace sennit::shm
