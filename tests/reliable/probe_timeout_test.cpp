#include "reliable/loss/probe_timeout.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

// The rate contract spaces probes by the time since `since`, so moving it would begin a new series of quick probes.
TEST(ProbeTimeout, AKeepaliveDoesNotRestartTheBackOffOfAPostponedProbe) {
  Random random(1);
  ProbeTimeout timer;
  const Time start{100h};
  timer.start(start, 5ms, {}, random);
  timer.postpone(start + 10ms, random);
  timer.start(start + 1s, 5ms, {}, random);
  EXPECT_EQ(timer.since(), start);
  timer.answered();
  timer.start(start + 2s, 5ms, {}, random);
  EXPECT_EQ(timer.since(), start + 2s);
}

}  // namespace
}  // namespace sennit::reliable
