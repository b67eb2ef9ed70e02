#include "reliable/congestion/congestion_window.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

constexpr std::size_t kPacket = 1024;

TEST(CongestionWindow, IsReducedAgainOnceAWindowHasBeenLost) {
  CongestionWindow cwnd(kPacket, 1 << 20);
  const std::size_t packets = cwnd.window() / kPacket;
  ASSERT_TRUE(cwnd.on_congestion());
  cwnd.on_loss(packets - 1);
  EXPECT_FALSE(cwnd.on_congestion());
  cwnd.on_loss(1);
  EXPECT_TRUE(cwnd.on_congestion());
}

TEST(CongestionWindow, ARevokedGrantShrinksTheWindowOnlyDuringRecovery) {
  CongestionWindow cwnd(kPacket, 1 << 20);
  const std::size_t initial = cwnd.window();
  cwnd.on_stall(8 * kPacket);
  EXPECT_EQ(cwnd.window(), initial);
  ASSERT_TRUE(cwnd.on_congestion());
  const std::size_t reduced = cwnd.window();
  cwnd.on_stall(8 * kPacket);
  EXPECT_EQ(cwnd.window(), reduced - 8 * kPacket);
}

TEST(CongestionWindow, WhatLocalSendersHaveAddedIsNotOfferedToOtherMachines) {
  CongestionWindow cwnd(kPacket, 1 << 20);
  const std::size_t initial = cwnd.window();
  cwnd.on_limited();
  for (const bool local : {false, true, true}) {
    cwnd.on_arrival(local);
    cwnd.on_delivery(kPacket, false, false);
  }
  EXPECT_EQ(cwnd.window(), initial + 3 * kPacket);
  cwnd.on_arrival(false);
  EXPECT_EQ(cwnd.window(), initial + kPacket);
}

}  // namespace
}  // namespace sennit::reliable
