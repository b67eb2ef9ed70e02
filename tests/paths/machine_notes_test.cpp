#include "paths/machine_notes.hpp"

#include <gtest/gtest.h>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;
using Turn = MachineNotes::Turn;

class Neighbours : public ::testing::Test {
 protected:
  std::vector<std::uint64_t> words = std::vector<std::uint64_t>(MachineNotes::kSharedWords);
  MachineNotes first{[this] { return std::span(words); }}, second{[this] { return std::span(words); }};
  Time now{1000h};
};

TEST_F(Neighbours, LocalProcessesShareThePathOnWhichARemoteMachineLastAnswered) {
  const Machine machine = machine_of(Address::ipv4(0x0a000001, 7000));
  EXPECT_FALSE(second.last_answer(machine, now));
  first.note_answer(machine, {now, 77});
  const auto answer = second.last_answer(machine, now + 5s);
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->at, now);
  EXPECT_EQ(answer->relay, 77);
}

TEST_F(Neighbours, LocalProcessesShareOneRateLimitForPathProbes) {
  int turns = 0;
  for (const Time end = now + 1s; now < end; now += 1ms) {
    for (MachineNotes* notes : {&first, &second})
      turns += notes->take_turn(Turn::direct_trial, 1, 100ms, now, 4) ? 1 : 0;
  }
  EXPECT_EQ(turns, 4 + 9);
  EXPECT_TRUE(first.take_turn(Turn::detour_trial, 1, 100ms, now));
  second.rest(Turn::detour_trial, 1);
  EXPECT_TRUE(first.take_turn(Turn::detour_trial, 1, 100ms, now));
}

TEST_F(Neighbours, LocalProcessesShareAWaitBeforePathProbesThatDecaysWithTime) {
  first.set_patience(100ms, now);
  EXPECT_EQ(second.patience(now), 100ms);
  EXPECT_EQ(second.patience(now + 800ms), 50ms);
  EXPECT_EQ(second.patience(now + 2s), 0ms);
}

TEST(MachineNotes, WorkWithoutSharedMemory) {
  MachineNotes notes([] { return std::span<std::uint64_t>(); });
  const Time now{1h};
  EXPECT_TRUE(notes.take_turn(Turn::direct_trial, 1, 1s, now));
  EXPECT_FALSE(notes.take_turn(Turn::direct_trial, 1, 1s, now));
}

}  // namespace
}  // namespace sennit::paths
