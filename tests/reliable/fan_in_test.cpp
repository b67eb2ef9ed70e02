#include <gtest/gtest.h>

#include "support/dense_machine.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using test::DenseMachine;
using test::Flight;

constexpr std::size_t kSenders = 40, kDirect = 1, kCarrier = 2;

bool is_fan_in(const Flight& flight) { return wire::is_segment(flight.bytes) && wire::is_fan_in(flight.bytes); }

/// Member 0 is the hub. The others get their turns in order, so the first sends directly and the second carries.
class FanInTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.scatter(100) && network.settle() && network.scatter(100));
    network.run(1s);
  }

  void post(std::uint64_t bytes) {
    for (std::size_t sender = 1; sender <= kSenders; ++sender) network[sender].send_to(0, bytes);
    posted += kSenders * bytes;
  }
  bool all_arrive(Duration most) {
    return network.run(most, [&] { return network[0].received == posted; }) && network[0].wrong == 0;
  }

  DenseMachine network{kSenders, {.encrypt = GetParam()}};
  std::uint64_t posted = 0;
};

TEST_P(FanInTest, AMachinesMessagesAndTheirAcknowledgementsTakeAFewPacketsAtTheHub) {
  const Statistics before = network[0].statistics;
  post(100);
  EXPECT_TRUE(all_arrive(8 * DenseMachine::kDelay));
  network.settle();
  const Statistics& after = network[0].statistics;
  EXPECT_GE(after.packets_fanned_in, kSenders - 2);
  EXPECT_LT(after.packets_received + after.packets_sent - before.packets_received - before.packets_sent, kSenders);
  EXPECT_EQ(network.total(&Statistics::retransmissions) + network.total(&Statistics::carriers_missed), 0U);
}

TEST_P(FanInTest, EverySizeUpToAPacketAndBeyondArrivesOnce) {
  for (std::size_t bytes = 1; bytes < 1600; bytes += bytes < 1300 ? 199 : 7) {
    post(bytes);
    ASSERT_TRUE(all_arrive(10ms)) << bytes;
    network.settle();
  }
  EXPECT_EQ(network.total(&Statistics::retransmissions), 0U);
}

TEST_P(FanInTest, PacketsOfOverHalfASegmentFillTheSegments) {
  const std::uint64_t before = network[0].statistics.packets_received;
  post(700);
  EXPECT_TRUE(all_arrive(8 * DenseMachine::kDelay));
  EXPECT_LT(network[0].statistics.packets_received - before, kSenders * 3 / 4);
}

TEST_P(FanInTest, ASegmentThatIsLostOrLateCostsOnlyThePacketsThatItHasPartsOf) {
  for (const std::size_t number : {0, 1, 7}) {
    for (const bool comes_late : {false, true}) {
      std::optional<Flight> missing;
      network.passes = [&](Flight& flight) {
        const auto place = is_fan_in(flight) ? wire::read_fan_in_prefix(flight.bytes) : std::nullopt;
        if (!place || place->count < kSenders / 2) return true;
        if (place->number == number) missing = flight;
        if (place->number == number + 3 && comes_late) network.inject(*missing);
        return place->number != number;
      };
      const std::uint64_t before = network.total(&Statistics::retransmissions);
      post(1000);
      ASSERT_TRUE(all_arrive(200ms));
      EXPECT_TRUE(missing);
      EXPECT_LE(network.total(&Statistics::retransmissions) - before, 3U);
      network.run(1s);
    }
  }
}

TEST_P(FanInTest, ALoneMessageGoesDirectlyAndSoDoesASecond) {
  for (const std::size_t sender : {kDirect, kCarrier}) network[sender].send_to(0, 100);
  posted = 200;
  EXPECT_TRUE(all_arrive(DenseMachine::kDelay + 1us));
  network.settle();
  EXPECT_EQ(network.total(&Statistics::turns_parked) + network[0].statistics.packets_fanned_in, 0U);
}

TEST_P(FanInTest, ASecondMessageJoinsTheFirstInItsTray) {
  post(100);
  network.run(1us);
  post(100);
  EXPECT_TRUE(all_arrive(8 * DenseMachine::kDelay));
  EXPECT_GE(network[0].statistics.packets_fanned_in, 2 * (kSenders - 2));
  EXPECT_EQ(network[0].statistics.packets_reordered, 0U);
}

TEST_P(FanInTest, BulkTakesItsSendersTrayAlong) {
  post(100);
  network.run(1us);
  network[kSenders].send_to(0, 100'000);
  posted += 100'000;
  EXPECT_TRUE(all_arrive(1ms));
  EXPECT_EQ(network.total(&Statistics::retransmissions) + network[0].statistics.packets_reordered, 0U);
}

TEST_P(FanInTest, AnotherSendsTheTraysOfACarrierThatIsPaused) {
  post(100);
  network.run(1us);
  network[kCarrier].away_until = network.now + 1s;
  EXPECT_TRUE(all_arrive(20ms));
  EXPECT_GE(network[0].statistics.packets_fanned_in, kSenders - 2);
  EXPECT_EQ(network.total(&Statistics::carriers_missed), 1U);
}

TEST_P(FanInTest, ACarrierThatClosesSendsThemFirst) {
  post(100);
  network.run(1us);
  network[kCarrier].transport->begin_close();
  EXPECT_TRUE(all_arrive(2 * DenseMachine::kDelay));
}

TEST_P(FanInTest, WhatNoBundleGetsThroughIsRepeatedDirectly) {
  network.passes = [](Flight& flight) { return !is_fan_in(flight); };
  post(500);
  EXPECT_TRUE(all_arrive(200ms));
  EXPECT_EQ(network[0].statistics.packets_fanned_in, 0U);
}

TEST_P(FanInTest, AMachineAsksOnceForAGrantIfAllTogetherWouldSendMuch) {
  const std::uint64_t grants = network[0].statistics.grants;
  post(1200);
  EXPECT_TRUE(all_arrive(8 * DenseMachine::kDelay));
  EXPECT_EQ(network[0].statistics.grants - grants, 1U);
}

TEST_P(FanInTest, TheAnswersDoNotWaitForEverForASegmentThatIsLost) {
  bool answered = false;
  network.passes = [&](Flight& flight) {
    answered |= flight.from == 0 && wire::is_segment(flight.bytes);
    if (!is_fan_in(flight)) return true;
    const wire::Segment::Place place = wire::read_fan_in_prefix(flight.bytes).value();
    return place.count == 1 || place.number + 1 != place.count;
  };
  post(500);
  EXPECT_TRUE(network.run(2 * wire::kMaxAckDelay, [&] { return answered; }));
  EXPECT_TRUE(all_arrive(200ms));
}

TEST_P(FanInTest, SegmentsThatAreDamagedOrRepeatedHarmNothing) {
  std::size_t place = 0;
  network.passes = [&](Flight& flight) {
    if (!is_fan_in(flight)) return true;
    Flight damaged = flight;
    damaged.bytes[place++ % std::min<std::size_t>(flight.bytes.size(), 64)] ^= std::byte{0x11};
    network.inject(damaged);
    network.inject(flight);
    return true;
  };
  for (int round = 0; round < 8; ++round) {
    post(300);
    ASSERT_TRUE(all_arrive(200ms));
    network.settle();
  }
  EXPECT_GT(place, 64U);
  EXPECT_EQ(network.total(&Statistics::sessions_failed), 0U);
}

// Without encryption each copy counts as authentic, as a peer's fresh packets would with it.
TEST(FanIn, ABundleThatNeverEndsHoldsNoAnswerForEver) {
  DenseMachine network(1);
  ASSERT_TRUE(network.warm_up());
  Flight endless{1, 0, {}};
  bool answered = false;
  network.passes = [&](Flight& flight) {
    answered |= flight.from == 0;
    if (flight.from == 0 || !endless.bytes.empty()) return false;
    endless.bytes.resize(wire::Segment::kOverheadBytes + flight.bytes.size());
    wire::write_fan_in_prefix(endless.bytes.data(), {.number = 1, .count = 3});
    wire::write_labelled(&endless.bytes[wire::kPrefixBytes], wire::Segment::kParked, flight.bytes);
    return false;
  };
  network[1].send_to(0, 100);
  network.run(1us);
  for (int copy = 0; copy < 10'000 && !answered; ++copy) {
    network.inject(endless);
    network.run(1us);
  }
  EXPECT_EQ(network[0].received, 100U);
  EXPECT_TRUE(answered);
}

INSTANTIATE_TEST_SUITE_P(PlainAndEncrypted, FanInTest, ::testing::Bool());

}  // namespace
}  // namespace sennit::reliable
