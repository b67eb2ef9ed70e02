#include <gtest/gtest.h>

#include <set>

#include "reliable/bundles/allowance.hpp"
#include "support/dense_machine.hpp"

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using test::DenseMachine;
using test::Flight;

/// The segments that leave while every receiver is sent so many bytes.
std::vector<Flight> overhear(DenseMachine& network, std::uint64_t bytes) {
  std::vector<Flight> segments;
  network.passes = [&](Flight& flight) {
    if (wire::is_segment(flight.bytes)) segments.push_back(flight);
    return true;
  };
  EXPECT_TRUE(network.scatter(bytes));
  network.passes = [](Flight&) { return true; };
  network.settle();
  return segments;
}

std::size_t carrier_of(DenseMachine& network) { return overhear(network, 100).at(0).to; }

class BundledSizes : public ::testing::TestWithParam<std::tuple<std::size_t, bool>> {};

TEST_P(BundledSizes, TakeOneSendForTheMachine) {
  const auto [bytes, encrypt] = GetParam();
  DenseMachine network(6, {.encrypt = encrypt});
  ASSERT_TRUE(network.warm_up());
  const std::uint64_t sends = network[0].sends;
  ASSERT_TRUE(network.scatter(bytes, 2 * DenseMachine::kDelay));
  EXPECT_EQ(network[0].sends - sends, 1U);
  network.settle();
  EXPECT_EQ(network.total(&Statistics::retransmissions) + network.total(&Statistics::packets_reordered), 0U);
}

INSTANTIATE_TEST_SUITE_P(Bundles, BundledSizes,
                         ::testing::Combine(::testing::Values(1, 64, 700, 1390, 1400, 1430, 1500, 8192),
                                            ::testing::Bool()));

TEST(Bundles, SegmentsFitThePathAndAllButTheLastAreOfOneSize) {
  DenseMachine network(7);
  ASSERT_TRUE(network.warm_up());
  for (std::size_t bytes = 200; bytes < 5000; bytes += 37) {
    const std::vector<Flight> segments = overhear(network, bytes);
    ASSERT_GE(segments.size(), 2U) << bytes;
    EXPECT_LE(segments.front().bytes.size(), ProviderLimits{}.packet_bytes);
    EXPECT_LE(segments.back().bytes.size(), segments.front().bytes.size());
    for (const Flight& segment : std::span(segments).first(segments.size() - 1))
      EXPECT_EQ(segment.bytes.size(), segments.front().bytes.size());
  }
}

TEST(Bundles, ALoneMessageAndBulkGoDirectly) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up());
  const std::uint64_t bundled = network[0].statistics.packets_bundled;
  network[0].send_to(2, 100);
  network[0].send_to(3, 0);
  network.settle();
  for (const std::size_t receiver : {1, 2}) network[0].send_to(receiver, 40'000);
  network.settle();
  EXPECT_EQ(network[2].received, network[3].received + 40'100);
  EXPECT_EQ(network[0].statistics.packets_bundled, bundled);
}

TEST(Bundles, TheyRestWhileBulkFlows) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up() && network.scatter(60'000));
  EXPECT_TRUE(overhear(network, 100).empty());
  EXPECT_EQ(overhear(network, 100).size(), 1U);
}

TEST(Bundles, TheyGoOnBesideTurnsThatAreJustTooLargeForThem) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up() && network.scatter(16'000));
  EXPECT_EQ(overhear(network, 100).size(), 1U);
}

TEST(Bundles, TheDeliveryAcksOfAnExchangeWaitForEachOtherButNotForLong) {
  struct Case {
    std::uint32_t pending_receives;
    std::size_t acks, sends_at_once, sends_in_all;
  };
  for (const Case& each : {Case{1, 6, 1, 1}, Case{1, 3, 0, 1}, Case{0, 3, 3, 3}}) {
    DenseMachine network(6);
    ASSERT_TRUE(network.warm_up() && network.scatter(100));
    DenseMachine::Member& sender = network[0];
    sender.sends_delivery_acks = true;
    sender.pending_receives = each.pending_receives;
    const std::uint64_t sends = sender.sends;
    for (std::size_t peer = 1; peer <= each.acks; ++peer) {
      sender.send_to(peer, 5);
      network.run(2us);
    }
    EXPECT_EQ(sender.sends - sends, each.sends_at_once);
    network.run(5 * Allowance::kSavedPerSend);
    EXPECT_EQ(sender.sends - sends, each.sends_in_all);
  }
}

TEST(Bundles, TheSettingTurnsThemOff) {
  DenseMachine network(4, {.bundles = false});
  ASSERT_TRUE(network.warm_up());
  EXPECT_TRUE(overhear(network, 100).empty());
}

TEST(Bundles, ProcessesAtOneAddressThatShareNoMemoryGetABundleEach) {
  DenseMachine network(6, {}, 4);
  ASSERT_TRUE(network.warm_up());
  EXPECT_EQ(overhear(network, 100).size(), 2U);
  EXPECT_EQ(network.total(&Statistics::retransmissions), 0U);
}

TEST(Bundles, ANeighbourThatSleepsIsSentItsPacketsThroughTheKernel) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up());
  network[carrier_of(network) % 4 + 1].sleeps = true;
  network.settle();
  EXPECT_TRUE(network.scatter(3000, 3 * DenseMachine::kDelay));
  EXPECT_EQ(network.total(&Statistics::packets_sent_on), 3U);
}

TEST(Bundles, AProviderThatTakesNothingLosesNoPacket) {
  DenseMachine network(30);
  ASSERT_TRUE(network.warm_up());
  network[0].is_jammed = true;
  for (int round = 0; round < 4; ++round) network.scatter(9000, 100us);
  network[0].is_jammed = false;
  EXPECT_TRUE(network.scatter(1));
  EXPECT_EQ(network.total(&Statistics::retransmissions), 0U);
}

TEST(Bundles, WhatOvertakesAHeldBundleCausesNoRetransmission) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up());
  const std::size_t carrier = carrier_of(network), neighbour = carrier % 4 + 1;
  network[carrier].away_until = network.now + 500us;
  EXPECT_FALSE(network.scatter(100, 100us));
  network[0].send_to(neighbour, 100);
  network.settle();
  EXPECT_EQ(network[neighbour].received, network[carrier].received + 100);
  EXPECT_GT(network[neighbour].statistics.packets_reordered, 0U);
  EXPECT_EQ(network.total(&Statistics::retransmissions), 0U);
}

TEST(Bundles, ABundleThatWasOnlyHeldUpLeavesNoMemoryOfALoss) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up());
  const std::size_t carrier = carrier_of(network), neighbour = carrier % 4 + 1;
  network[carrier].away_until = network.now + 20ms;
  ASSERT_TRUE(network.scatter(100, 15ms, carrier));
  network.run(1s);
  ASSERT_GT(network[neighbour].statistics.dropped_duplicate, 0U);
  // An endpoint that has lately seen a loss predicts nothing.
  for (int step = 0; step < 5; ++step) {
    network[neighbour].send_to(0, 10);
    ASSERT_TRUE(network.scatter(10));
  }
  EXPECT_GT(network[neighbour].statistics.packets_predicted, 0U);
  EXPECT_GT(network[0].statistics.packets_predicted, 0U);
}

TEST(Bundles, ACarrierThatStopsDelaysItsNeighboursOnceAndFailsNone) {
  DenseMachine network(5);
  ASSERT_TRUE(network.warm_up());
  const std::size_t carrier = carrier_of(network);
  network[carrier].away_until = kNever;
  ASSERT_TRUE(network.scatter(100, 20ms, carrier));
  const std::uint64_t bundles = network[0].statistics.bundles_sent;
  for (int step = 0; step < 1200; ++step) {
    ASSERT_TRUE(network.scatter(100, 3 * DenseMachine::kDelay, carrier)) << step;
    if (network[0].statistics.sessions_failed != 0) break;
    network.run(10ms);
  }
  EXPECT_EQ(network.total(&Statistics::sessions_failed), 1U);
  EXPECT_GT(network[0].statistics.bundles_sent, bundles + 100);
}

/// The share of a second for which the receivers but one wait for their messages, beyond the network's delay.
double share_of_time_lost(DenseMachine& network, std::size_t excused, const std::function<void()>& before_step) {
  Duration lost{};
  for (const Time end = network.now + 1s; network.now < end; network.run(100us)) {
    before_step();
    const Time began = network.now;
    EXPECT_TRUE(network.scatter(100, 1s, excused));
    lost += network.now - began - DenseMachine::kDelay;
  }
  return std::chrono::duration<double>(lost).count();
}

TEST(Bundles, ACarrierThatComputesCostsItsNeighboursLittle) {
  for (const bool sleeps : {false, true}) {
    for (const Duration computing : {300us, 900us, 4000us}) {
      DenseMachine network(5);
      ASSERT_TRUE(network.warm_up());
      const std::size_t carrier = carrier_of(network);
      for (std::size_t number = 1; number <= 5; ++number) network[number].sleeps = sleeps;
      const auto compute = [&] {
        if (network[carrier].away_until >= network.now) return;
        network.run(1us);
        network[carrier].away_until = network.now + computing;
      };
      EXPECT_LT(share_of_time_lost(network, carrier, compute), 0.08) << computing.count() << " " << sleeps;
    }
  }
}

TEST(Bundles, APathThatDropsEveryBundleCostsLittle) {
  DenseMachine network(5);
  ASSERT_TRUE(network.warm_up());
  network.passes = [](Flight& flight) { return !wire::is_segment(flight.bytes); };
  EXPECT_LT(share_of_time_lost(network, 0, [] {}), 0.08);
}

TEST(Bundles, ASegmentWithoutTheIdOfASessionIsNotHandedOn) {
  DenseMachine network(4);
  ASSERT_TRUE(network.warm_up());
  const Flight genuine = overhear(network, 100).at(0);
  const std::uint64_t handed_on = network.total(&Statistics::packets_handed_on);
  Flight forged = genuine, misdirected = genuine;
  forged.bytes[wire::kChecksumBytes + 7] ^= std::byte{1};
  misdirected.to = genuine.to % 4 + 1;
  network.passes = [](Flight&) { return ADD_FAILURE() << "it was answered", false; };
  network.inject(forged);
  network.inject(misdirected);
  network.settle();
  EXPECT_EQ(network.total(&Statistics::packets_handed_on), handed_on);
  EXPECT_EQ(network.total(&Statistics::dropped_no_session), 2U);
}

TEST(Bundles, WhoeverTakesACarriersPortLearnsNoOtherSessionsId) {
  DenseMachine network(4);
  std::set<std::uint64_t> ids, masked;
  network.passes = [&](Flight& flight) {
    if (flight.from == 0 && wire::belongs_to_session(flight.bytes)) ids.insert(wire::id_of(flight.bytes));
    return true;
  };
  ASSERT_TRUE(network.warm_up());
  ASSERT_EQ(ids.size(), 4U);
  for (int round = 0; round < 5; ++round) {
    Flight segment = overhear(network, 100).at(0);
    for (Bytes rest = Bytes(segment.bytes).subspan(wire::kPrefixBytes); const auto each = wire::next_labelled(rest);) {
      EXPECT_FALSE(ids.contains(wire::id_of(each->packet)));
      masked.insert(wire::id_of(each->packet));
      // A checksum is linear, so a visible one would give away 32 bits of the id.
      for (const std::uint64_t id : ids) {
        store(&each->packet[wire::kChecksumBytes], id);
        EXPECT_FALSE(wire::checksum_holds(each->packet));
      }
    }
  }
  EXPECT_EQ(masked.size(), 20U);
}

TEST(Allowance, WaitsThatOverlapCountOnce) {
  Allowance allowance;
  const Time start(1h);
  for (int waiter = 0; waiter < 10; ++waiter) allowance.waited(start, start + 9ms);
  EXPECT_TRUE(allowance.holds(start + 9ms));
  allowance.waited(start, start + 18ms);
  EXPECT_FALSE(allowance.holds(start + 18ms));
}

TEST(Allowance, NeitherCreditNorDebtGrowsWithoutBound) {
  Allowance allowance;
  Time now(1h);
  allowance.saved_sends(1'000'000);
  for (int wait = 0; wait < 100; ++wait, now += 10ms) allowance.waited(now - 1h, now);
  EXPECT_FALSE(allowance.holds(now));
  EXPECT_TRUE(allowance.holds(now + Allowance::kLimit * Allowance::kTimePerCredit));
}

}  // namespace
}  // namespace sennit::reliable
