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

}  // namespace
}  // namespace sennit::wire
