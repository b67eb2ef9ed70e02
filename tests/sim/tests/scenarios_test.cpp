// Small versions of the scenarios of scale. Their times are virtual, so a loaded machine does not change them.
#include <gtest/gtest.h>

#include "sim/scenarios/all_to_all.hpp"
#include "sim/scenarios/flood.hpp"
#include "sim/scenarios/gather.hpp"
#include "sim/scenarios/hub.hpp"
#include "sim/scenarios/incast.hpp"
#include "sim/scenarios/night.hpp"
#include "sim/scenarios/peers.hpp"

namespace sennit::sim {
namespace {

constexpr double kMiB = 1 << 20;
const ScenarioOptions kEightToAHost{.topology = {.nodes_per_host = 8}};

/// A sanitizer's allocator cannot be weighed.
#define SKIP_UNLESS_WEIGHED(bytes) \
  if ((bytes) == 0) GTEST_SKIP() << "this allocator does not report its use"

TEST(Incast, FillsTheLinkAndDropsLittle) {
  const Figures figures = run_incast({}, {});
  EXPECT_EQ(figures["delivered"], 999);
  EXPECT_EQ(figures["failures"], 0);
  EXPECT_GE(figures["goodput_percent"], 90);
  EXPECT_LT(figures["dropped_percent"], 3);
}

TEST(Incast, DropsLittleAtFirstContactToo) { EXPECT_LT(run_incast({}, {.first_contact = true})["dropped_percent"], 3); }

TEST(Incast, ARootGivesUpNoneOfThousandsOfStrangersThatCompute) {
  ScenarioOptions scenario = kEightToAHost;
  scenario.topology.queue_bytes = 4 << 20;
  scenario.topology.tunnel_time = std::chrono::microseconds(80);
  scenario.topology.path_setup = std::chrono::seconds(2);
  const IncastOptions options{
      .senders = 7999, .message_bytes = 4096, .first_contact = true, .senders_compute = std::chrono::seconds(6)};
  EXPECT_TRUE(run_incast(scenario, options).all_right());
}

// It lasts for longer than the first keepalives wait, and has more senders than the receive queue has places.
TEST(Incast, NamingTheSendersOfAGatherAddsFewPackets) {
  ScenarioOptions scenario{.settings = {.receive_queue = 512}};
  scenario.topology.nodes_per_host = 32;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 64 << 20;
  scenario.topology.tunnel_time = std::chrono::microseconds(400);
  IncastOptions options{.senders = 2048, .message_bytes = 488, .first_contact = true};
  const Figures from_any = run_incast(scenario, options);
  options.senders_compute = std::chrono::milliseconds(1);
  const Figures named = run_incast(scenario, options);
  EXPECT_TRUE(named.all_right());
  EXPECT_LT(named["packets_on_its_link_per_sender"], 1.5 * from_any["packets_on_its_link_per_sender"]);
}

// The root's machine is already asking the senders' machines, so they hear of it only by its questions.
TEST(Incast, CarriersWaitForARootThatHasLongBeenWaitingForThem) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 64;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 64 << 20;
  scenario.topology.tunnel_time = std::chrono::microseconds(300);
  const Figures figures = run_incast(
      scenario,
      {.senders = 8192, .message_bytes = 488, .first_contact = true, .senders_compute = std::chrono::seconds(3)});
  EXPECT_TRUE(figures.all_right());
  EXPECT_LT(figures["carriers_missed"], 16) << "of 128";
}

TEST(Incast, SmallMessagesFinishWithinTwiceTheIdealTime) {
  EXPECT_LE(run_incast({.settings = {.encrypt = false}}, {.message_bytes = 4096})["times_ideal"], 2);
}

// Open: with their trailers, the 999 requests for grants do not all fit into the switch's queue.
TEST(Incast, DISABLED_SmallEncryptedMessagesFinishWithinTwiceTheIdealTime) {
  EXPECT_LE(run_incast({}, {.message_bytes = 4096})["times_ideal"], 2);
}

TEST(Incast, SmallEncryptedMessagesAllArrive) { EXPECT_EQ(run_incast({}, {.message_bytes = 4096})["delivered"], 999); }

TEST(Incast, EightReceiversShareOnePort) {
  const Figures figures = run_incast(kEightToAHost, {.senders = 1000, .receivers = 8, .message_bytes = 128 << 10});
  EXPECT_GE(figures["goodput_percent"], 90);
  EXPECT_LT(figures["dropped_percent"], 3);
}

TEST(Incast, AQueueThatIsFullFromTheFirstContactIsStillRecognised) {
  const Figures figures =
      run_incast(kEightToAHost, {.senders = 2000, .receivers = 8, .message_bytes = 400 << 10, .first_contact = true});
  EXPECT_GE(figures["goodput_percent"], 93);
  EXPECT_LE(figures["dropped_percent"], 5);
}

TEST(Incast, EcnMarksTakeThePlaceOfDrops) {
  ScenarioOptions scenario;
  const IncastOptions options{.senders = 64, .receivers = 8, .message_bytes = 1 << 20, .trunk_gbit = 10};
  const Figures without = run_incast(scenario, options);
  scenario.topology.ecn_threshold_bytes = 40 << 10;
  const Figures with = run_incast(scenario, options);
  EXPECT_LT(with["dropped_percent"], without["dropped_percent"] / 2);
  EXPECT_GE(with["goodput_percent"], 85);
}

TEST(Incast, RandomLossIsNotTakenForCongestion) {
  const Figures figures = run_incast({.loss = 0.3}, {.message_bytes = 256 << 10});
  EXPECT_EQ(figures["failures"], 0);
  EXPECT_GE(figures["goodput_percent"], 70);
}

// Each burst makes a queue of its own, which its later packets meet. See journal/heavy-loss.md.
TEST(Incast, HeavyRandomLossLetsTheWindowGrowOnALongPath) {
  ScenarioOptions scenario{.loss = 0.3};
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 4 << 20;
  constexpr int kRuns = 6;
  double sum = 0;
  for (scenario.seed = 1; scenario.seed <= kRuns; ++scenario.seed)
    sum += run_incast(scenario, {.senders = 6, .message_bytes = 16 << 20})["goodput_percent"];
  EXPECT_GE(sum / kRuns, 37);
}

TEST(Incast, FillsABottleneckInMidNetwork) {
  const IncastOptions options{.senders = 64, .receivers = 8, .message_bytes = 1 << 20, .trunk_gbit = 10};
  EXPECT_GE(run_incast({}, options)["goodput_percent"], 85);
}

// Once the senders' probes and repeated hellos took all of the receiver's time, and it was given up for dead.
TEST(Incast, ASlowReceiverIsNotFloodedWithRetransmissions) {
  ScenarioOptions scenario = kEightToAHost;
  scenario.topology.queue_bytes = 4 << 20;
  scenario.topology.tunnel_time = std::chrono::microseconds(60);
  const Figures figures = run_incast(scenario, {.senders = 3000, .message_bytes = 4096, .first_contact = true});
  EXPECT_EQ(figures["failures"], 0);
  EXPECT_LT(figures["last_ms"], 8000);
}

Figures gather_at_slow_root(std::chrono::microseconds packet_time, std::uint32_t warm_up) {
  ScenarioOptions scenario{.socket_bytes = 8 << 20, .core_wait = std::chrono::milliseconds(20)};
  scenario.topology.nodes_per_host = 32;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 64 << 20;
  scenario.topology.tunnel_time = packet_time;
  return run_incast(scenario, {.senders = 7999, .message_bytes = 4096, .first_contact = true, .warm_up = warm_up});
}

// As on real machines, where the root of the first gather of 8,000 was given up (journal/rate-contract.md).
TEST(Incast, ARootOnOneSlowCoreIsNotGivenUpByEightThousandSenders) {
  EXPECT_TRUE(gather_at_slow_root(std::chrono::microseconds(50), 20).all_right());
}

// Senders that have had no sign of slow machines must probe as for a cut, so the root has to be faster.
TEST(Incast, ARootAt30usAPacketIsNotGivenUpByEightThousandNewSenders) {
  EXPECT_TRUE(gather_at_slow_root(std::chrono::microseconds(30), 0).all_right());
}

// That such a root should be as slow as the real one.
TEST(Incast, ARootAt50usAPacketIsNotGivenUpByEightThousandNewSenders) {
  EXPECT_TRUE(gather_at_slow_root(std::chrono::microseconds(50), 0).all_right());
}

/// Hosts of one core, which 32 polling ranks share.
ScenarioOptions crowded_cores() {
  ScenarioOptions scenario;
  scenario.imitate_real_machines();
  scenario.topology.nodes_per_host = 32;
  scenario.topology.tunnel_time = std::chrono::microseconds(10);
  scenario.core_wait = std::chrono::milliseconds(200);
  return scenario;
}

TEST(Gather, PayloadThatTheRootCannotKeepIsNotSentTwice) {
  const Figures figures = run_gather(kEightToAHost, {.ranks = 256, .steps = 1, .any_source = true});
  EXPECT_TRUE(figures.all_right());
  EXPECT_GT(figures["pulled"], 100) << "so many messages found no room";
  EXPECT_LE(figures["bytes_read_for_each_sent"], 1.1);
}

TEST(Gather, SendersOnTheRootsMachineDoNotMakeOtherPathsSeemCongested) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 64;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  // The link needs 27 ms, and slow start some more.
  EXPECT_LT(run_gather(scenario, {.ranks = 256, .steps = 1})["time_ms"], 150);
}

TEST(Gather, ARootThatNeedsSecondsToAnswerEverybodyIsNotGivenUp) {
  ScenarioOptions scenario = crowded_cores();
  scenario.send_time = std::chrono::microseconds(1000);
  EXPECT_TRUE(run_gather(scenario, {.ranks = 2000, .message_bytes = 100}).all_right());
}

// As a real root does that shares its core with 125 polling ranks (journal/bugs/slow_root_is_given_up.md).
TEST(Incast, ARootThatSendsFourHundredPacketsASecondIsNotGivenUp) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 8;
  scenario.topology.queue_bytes = 64 << 20;
  scenario.socket_bytes = 8 << 20;
  scenario.loss = 0.01;
  scenario.send_time = std::chrono::microseconds(2500);
  EXPECT_TRUE(run_incast(scenario, {.message_bytes = 16 << 10, .first_contact = true}).all_right());
}

/// Every process waits for its core for up to `core_wait`, but then has all the time that it needs.
ScenarioOptions long_waits_for_cores(Duration core_wait, std::uint64_t seed) {
  ScenarioOptions scenario{.loss = 0.01, .socket_bytes = 8 << 20};
  scenario.topology.nodes_per_host = 8;
  scenario.topology.queue_bytes = 64 << 20;
  scenario.core_wait = core_wait;
  scenario.seed = seed;
  return scenario;
}

TEST(Incast, LongWaitsForItsCoreDoNotEmptyTheRootsWindow) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_LT(run_incast(long_waits_for_cores(std::chrono::milliseconds(800), seed), {})["last_ms"], 30'000);
}

TEST(Incast, BrokenFlowsToARootThatIsBehindAreReplacedInTime) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    ScenarioOptions scenario = long_waits_for_cores(std::chrono::milliseconds(300), seed);
    scenario.topology.path_faults.broken_flows = 0.25;
    scenario.topology.path_faults.after = std::chrono::seconds(3);
    EXPECT_TRUE(run_incast(scenario, {}).all_right());
  }
}

TEST(Incast, TheWindowGrowsToCoverTheSendersWaitsForTheirCores) {
  EXPECT_LT(run_incast(crowded_cores(), {.senders = 2000, .message_bytes = 16 << 10})["last_ms"], 6000);
}

/// A quarter of the lab's size, on hosts that are slow.
Figures hub(HubOptions options) {
  ScenarioOptions scenario{.loss = 0.01, .socket_bytes = 8 << 20};
  scenario.topology.nodes_per_host = 8;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 4 << 20;
  scenario.topology.tunnel_time = std::chrono::microseconds(100);
  options.waiters = 2000;
  return run_hub(scenario, options);
}

class Hub : public testing::TestWithParam<HubOptions::Fault> {};
INSTANTIATE_TEST_SUITE_P(, Hub,
                         testing::Values(HubOptions::Fault::pause, HubOptions::Fault::cut_in,
                                         HubOptions::Fault::cut_out, HubOptions::Fault::narrow,
                                         HubOptions::Fault::neighbours, HubOptions::Fault::ports));

TEST_P(Hub, AFaultOfUnderFiveSecondsFailsNoWaiter) {
  const Figures figures = hub({.fault = GetParam()});
  EXPECT_TRUE(figures.all_right());
  EXPECT_LE(figures["undisturbed_packets_per_second"], 2500);
  EXPECT_TRUE(hub({.fault = GetParam(), .sending = true}).all_right());
}

TEST_P(Hub, ALongFaultFailsInTimeExactlyThoseThatItTouches) {
  EXPECT_TRUE(hub({.fault = GetParam(), .length = std::chrono::seconds(15), .sending = true}).all_right());
}

TEST(LossyHub, APauseOfUnderFiveSecondsFailsNoWaiter) {
  ScenarioOptions scenario{.loss = 0.2, .socket_bytes = 8 << 20};
  scenario.topology.nodes_per_host = 8;
  scenario.topology.round_trip = std::chrono::milliseconds(1);
  scenario.topology.queue_bytes = 4 << 20;
  EXPECT_TRUE(
      run_hub(scenario, {.waiters = 3000, .fault = HubOptions::Fault::neighbours, .sending = true}).all_right());
}

// Sessions are checked far too seldom here to keep anybody alive, so the heartbeats must find the other paths.
TEST(CrowdedHub, OutlastsBrokenFlowsCutsThatHaveDetoursAndADeadFirstAdapter) {
  constexpr Duration kAfter = std::chrono::seconds(8);
  for (const PathFaults& faults :
       {PathFaults{.broken_flows = 0.25, .after = kAfter}, PathFaults{.cut_pairs = 0.2, .after = kAfter},
        PathFaults{.unplugged_rail = 0, .after = kAfter}}) {
    const ScenarioOptions scenario{
        .topology = {.nodes_per_host = 32, .rails = faults.unplugged_rail == 0 ? 2U : 1U, .path_faults = faults}};
    EXPECT_TRUE(run_hub(scenario, {.waiters = 4000, .length = std::chrono::seconds(1), .sending = true}).all_right());
  }
}

TEST(SmallHub, RepeatedPausesDoNotPutOffTheErrorForABlockedPort) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 8;
  const Figures figures = run_hub(
      scenario,
      {.waiters = 200, .fault = HubOptions::Fault::ports, .length = std::chrono::seconds(60), .earlier_pauses = 3});
  EXPECT_EQ(figures["waiters_failed_in_time"], 2);
  EXPECT_TRUE(figures.all_right());
}

TEST(SmallHub, OnAVerySlowMachineOutlastsAnOutageOfUnderFiveSeconds) {
  ScenarioOptions scenario;
  scenario.topology.nodes_per_host = 8;
  scenario.topology.tunnel_time = std::chrono::milliseconds(1);
  for (const HubOptions::Fault fault : {HubOptions::Fault::cut, HubOptions::Fault::pause})
    EXPECT_TRUE(run_hub(scenario, {.waiters = 100, .fault = fault, .sending = true}).all_right());
}

TEST(SlowLinks, AreOnlySlow) {
  for (const auto& [ranks, kbit] : {std::pair<Node, int>{2, 128}, {2, 192}, {4, 256}, {4, 384}}) {
    const ScenarioOptions scenario{.topology = {.nodes_per_host = 1, .link_gbit = kbit / 1e6}};
    EXPECT_TRUE(run_all_to_all(scenario, {.ranks = ranks, .message_bytes = 200 << 10}).all_right()) << kbit;
  }
}

TEST(Flood, IsPushedBackAndThenArrivesInOrder) {
  const Figures figures = run_flood({}, {.senders = 3, .messages = 120'000});
  EXPECT_EQ(figures["told_to_try_again"], 1);
  EXPECT_EQ(figures["arrived_in_order"], 120'000);
  EXPECT_EQ(figures["failures"], 0);
  for (const char* weight :
       {"receiver_bytes_while_held", "sender_bytes_while_held", "receiver_bytes_after", "sender_bytes_after"}) {
    EXPECT_LE(figures[weight], 32 * kMiB) << weight;
  }
}

TEST(Flood, FillsMemoryUnderTheNaivePolicy) {
  const Figures figures = run_flood({.naive = true}, {.senders = 3, .messages = 24'000});
  SKIP_UNLESS_WEIGHED(figures["receiver_bytes_while_held"]);
  EXPECT_GE(figures["receiver_bytes_while_held"], 24'000 * 4096);
}

TEST(Peers, CostLittleWhenIdleAndStayBoundedWhenActive) {
  ScenarioOptions scenario = kEightToAHost;
  scenario.loss = 0.01;
  const Figures figures = run_peers(scenario, {.peers = 4096});
  EXPECT_EQ(figures["finished"], 1);
  EXPECT_EQ(figures["failures"], 0);
  EXPECT_EQ(figures["turns_in_an_idle_minute"], 0);
  EXPECT_LT(figures["liveness_percent_of_link"], 0.5);
  SKIP_UNLESS_WEIGHED(figures["most_bytes_when_all_active"]);
  EXPECT_LE(figures["bytes_per_idle_peer"], 128);
  EXPECT_LE(figures["most_bytes_when_all_active"], 16 * kMiB);
}

TEST(AllToAll, GivesTheSameRunEveryTimeOnSeveralThreads) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 8, .shards = 3}, .loss = 0.01};
  const Figures first = run_all_to_all(scenario, {.ranks = 96});
  const Figures second = run_all_to_all(scenario, {.ranks = 96});
  EXPECT_EQ(first["messages"], 96 * 95);
  EXPECT_EQ(first["time_ms"], second["time_ms"]);
  EXPECT_EQ(first["packets"], second["packets"]);
}

// A host that sends more than its tunnel carries hears nothing, so every peer seems to need asking again.
TEST(AllToAll, GivesNobodyUpThoughItOverloadsEveryHost) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 3, .tunnel_time = std::chrono::microseconds(200)}};
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 24, .message_bytes = 400 << 10}).all_right());
}

TEST(AllToAll, GivesNobodyUpWhereKeepalivesForEveryProcessWouldFillTheTunnel) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 16, .tunnel_time = std::chrono::microseconds(200)}};
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 64, .message_bytes = 10 << 10}).all_right());
}

TEST(AllToAll, KeepsADeepQueueFromOverflowingUntilItsTunnelFallsSilent) {
  ScenarioOptions scenario = kEightToAHost;
  scenario.imitate_real_machines();
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 32, .message_bytes = 200 << 10}).all_right());
}

TEST(AllToAll, GivesNobodyUpWithManyRanksBehindATunnelThatMayFallSilent) {
  ScenarioOptions scenario{.topology = {.nodes_per_host = 32}};
  scenario.imitate_real_machines();
  scenario.topology.tunnel_time = std::chrono::microseconds(200);
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 128, .message_bytes = 20 << 10}).all_right());
}

TEST(AllToAll, GivesNobodyUpWhereKeepalivesInBothDirectionsWouldFillTheTunnel) {
  const ScenarioOptions scenario{.topology = {.nodes_per_host = 8, .tunnel_time = std::chrono::microseconds(400)}};
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 64, .message_bytes = 100 << 10}).all_right());
}

TEST(AllToAll, GivesNobodyUpWhereEveryRanksTrickleOfProbesWouldFillTheTunnel) {
  ScenarioOptions scenario{.topology = {.nodes_per_host = 64}};
  scenario.imitate_real_machines();
  scenario.topology.tunnel_time = std::chrono::microseconds(200);
  EXPECT_TRUE(run_all_to_all(scenario, {.ranks = 128, .message_bytes = 20 << 10}).all_right());
}

TEST(AllToAll, RepeatsASendThatFindsTheQueueFull) {
  EXPECT_TRUE(run_all_to_all({.settings = {.send_queue = 2}}, {.ranks = 24}).all_right());
}

TEST(Night, EveryByteIsRightUnderLoss) {
  ScenarioOptions scenario = kEightToAHost;
  scenario.loss = 0.01;
  const Figures figures = run_night(scenario, {.steps = 10, .step_bytes = 200'000}, 64);
  EXPECT_EQ(figures["finished"], 1);
  EXPECT_EQ(figures["wrong"], 0);
}

TEST(Night, OneFlippedBitFailsTheRun) {
  EXPECT_TRUE(run_night({}, {.steps = 10}, 4).all_right());
  EXPECT_FALSE(run_night({}, {.steps = 10, .flip_bit = true}, 4).all_right());
}

ScenarioOptions oversubscribed_cores() {
  return {.topology = {.nodes_per_host = 8, .round_trip = std::chrono::milliseconds(1), .queue_bytes = 4 << 20},
          .core_wait = std::chrono::milliseconds(40)};
}

TEST(Night, RanksThatWaitForTheirCoreAreSeldomProbed) {
  const Figures figures = run_night(oversubscribed_cores(), {.steps = 30}, 64);
  EXPECT_EQ(figures["finished"], 1);
  EXPECT_LT(figures["probes_percent"], 0.3);  // 0.67 without `Lag`.
}

TEST(Night, FirstPacketsThatTakeSecondsFailNothing) {
  ScenarioOptions scenario = oversubscribed_cores();
  scenario.topology.path_setup = std::chrono::milliseconds(2400);  // Each way.
  const Figures figures = run_night(scenario, {.steps = 3, .step_bytes = 200'000}, 64);
  EXPECT_EQ(figures["finished"], 1);
  EXPECT_EQ(figures["wrong"], 0);
}

}  // namespace
}  // namespace sennit::sim
