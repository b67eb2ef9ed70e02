#include "reliable/congestion/queueing_delay.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

class QueueGaugeTest : public ::testing::Test {
 protected:
  /// The sender's clock is `ahead` of ours. With empty queues a packet takes 25 us each way.
  double measure_us(Duration ahead, Duration waited, Duration waited_on_the_way_out = {}) {
    const Duration round_trip = 50us + waited + waited_on_the_way_out;
    return gauge_.measure(wire::timestamp_of(now_ + ahead - 25us - waited), now_, round_trip) / 1.0us;
  }

  QueueingDelay gauge_;
  Time now_{100h};
};

TEST_F(QueueGaugeTest, SeesAStandingQueueAfterAQuietTimeWhicheverWayTheClocksDrifted) {
  measure_us(5h, 0us);
  now_ += 10s;
  EXPECT_NEAR(measure_us(5h + 500us, 100us), 100, 3);
  now_ += 10s;
  EXPECT_NEAR(measure_us(5h, 100us), 100, 3);
  now_ += 10s;
  EXPECT_NEAR(measure_us(5h - 500us, 0us), 0, 3);
}

TEST_F(QueueGaugeTest, DelayOnTheOutboundPathDoesNotCountAsInboundQueueing) {
  measure_us(5h, 0us);
  now_ += 1ms;
  EXPECT_NEAR(measure_us(5h, 0us, 800us), 0, 3);
}

TEST(QueueingDelay, ARoundTripCorrectsAWrongBaselineOnPathsOfAnyLength) {
  for (const Duration round_trip : std::initializer_list<Duration>{50us, 60ms, 130ms, 500ms, 4s}) {
    QueueingDelay gauge;
    for (Time now{100h}; now < Time{101h}; now += 500s) {
      const Duration waited = gauge.measure(wire::timestamp_of(now + 5h - round_trip / 2), now, round_trip);
      EXPECT_LT(waited / 1us, 3) << round_trip / 1us << " us";
    }
  }
}

}  // namespace
}  // namespace sennit::reliable
