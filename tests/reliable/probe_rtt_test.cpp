#include "reliable/congestion/probe_rtt.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

TEST(ProbeRtt, NeverDrainsWithoutHeavyLoss) {
  ProbeRtt probe;
  for (Time now{1h}; now < Time{1h + 1s}; now += 10us) ASSERT_FALSE(probe.draining(false, 50us, now));
}

TEST(ProbeRtt, ProcessesThatNoticeLossAtDifferentTimesDrainTogether) {
  ProbeRtt first, second;
  int together = 0;
  for (Time now{1h}; now < Time{1h + 50ms}; now += 10us) {
    const bool one = first.draining(true, 100us, now), other = second.draining(now > Time{1h + 7ms}, 120us, now);
    together += one && other;
  }
  EXPECT_GE(together * 10us, 16 * 100us);
}

TEST(ProbeRtt, ALossyPathIsDrainedForAVanishingShareOfTheTime) {
  ProbeRtt probe;
  int draining = 0;
  for (Time now{1h}; now < Time{1h + 10s}; now += 10us) draining += probe.draining(true, 50us, now);
  EXPECT_LT(draining * 10us, 20ms);
}

}  // namespace
}  // namespace sennit::reliable
