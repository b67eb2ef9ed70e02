#include "reliable/loss_recovery.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using wire::Range;

std::vector<Range> repair_all(LossRecovery& recovery, wire::Stamp stamp) {
  std::vector<Range> lost;
  recovery.judge_suspects(Time{}, 0s);
  while (recovery.has_losses()) {
    lost.push_back(recovery.first_loss());
    recovery.repaired(lost.back().size(), stamp);
  }
  return lost;
}

TEST(LossRecovery, AGapIsLostButTheTailOfTheSameBurstIsNot) {
  LossRecovery recovery;
  recovery.sent({0, 1000}, 1);
  const std::vector<Range> arrived{{200, 300}};
  recovery.acknowledge({.received = 100, .ranges = arrived, .echo = 1});
  EXPECT_EQ(repair_all(recovery, 2), (std::vector<Range>{{100, 200}}));
}

TEST(LossRecovery, ARepairIsLostOnlyOnLaterEvidence) {
  LossRecovery recovery;
  recovery.sent({0, 1000}, 1);
  recovery.acknowledge({.received = 900, .echo = 2});
  EXPECT_EQ(repair_all(recovery, 3), (std::vector<Range>{{900, 1000}}));
  recovery.acknowledge({.received = 900, .echo = 2});
  EXPECT_TRUE(repair_all(recovery, 4).empty());
  recovery.acknowledge({.received = 900, .echo = 4});
  EXPECT_EQ(repair_all(recovery, 5).size(), 1U);
}

TEST(LossRecovery, SaysNothingOfWhatLiesBeyondAShortenedList) {
  LossRecovery recovery;
  recovery.sent({0, 1000}, 1);
  const std::vector<Range> arrived{{200, 300}};
  recovery.acknowledge({.received = 100, .ranges = arrived, .more_ranges = true, .echo = 9});
  EXPECT_EQ(repair_all(recovery, 10), (std::vector<Range>{{100, 200}}));
}

TEST(LossRecovery, WaitsOutReordering) {
  LossRecovery recovery;
  recovery.sent({0, 100}, wire::stamp_of(Time(1ms)));
  recovery.acknowledge({.echo = wire::stamp_of(Time(2ms))});
  EXPECT_LE(recovery.judge_suspects(Time(3ms), 5ms), Time(6ms));
  EXPECT_FALSE(recovery.has_losses());
  recovery.acknowledge({.received = 100});
  EXPECT_TRUE(recovery.empty());
}

}  // namespace
}  // namespace sennit::reliable
