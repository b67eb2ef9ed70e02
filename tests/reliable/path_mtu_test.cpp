#include "reliable/loss/path_mtu.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using enum PathMtu::Verdict;

struct JumboPath : ::testing::Test {
  JumboPath() { mtu.start(kAgreed, wire::Header::kBytes); }

  static constexpr std::uint16_t kAgreed = 8972;
  const Time now = Time{} + 1s;
  PathMtu mtu;
};

TEST_F(JumboPath, PacketsShrinkOnlyAfterManyFailuresOverALongTime) {
  EXPECT_EQ(mtu.judge(100, 10ms, false, kAgreed, now), keep);
  EXPECT_EQ(mtu.judge(2, 1s, false, kAgreed, now), keep);
  EXPECT_EQ(mtu.judge(8, 1s, false, kAgreed, now), shrink);
}

TEST_F(JumboPath, EachSmallerSizeGetsItsOwnTriesBeforeThePathIsHopeless) {
  mtu.shrink(8, std::nullopt, now);
  EXPECT_EQ(mtu.packet_bytes(), 1200);
  EXPECT_EQ(mtu.judge(15, 1s, false, kAgreed, now), keep);
  ASSERT_EQ(mtu.judge(16, 1s, false, kAgreed, now), shrink);
  mtu.shrink(16, std::nullopt, now);
  EXPECT_EQ(mtu.packet_bytes(), 512);
  EXPECT_EQ(mtu.judge(24, 1s, false, kAgreed, now), keep);
  EXPECT_EQ(mtu.judge(48, 1s, false, kAgreed, now), keep);
  EXPECT_EQ(mtu.judge(48, 9s, true, kAgreed, now), hopeless);
}

TEST_F(JumboPath, OneFailureAtEachSizeIsEnoughOnceTimeRunsOut) {
  EXPECT_EQ(mtu.judge(1, 6s, true, kAgreed, now), keep);
  ASSERT_EQ(mtu.judge(2, 6s, true, kAgreed, now), shrink);
  mtu.shrink(2, 0, now);
  EXPECT_EQ(mtu.packet_bytes(), 512);
  EXPECT_EQ(mtu.judge(3, 7s, true, kAgreed, now), keep);
  EXPECT_EQ(mtu.judge(4, 8s, true, kAgreed, now), hopeless);
}

TEST_F(JumboPath, PacketsShrinkToTheKernelsMtuAndGrowBackAfterHalfAMinute) {
  mtu.shrink(8, 1472, now);
  mtu.judge(0, {}, false, kAgreed, now + 29s);
  EXPECT_EQ(mtu.packet_bytes(), 1472);
  mtu.judge(0, {}, false, kAgreed, now + 30s);
  EXPECT_EQ(mtu.packet_bytes(), kAgreed);
}

}  // namespace
}  // namespace sennit::reliable
