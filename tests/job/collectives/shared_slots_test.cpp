#include "job/collectives/algorithms/shared_slots.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <thread>
#include <vector>

#include "base/byte_order.hpp"

namespace sennit::collectives {
namespace {

constexpr Rank kRanks = 3;
constexpr auto impatient = [] { return false; };

class Slots : public testing::Test {
 protected:
  /// Has rank 0 wait while rank 1 comes, which waits in turn while `last` runs. Returns the two ranks' answers.
  template <class Last>
  std::pair<bool, bool> meet_around(Sequence sequence, bool then_patient, Last last) {
    bool second = false;
    const auto run_last = [&] {
      last();
      return then_patient;
    };
    const bool first = ranks[0].meet(sequence, 7, {}, [&] {
      second = ranks[1].meet(sequence, 7, {}, run_last);
      return then_patient;
    });
    return {first, second};
  }

  std::vector<std::byte> memory = std::vector<std::byte>(SharedSlots::bytes_for(kRanks));
  std::array<SharedSlots, kRanks> ranks{
      {{memory.data(), kRanks, 0}, {memory.data(), kRanks, 1}, {memory.data(), kRanks, 2}}};
};

TEST_F(Slots, RanksThatLosePatienceAfterTheLastHasComeAndGoneHaveMetIt) {
  const auto last = [&] { EXPECT_TRUE(ranks[2].meet(0, 7, {}, impatient)); };
  EXPECT_EQ(meet_around(0, false, last), std::pair(true, true));
}

TEST_F(Slots, ARankThatFindsEverySlotFilledHasMissedThoseWhoGaveUp) {
  for (SharedSlots& rank : ranks) EXPECT_FALSE(rank.meet(0, 7, {}, impatient));
  const auto last = [&] { EXPECT_TRUE(ranks[2].meet(2, 7, {}, impatient)); };
  EXPECT_EQ(meet_around(2, true, last), std::pair(true, true));
}

TEST_F(Slots, NobodyMeetsIfOneSignatureDiffers) {
  const auto last = [&] { EXPECT_FALSE(ranks[2].meet(0, 8, {}, impatient)); };
  EXPECT_EQ(meet_around(0, true, last), std::pair(false, false));
}

TEST_F(Slots, RacingRanksAllGetTheSameAnswerAndTheRightParts) {
  constexpr Sequence kCalls = 10'000;
  std::array<std::vector<bool>, kRanks> answers;
  std::array<std::atomic<Sequence>, kRanks> begun{};
  const auto run = [&](Rank self) {
    Random random(self + 1);
    for (Sequence call = 0; call < kCalls; ++call) {
      const std::uint64_t part = mix(call * kRanks + self);
      std::uint64_t turns = random.below(40);
      const auto patient = [&] {
        if (call % 8 == 0) std::this_thread::yield();
        return call % 8 == 0 || turns-- > 0;
      };
      const bool stays_away = call % 8 != 0 && random.chance(0.01);
      begun[self] = call + 1;
      const bool met = !stays_away && ranks[self].meet(call, 7, bytes_of(part), patient);
      answers[self].push_back(met);
      for (Rank rank = 0; rank < kRanks; ++rank) {
        EXPECT_TRUE(!met || load<std::uint64_t>(ranks[self].part_of(rank)) == mix(call * kRanks + rank));
        while (begun[rank] <= call) std::this_thread::yield();  // As the tree exchange would.
      }
    }
  };
  {
    std::deque<std::jthread> threads;
    for (Rank rank = 0; rank < kRanks; ++rank) threads.emplace_back(run, rank);
  }
  EXPECT_TRUE(answers[0] == answers[1] && answers[0] == answers[2]);
  EXPECT_GE(std::ranges::count(answers[0], true), kCalls / 8);
  EXPECT_GT(std::ranges::count(answers[0], false), 0);
}

}  // namespace
}  // namespace sennit::collectives
