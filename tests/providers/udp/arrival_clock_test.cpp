#include "providers/udp/arrival_clock.hpp"

#include <gtest/gtest.h>

namespace sennit::udp {
namespace {

using namespace std::chrono_literals;

TEST(ArrivalClock, WithholdsStampsFromWhenTheClockIsSetUntilTheSocketHasBeenEmpty) {
  ArrivalClock clock(1000s);
  clock.observe_offset(1000s);
  EXPECT_EQ(clock.convert(1005s), Time(5s));
  clock.observe_offset(400s);
  EXPECT_EQ(clock.convert(1006s), std::nullopt);
  clock.observe_offset(400s);
  EXPECT_EQ(clock.convert(1007s), std::nullopt);
  clock.socket_was_empty();
  EXPECT_EQ(clock.convert(408s), Time(8s));
}

}  // namespace
}  // namespace sennit::udp
