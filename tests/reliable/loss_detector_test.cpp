#include "reliable/loss/loss_detector.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using wire::Range;

std::vector<Range> retransmission_all(LossDetector& loss_detector, wire::Timestamp timestamp) {
  std::vector<Range> lost;
  loss_detector.detect_lost(Time{}, 0s);
  while (loss_detector.has_losses()) {
    lost.push_back(loss_detector.first_loss());
    loss_detector.retransmitted(lost.back().size(), timestamp);
  }
  return lost;
}

TEST(LossDetector, AGapIsLostButTheTailOfTheSameBurstIsNot) {
  LossDetector loss_detector;
  loss_detector.sent({0, 1000}, 1);
  const std::vector<Range> arrived{{200, 300}};
  loss_detector.acknowledge({.cumulative_ack = 100, .sack_blocks = arrived, .echo = 1});
  EXPECT_EQ(retransmission_all(loss_detector, 2), (std::vector<Range>{{100, 200}}));
}

TEST(LossDetector, ARetransmissionIsLostOnlyOnLaterEvidence) {
  LossDetector loss_detector;
  loss_detector.sent({0, 1000}, 1);
  loss_detector.acknowledge({.cumulative_ack = 900, .echo = 2});
  EXPECT_EQ(retransmission_all(loss_detector, 3), (std::vector<Range>{{900, 1000}}));
  loss_detector.acknowledge({.cumulative_ack = 900, .echo = 2});
  EXPECT_TRUE(retransmission_all(loss_detector, 4).empty());
  loss_detector.acknowledge({.cumulative_ack = 900, .echo = 4});
  EXPECT_EQ(retransmission_all(loss_detector, 5).size(), 1U);
}

TEST(LossDetector, DeclaresNothingLostBeyondATruncatedListOfSackBlocks) {
  LossDetector loss_detector;
  loss_detector.sent({0, 1000}, 1);
  const std::vector<Range> arrived{{200, 300}};
  loss_detector.acknowledge({.cumulative_ack = 100, .sack_blocks = arrived, .more_sack_blocks = true, .echo = 9});
  EXPECT_EQ(retransmission_all(loss_detector, 10), (std::vector<Range>{{100, 200}}));
}

TEST(LossDetector, WaitsOutReordering) {
  LossDetector loss_detector;
  loss_detector.sent({0, 100}, wire::timestamp_of(Time(1ms)));
  loss_detector.acknowledge({.echo = wire::timestamp_of(Time(2ms))});
  EXPECT_LE(loss_detector.detect_lost(Time(3ms), 5ms), Time(6ms));
  EXPECT_FALSE(loss_detector.has_losses());
  loss_detector.acknowledge({.cumulative_ack = 100});
  EXPECT_TRUE(loss_detector.empty());
}

}  // namespace
}  // namespace sennit::reliable
