#include <gtest/gtest.h>

#include "base/random.hpp"
#include "reliable/overflow_detector.hpp"
#include "reliable/queue_gauge.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

/// How often the detector fires in 10,000 packets.
int alarms(OverflowDetector& detector, double loss, bool met_queue) {
  Random random(1);
  int count = 0;
  for (std::size_t sent = 0, missing = 0; sent < 10'000; ++sent) {
    if (random.chance(loss)) {
      ++missing;
    } else {
      count += detector.observe(1, missing, missing, met_queue);
      missing = 0;
    }
  }
  return count;
}

TEST(OverflowDetector, OnACleanPathOneLossInAQueueIsEnough) {
  OverflowDetector detector;
  EXPECT_EQ(alarms(detector, 0, false), 0);
  EXPECT_TRUE(detector.observe(1, 1, 1, true));
  EXPECT_FALSE(detector.observe(1, 1, 1, false));
  EXPECT_TRUE(detector.observe(1, 10, 10, false));
}

TEST(OverflowDetector, OnALossyPathOnlyMoreLossIs) {
  OverflowDetector detector;
  alarms(detector, 0.3, false);
  EXPECT_LE(alarms(detector, 0.3, true), 10);
  EXPECT_GE(alarms(detector, 0.5, true), 100);
}

class QueueGaugeTest : public testing::Test {
 protected:
  /// The sender's clock is `ahead` of ours. With empty queues a packet takes 25 us each way.
  double measure_us(Duration ahead, Duration waited, Duration waited_on_the_way_out = {}) {
    const Duration round_trip = 50us + waited + waited_on_the_way_out;
    return gauge_.measure(wire::stamp_of(now_ + ahead - 25us - waited), now_, round_trip) / 1.0us;
  }

  QueueGauge gauge_;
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

TEST_F(QueueGaugeTest, DoesNotBlameTheWayInForTheWayOut) {
  measure_us(5h, 0us);
  now_ += 1ms;
  EXPECT_NEAR(measure_us(5h, 0us, 800us), 0, 3);
}

}  // namespace
}  // namespace sennit::reliable
