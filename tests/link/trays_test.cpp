#include "link/trays.hpp"

#include <gtest/gtest.h>

#include <memory>

namespace sennit::link {
namespace {

using namespace std::chrono_literals;
using State = Trays::State;

constexpr std::uint32_t kReceiver = 77;
constexpr Time kNow = Time{} + 1000h;

TEST(Trays, OneIsTakenOnceAndOnlyForItsReceiver) {
  const auto trays = std::make_unique<Trays>();
  std::array<std::byte, 100> space{};
  trays->set(3, {State::data, kReceiver, kNow, 60});
  EXPECT_TRUE(trays->take(3, State::data, kReceiver + 1, space, kNow).empty());
  EXPECT_TRUE(trays->take(3, State::ack, kReceiver, space, kNow).empty());
  EXPECT_TRUE(trays->take(3, State::data, kReceiver, Bytes(space).first(59), kNow).empty());
  EXPECT_EQ(trays->take(3, State::data, kReceiver, space, kNow + 1ms).size(), 60U);
  EXPECT_TRUE(trays->take(3, State::data, kReceiver, space, kNow).empty());
  EXPECT_EQ(trays->label(3, kNow + 1s).time, kNow + 1ms);
  EXPECT_EQ(trays->clear(3), 0U);
}

TEST(Trays, TheLeaseOfADeadCarrierNeverHoldsForLongerThanAnyLease) {
  const auto trays = std::make_unique<Trays>();
  trays->set(0, {State::carries, kReceiver, kNow + 5ms});
  EXPECT_TRUE(trays->survey(kReceiver, 1, 1s, kNow).has_carrier);
  EXPECT_FALSE(trays->survey(kReceiver, 0, 1s, kNow).has_carrier);
  int seconds_held = 0;
  for (Time now = kNow + 6ms; now < kNow + 10min; now += 1s)
    seconds_held += trays->survey(kReceiver, 1, 1s, now).has_carrier ? 1 : 0;
  EXPECT_LE(seconds_held, 1);
}

}  // namespace
}  // namespace sennit::link
