#include "reliable/congestion/loss_classifier.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace sennit::reliable {
namespace {

using enum LossClassifier::Delay;

/// How often the classifier fires in 10,000 packets.
int alarms(LossClassifier& classifier, double loss, LossClassifier::Delay delay) {
  Random random(1);
  int count = 0;
  for (std::size_t sent = 0, missing = 0; sent < 10'000; ++sent) {
    if (random.chance(loss)) {
      ++missing;
    } else {
      count += classifier.observe(1, missing, missing, delay);
      missing = 0;
    }
  }
  return count;
}

TEST(LossClassifier, OnACleanPathOneLossInAQueueIsEnough) {
  LossClassifier classifier;
  EXPECT_EQ(alarms(classifier, 0, low), 0);
  EXPECT_TRUE(classifier.observe(1, 1, 1, queued));
  EXPECT_FALSE(classifier.observe(1, 1, 1, low));
  EXPECT_TRUE(classifier.observe(1, 10, 10, low));
}

TEST(LossClassifier, InLightLossFourCloseLossesAreChanceAndSevenAreNot) {
  LossClassifier classifier;
  for (int i = 0; i < 100; ++i) classifier.observe(149, 1, 1, low);
  for (int i = 0; i < 4; ++i) EXPECT_FALSE(classifier.observe(4, 1, 1, queued));
  bool fired = false;
  for (int i = 0; i < 3; ++i) fired |= classifier.observe(4, 1, 1, queued);
  EXPECT_TRUE(fired);
}

TEST(LossClassifier, OneLossInAThousandIsKnownForChance) {
  LossClassifier classifier;
  for (int i = 0; i < 10; ++i) {
    classifier.observe(1, 1, 1, low);
    for (int run = 0; run < 100; ++run) classifier.observe(10, 0, 0, low);
  }
  EXPECT_FALSE(classifier.observe(1, 1, 1, queued));
  EXPECT_GE(alarms(classifier, 0.1, queued), 100);
}

TEST(LossClassifier, AQueueThatWasNeverSeenEmptyIsNotTakenForRandomLoss) {
  LossClassifier classifier;
  EXPECT_FALSE(classifier.observe(1, 1, 1, typical));
  EXPECT_GE(alarms(classifier, 0.3, typical), 100);
  EXPECT_EQ(classifier.random_loss(), 0);
}

TEST(LossClassifier, OnALossyPathOnlyExtraLossShowsAnOverflow) {
  LossClassifier classifier;
  alarms(classifier, 0.3, low);
  EXPECT_LE(alarms(classifier, 0.3, queued), 10);
  EXPECT_GE(alarms(classifier, 0.5, queued), 100);
}

}  // namespace
}  // namespace sennit::reliable
