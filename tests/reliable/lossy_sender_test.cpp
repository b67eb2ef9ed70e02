#include "reliable/congestion/lossy_sender.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

class TwoSenders : public ::testing::Test {
 protected:
  /// Each sends 5,000 packets, and has a gap in every so many. Returns whether the first then stands out.
  bool first_stands_out(std::size_t first_spacing, std::size_t second_spacing) {
    bool stands_out = false;
    for (std::size_t packet = 1; packet <= 5000; ++packet) {
      CongestionSample sample;
      sample.leading = 1;
      sample.gaps = packet % first_spacing == 0 ? 1 : 0;
      stands_out = first_.observe(sample, tally_);
      sample.gaps = packet % second_spacing == 0 ? 1 : 0;
      EXPECT_FALSE(second_.observe(sample, tally_));
    }
    return stands_out;
  }

  std::atomic<std::uint64_t> tally_ = UINT64_MAX - 100;  // It wraps.
  LossySender first_, second_;
};

TEST_F(TwoSenders, LossThatBothHaveSinglesNeitherOut) { EXPECT_FALSE(first_stands_out(5, 7)); }

TEST_F(TwoSenders, OneStandsOutForAsLongAsItLosesFarMore) {
  EXPECT_TRUE(first_stands_out(5, 200));
  EXPECT_FALSE(first_stands_out(1000, 200));
}

}  // namespace
}  // namespace sennit::reliable
