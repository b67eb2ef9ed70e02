#include "base/starvation.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

using namespace std::chrono_literals;

TEST(Starvation, NeedsOneThreadRunnableThroughoutAndLittleOfACore) {
  StarvationCheck check{};
  Time now{1h};
  const auto a_second_later = [&](std::optional<Runnable> state) { return check.is_starved(state, now += 1s); };
  EXPECT_FALSE(a_second_later(Runnable{1, 0ms}));
  EXPECT_TRUE(a_second_later(Runnable{1, 10ms}));
  EXPECT_FALSE(a_second_later(Runnable{1, 200ms}));
  EXPECT_FALSE(a_second_later(Runnable{2, 200ms}));
  EXPECT_TRUE(a_second_later(Runnable{2, 200ms}));
  EXPECT_FALSE(a_second_later(std::nullopt));
  EXPECT_FALSE(a_second_later(std::nullopt));
}

}  // namespace
}  // namespace sennit
