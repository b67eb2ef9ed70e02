#include "reliable/congestion/loss_classifier.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace sennit::reliable {
namespace {

/// How often the detector fires in 10,000 packets.
int alarms(LossClassifier& detector, double loss, bool met_queue) {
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

TEST(LossClassifier, OnACleanPathOneLossWithQueueingDelayMeansCongestion) {
  LossClassifier detector;
  EXPECT_EQ(alarms(detector, 0, false), 0);
  EXPECT_TRUE(detector.observe(1, 1, 1, true));
  EXPECT_FALSE(detector.observe(1, 1, 1, false));
  EXPECT_TRUE(detector.observe(1, 10, 10, false));
}

TEST(LossClassifier, UnderLightLossFourCloseLossesAreRandomAndSevenMeanCongestion) {
  LossClassifier detector;
  for (int i = 0; i < 100; ++i) detector.observe(149, 1, 1, false);
  for (int i = 0; i < 4; ++i) EXPECT_FALSE(detector.observe(4, 1, 1, true));
  bool fired = false;
  for (int i = 0; i < 3; ++i) fired |= detector.observe(4, 1, 1, true);
  EXPECT_TRUE(fired);
}

TEST(LossClassifier, OneLossInAThousandIsLearnedToBeRandom) {
  LossClassifier detector;
  for (int i = 0; i < 10; ++i) {
    detector.observe(1, 1, 1, false);
    for (int run = 0; run < 100; ++run) detector.observe(10, 0, 0, false);
  }
  EXPECT_FALSE(detector.observe(1, 1, 1, true));
  EXPECT_GE(alarms(detector, 0.1, true), 100);
}

TEST(LossClassifier, OnALossyPathOnlyARiseInLossMeansCongestion) {
  LossClassifier detector;
  alarms(detector, 0.3, false);
  EXPECT_LE(alarms(detector, 0.3, true), 10);
  EXPECT_GE(alarms(detector, 0.5, true), 100);
}

TEST(LossClassifier, HeavyLossThatBeginsOnACleanPathIsLearnedWithinAHundredPackets) {
  LossClassifier detector;
  alarms(detector, 0.01, false);
  EXPECT_FALSE(detector.take_jump());
  for (int run = 0; run < 33; ++run) detector.observe(2, 1, 1, false);
  EXPECT_TRUE(detector.take_jump());
  EXPECT_NEAR(detector.random_loss(), 1.0 / 3, 0.05);
}

}  // namespace
}  // namespace sennit::reliable
