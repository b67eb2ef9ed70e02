#include "link/machine_state.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/random.hpp"

namespace sennit::link {
namespace {

using namespace std::chrono_literals;
using enum Roster::State;

constexpr Time kStart{100h};

struct Shared : testing::Test {
  const MachineState::Pointer state = MachineState::open({});
  Roster& roster = state->roster;
};

TEST_F(Shared, ATimeThatIsRaisedNeverFalls) {
  EXPECT_TRUE(state->watched_at.raise(kStart + 2s));
  EXPECT_FALSE(state->watched_at.raise(kStart + 1s));
  EXPECT_EQ(state->watched_at.get(), kStart + 2s);
}

TEST_F(Shared, OfAllWhoRaceForATurnOneGetsIt) {
  constexpr int kTurns = 10'000;
  std::atomic<int> taken = 0;
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&] {
      for (int turn = 0; turn < kTurns; ++turn) taken += state->spot_turn.take_turn(1s, kStart + turn * 1s) ? 1 : 0;
    });
  }
  threads.clear();
  EXPECT_EQ(taken, kTurns);
}

TEST_F(Shared, EachOf65536RemoteProcessesKeepsARecordOfItsOwn) {
  const auto address = [](std::uint32_t rank) { return Address::ipv4(0x0a000000 + rank / 64, 7000 + rank % 64); };
  for (std::uint32_t rank = 0; rank < 65'536; ++rank) {
    state->process_at(address(rank), kStart).report = rank;
    state->machine_at(address(rank), kStart);
  }
  for (std::uint32_t rank = 0; rank < 65'536; ++rank) ASSERT_EQ(state->find_process(address(rank))->report, rank);
  EXPECT_EQ(state->find_process(address(65'536)), nullptr);
  EXPECT_EQ(state->machines_met, 1024U);
}

TEST(SharedTable, AFullOneGivesAwayTheRecordThatWasUsedLongestAgo) {
  SharedTable<int, 8> table{};
  for (std::uint64_t key = 1; key <= 9; ++key) table.claim(mix(key), kStart + (key == 3 ? 0s : 1min));
  for (std::uint64_t key = 1; key <= 9; ++key) EXPECT_EQ(table.find(mix(key)) == nullptr, key == 3);
}

TEST_F(Shared, ASuccessorTakesThePlaceOfItsPortAndItsPredecessorCannotRemoveIt) {
  roster.put({7000, 1, awake, kStart});
  roster.put({7000, 2, behind, kStart + 1500us});
  roster.remove(7000, 1);
  const std::vector<Roster::Mark> marks = roster.list(17s, kStart + 1s);
  ASSERT_EQ(marks.size(), 1U);
  EXPECT_EQ(marks[0].incarnation, 2);
  EXPECT_EQ(marks[0].state, behind);
  EXPECT_EQ(marks[0].at, kStart + 1ms);
}

TEST_F(Shared, ASleeperStaysForGoodButOneThatDoesNotWakeOrStopsMarkingDropsOut) {
  roster.put({7000, 1, asleep, kStart});
  roster.put({7001, 1, awake, kStart});
  EXPECT_EQ(roster.list(17s, kStart + 1h).size(), 1U);
  for (const Duration later : {0s, 10s})
    EXPECT_EQ(roster.wake_all(kStart + 1h + later), std::vector<std::uint16_t>{7000});
  EXPECT_TRUE(roster.list(17s, kStart + 1h + 18s).empty());
}

TEST_F(Shared, AMarkFromDaysAgoNeverSeemsToComeFromTheFuture) {
  roster.put({7000, 1, awake, kStart});
  EXPECT_TRUE(roster.list(17s, kStart + std::chrono::days(8)).empty());
}

}  // namespace
}  // namespace sennit::link
