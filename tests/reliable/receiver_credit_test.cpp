#include "reliable/congestion/receiver_credit.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kGrantedPacket = 1000, kWindow = 60 * kGrantedPacket;
constexpr wire::Offset kFar = 1 << 30;

TEST(ReceiverCredit, ASenderThatTricklesAndKeepsStallingDoesNotHoldTheOthersUp) {
  CongestionWindow cwnd(kGrantedPacket, kWindow);
  GrantScheduler grants(cwnd, kGrantedPacket);
  Credit slow{.demand = kFar, .ceiling = kFar}, sound = slow;
  Time now{100s};
  grants.update(slow);
  ASSERT_EQ(grants.grant_next(now), &slow);
  cwnd.on_congestion();

  constexpr int kRoundTrips = 3000;
  for (int round_trip = 0; round_trip < kRoundTrips; ++round_trip, now += 1ms) {
    slow.stalled = round_trip % 300 == 10;
    if (!slow.stalled) slow.arrived += 10;
    grants.update(slow);
    sound.arrived = sound.limit;
    grants.update(sound);
    while (grants.grant_next(now) != nullptr) {
    }
  }
  EXPECT_GT(sound.arrived, kRoundTrips * cwnd.window() / 2);
}

TEST(ReceiverCredit, WithoutRoomAtTheClientOnlyTheFirstGrantIsForAHeaderAndNothingIsPreGranted) {
  CongestionWindow cwnd(kGrantedPacket, kWindow);
  GrantScheduler grants(cwnd, kGrantedPacket, nullptr, [](PeerIndex) { return Intake{.room = 0}; });
  Credit credit{.demand = 10 * kGrantedPacket, .ceiling = kFar};
  grants.update(credit);
  ASSERT_EQ(grants.grant_next(Time{100s}), &credit);
  EXPECT_LT(credit.limit, 2 * kLeastUsefulGrant);
  EXPECT_EQ(grants.in_flight(), kGrantedPacket);
  EXPECT_EQ(grants.grant_next(Time{100s}), nullptr) << "before the header has come";

  credit.arrived = 40;
  grants.update(credit);
  ASSERT_EQ(grants.grant_next(Time{100s}), &credit);
  EXPECT_GE(credit.limit, credit.demand);
  EXPECT_LT(grants.announce(credit), credit.demand + kGrantedPacket);
}

TEST(ReceiverCredit, ASenderThatFoundNoRoomIsNotPreGrantedUntilALaterMessageHasFoundSome) {
  CongestionWindow cwnd(kGrantedPacket, kWindow);
  Intake intake{.room = 0};
  GrantScheduler grants(cwnd, kGrantedPacket, nullptr, [&](PeerIndex) { return intake; });
  Credit credit{.ceiling = kFar};
  const auto is_pre_granted_after_a_backlog = [&] {
    credit.demand = credit.limit + 4 * kGrantedPacket;
    grants.update(credit);
    EXPECT_EQ(grants.grant_next(Time{100s}), &credit);
    credit.arrived = credit.demand = std::min(credit.demand, credit.limit);
    grants.update(credit);
    intake = {};
    return grants.announce(credit) >= credit.demand + kGrantedPacket;
  };
  EXPECT_FALSE(is_pre_granted_after_a_backlog()) << "the header";
  EXPECT_FALSE(is_pre_granted_after_a_backlog()) << "its payload, which has been asked for";
  EXPECT_TRUE(is_pre_granted_after_a_backlog());
}

TEST(ReceiverCredit, AnOverloadPostponesTheWriteOffOnlyIfRoundTripsAreLong) {
  const auto is_granted_after_a_second = [](Duration round_trip) {
    CongestionWindow cwnd(kGrantedPacket, kWindow);
    GrantScheduler grants(cwnd, kGrantedPacket);
    Credit slow{.demand = kFar, .ceiling = kFar}, sound = slow;
    grants.set_overloaded(true, round_trip);
    grants.update(slow);
    EXPECT_EQ(grants.grant_next(Time{100s}), &slow);
    grants.update(sound);
    EXPECT_EQ(grants.grant_next(Time{100s}), nullptr);
    return grants.grant_next(Time{101s}) == &sound;
  };
  EXPECT_TRUE(is_granted_after_a_second(100us));
  EXPECT_FALSE(is_granted_after_a_second(100ms));
}

}  // namespace
}  // namespace sennit::reliable
