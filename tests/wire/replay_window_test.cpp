#include "wire/replay_window.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"

namespace sennit::wire {
namespace {

TEST(ReplayWindow, AcceptsExactlyTheNewNumbersWithinItsReach) {
  constexpr std::uint64_t kFloor = 10'007;
  ReplayWindow window(kFloor);
  std::set<std::uint64_t> accepted;
  Random random(1);
  for (int i = 0; i < 200'000; ++i) {
    const std::uint64_t next = window.next(), spread = random.chance(0.01) ? 5000 : 70;
    const std::uint64_t number = random.chance(0.3) ? next + random.below(spread) : next - random.below(2200);
    const bool is_new = number >= kFloor && number + ReplayWindow::kReach >= next && accepted.insert(number).second;
    ASSERT_EQ(window.accept(number), is_new) << number;
  }
}

TEST(ReplayWindow, AcceptsARunAsItWouldItsNumbersOneByOne) {
  Random random(2);
  ReplayWindow by_runs(5000), one_by_one(5000);
  for (int turn = 0; turn < 100'000; ++turn) {
    const std::uint64_t spread = random.chance(0.05) ? 2 * ReplayWindow::kReach : 100;
    const std::uint64_t first = one_by_one.next() - spread + random.below(2 * spread);
    const std::size_t count = random.below(70);
    std::size_t expected = 0;
    while (expected < count && one_by_one.accept(first + expected)) ++expected;
    ASSERT_EQ(by_runs.accept_run(first, count), expected);
    ASSERT_EQ(by_runs.next(), one_by_one.next());
  }
}

}  // namespace
}  // namespace sennit::wire
