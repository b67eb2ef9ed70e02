// A session finds another way when its path breaks, and comes back when that heals.
#include <algorithm>

#include "paths/mesh.hpp"

namespace sennit::paths::testing {
namespace {

using enum PeerPath::Kind;

std::size_t relay_of(Mesh& mesh) { return number_of(mesh[0].path_to(1).next_hop); }

/// Five machines, of which the first two have a session and are then cut from each other.
class CutPair : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(mesh.transfer(100'000, 1s));
    mesh.passes = [this](Datagram& packet) { return !packet.between(0, 1) && passes_relay(packet); };
    ASSERT_TRUE(mesh.transfer(100'000, 1s));
    ASSERT_EQ(mesh[0].path_to(1).kind, detour);
    relay = relay_of(mesh);
  }
  void TearDown() override {
    for (const std::size_t end : {0, 1}) EXPECT_EQ(mesh[end].client.endings, std::vector<Errc>{});
  }

  Mesh mesh{5};
  std::size_t relay = 0;
  std::function<bool(Datagram&)> passes_relay = [](Datagram&) { return true; };
};

TEST(HealthyNetwork, SeesNoPathProbesRelaysOrChangesOfSourcePort) {
  Mesh mesh(4);
  mesh.passes = [](Datagram& packet) {
    EXPECT_TRUE(packet.between(0, 1) && packet.flow == 0 && !packet.in_envelope());
    return true;
  };
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(mesh.transfer(1 << 20, 1s) && !mesh.run(2s));
}

TEST(PausedPeer, IsSentNoMorePacketsThanWithoutPathsAndKeepsItsPath) {
  const auto packets_while_paused = [](const Settings& settings) {
    Mesh mesh(4, settings);
    EXPECT_TRUE(mesh.transfer(1000, 1s));
    mesh[1].paused = true;
    mesh[0].send_to(1, 1000);
    mesh.run(4s);
    const auto packets =
        std::ranges::count_if(mesh[1].incoming, [](const Datagram& packet) { return !packet.is_trial(); });
    // Beside those, it may be asked to relay, like any other machine.
    EXPECT_LE(mesh[1].incoming.size() - packets, 64U);
    mesh[1].paused = false;
    mesh.run(1s);
    EXPECT_TRUE(mesh.transfer(1000, 1s));
    EXPECT_TRUE(mesh[0].changes.empty() && mesh[1].changes.empty());
    return packets;
  };
  EXPECT_LE(packets_while_paused({}), packets_while_paused({.flows = 1, .detours = false}));
}

/// Machines 0 and 1 are cut apart at 30% loss, and only one relay runs. A pause begins while the search hurries, and
/// leaves it little more than a second in all. Returns how many of 1,000 runs fail.
int failures_behind_lossy_cut(std::size_t dead_relays, bool both_search) {
  int failed = 0;
  for (int run = 0; run < 1000; ++run) {
    Mesh mesh(3);
    mesh.absent = dead_relays;
    EXPECT_TRUE(mesh.transfer(100, 1s));
    mesh.run(1s);
    Random random(run);
    mesh.passes = [&](Datagram& packet) {
      return !packet.between(0, 1) && !(packet.to == 1 && mesh[1].paused) && !random.chance(0.3);
    };
    mesh[0].send_to(1, 100);
    if (both_search) mesh[1].send_to(0, 100);
    mesh.run(2s + run % 200 * 7ms);
    mesh[1].paused = true;
    mesh.run(4990ms);
    mesh[1].paused = false;
    mesh.run(5s);
    failed += !mesh[0].client.endings.empty() || (both_search && !mesh[1].client.endings.empty());
  }
  return failed;
}

// Chance alone fails about one run in 2,000, and a search that guesses blindly one in ten.
TEST(PausedPeer, IsAlmostAlwaysFoundBehindACutByTheOneRelayThatRunsAtThirtyPercentLoss) {
  EXPECT_LE(failures_behind_lossy_cut(5, false), 5);
}

// There are too many relays to ping. Chance then fails about one run in 18, and searches that learn nothing from each
// other one in seven.
TEST(PausedPeer, IsSoughtByTheRelayThatItsOwnTrialsCameBy) { EXPECT_LE(failures_behind_lossy_cut(20, true), 90); }

TEST(PausedPeer, DISABLED_IsAlwaysFoundBehindACutAtThirtyPercentLoss) {
  EXPECT_EQ(failures_behind_lossy_cut(20, true), 0);
}

/// Only one flow works each way, and a cut of 4.9 s interrupts the search. Returns how many of 640 runs fail.
int failures_among_broken_flows(std::size_t dead_relays) {
  int failed = 0;
  for (int run = 0; run < 640; ++run) {
    Mesh mesh(2);
    mesh.absent = dead_relays;
    EXPECT_TRUE(mesh.transfer(100, 1s));
    mesh.run(1s);
    const Time cut = mesh.now + run / 64 * 300ms;
    mesh.passes = [&](Datagram& packet) {
      return packet.flow == (packet.from == 0 ? run : run / 8) % 8 && (mesh.now < cut || mesh.now >= cut + 4900ms);
    };
    mesh[0].send_to(1, 100);
    mesh.run(20s);
    failed += !mesh[0].client.endings.empty() || !mesh[1].client.endings.empty();
  }
  return failed;
}

TEST(BrokenFlows, AndAShortCutFailNothing) { EXPECT_EQ(failures_among_broken_flows(0), 0); }

TEST(BrokenFlows, DISABLED_NorAmongDeadRelays) { EXPECT_EQ(failures_among_broken_flows(7), 0); }

// A search hurries after 2.1 s, and a move then takes about 3 s.
TEST(CutBehindALongQueue, IsRoutedAroundWhileTheProcessesOfADeadMachineAreSought) {
  for (Duration later = 500ms; later < 2500ms; later += 250ms) {
    Mesh mesh(4);
    auto& seeker = mesh[0].client;
    const auto wait_for = [&](const Address& peer) { seeker.transport->request_send(seeker.peers.intern(peer)); };
    const auto chat_for = [&](Duration span) {
      for (const Time end = mesh.now + span; mesh.now < end; mesh.run(50ms)) mesh[2].send_to(0, 10);
    };
    seeker.waiting = true;
    for (const std::size_t other : {1, 2, 3}) wait_for(address_of(other));
    chat_for(2s);
    bool cut = false;
    mesh.passes = [&](Datagram& packet) {
      if (cut && packet.between(0, 1)) return false;
      if (packet.to == 0) mesh.inject(packet, 400ms);
      return packet.to != 0;
    };
    chat_for(3s);
    for (Address dead = address_of(4); dead.port < 7064; ++dead.port) wait_for(dead);
    chat_for(later);
    cut = true;
    chat_for(5400ms);
    EXPECT_EQ(mesh[0].path_to(1).kind, detour) << later / 1ms << " ms";
  }
}

TEST(BrokenFlow, ASessionMovesToAnotherFlowWhicheverDirectionIsBroken) {
  for (const std::size_t sender_of_broken_flow : {0, 1}) {
    Mesh mesh(2);
    ASSERT_TRUE(mesh.transfer(100'000, 1s));
    mesh.passes = [&](Datagram& packet) { return packet.from != sender_of_broken_flow || packet.flow > 2; };
    EXPECT_TRUE(mesh.transfer(1 << 20, 1s));
    EXPECT_EQ(mesh[0].path_to(1).kind, other_flow);
    // Once the flow is found, packets go bare again.
    mesh.passes = [&](Datagram& packet) {
      return !packet.in_envelope() && (packet.from != sender_of_broken_flow || packet.flow > 2);
    };
    EXPECT_TRUE(mesh.transfer(1 << 20, 1s));
  }
}

TEST(BrokenFlow, IsLeftByASessionThatSendsOnlyKeepalives) {
  Mesh mesh(2);
  ASSERT_TRUE(mesh.transfer(1000, 1s));
  mesh[0].client.waiting = true;
  mesh[0].client.transport->watch(PeerIndex{0});
  mesh.passes = [](Datagram& packet) { return packet.flow != 0; };
  mesh.run(20s);
  EXPECT_EQ(mesh[0].client.endings, std::vector<Errc>{});
}

TEST(BrokenFlow, IsLeftWhenOnlyTheConfirmationOfTheHandshakeIsLost) {
  Mesh mesh(2);
  int sent = 0;
  mesh.passes = [&](Datagram& packet) { return packet.from == 1 || packet.flow != 0 || sent++ == 0; };
  EXPECT_TRUE(mesh.transfer(1000, 1s));
}

TEST(FirewallThatPassesOnlyTheFirstFlow, LetsASessionOutlastAShortOutage) {
  Mesh mesh(2);
  ASSERT_TRUE(mesh.transfer(1000, 1s));
  const Time heals = mesh.now + 4900ms;
  mesh.passes = [&](Datagram& packet) { return packet.flow == 0 && mesh.now >= heals; };
  EXPECT_TRUE(mesh.transfer(100'000, 6s));
}

TEST(FirstContact, OpensOverADetourWithAndWithoutEncryption) {
  for (const bool encrypt : {false, true}) {
    Mesh mesh(3, {.encrypt = encrypt});
    mesh.passes = [](Datagram& packet) { return !(packet.from == 1 && packet.to == 0); };
    EXPECT_TRUE(mesh.transfer(1 << 20, 1s));
    EXPECT_EQ(mesh[0].path_to(1).next_hop, address_of(2));
    EXPECT_EQ(mesh[2].client.peers.size(), 0U) << "the relay has kept something for the session";
  }
}

TEST(DetoursOff, ACutPairFailsWithinTenSeconds) {
  Mesh mesh(4, {.detours = false});
  mesh.passes = [](Datagram& packet) { return !packet.between(0, 1); };
  EXPECT_FALSE(mesh.transfer(1000, 10s));
  EXPECT_EQ(mesh[0].client.endings, std::vector{Errc::peer_unreachable});
  EXPECT_EQ(mesh[2].client.statistics.packets_received + mesh[3].client.statistics.packets_received, 0U);
}

TEST(MachineCutOffFromAll, GivesErrorsOnBothSidesWithinTenSeconds) {
  Mesh mesh(5);
  ASSERT_TRUE(mesh.transfer(1000, 1s));
  mesh.passes = [](Datagram& packet) { return packet.from != 1 && packet.to != 1; };
  mesh[0].send_to(1, 100'000);
  mesh[1].send_to(0, 100'000);
  mesh.run(10s);
  for (const std::size_t end : {0, 1}) EXPECT_EQ(mesh[end].client.endings, std::vector{Errc::peer_unreachable});
}

/// Makes machine 0 as patient as it gets, with silences of machine 1 that end by themselves.
void teach_patience(Mesh& mesh) {
  for (int lesson = 0; lesson < 3; ++lesson) {
    mesh[1].paused = true;
    mesh[0].send_to(1, 1000);
    mesh.run(2s);
    mesh[1].paused = false;
    mesh.run(100ms);
  }
}

TEST(PatientMachine, FindsTheOnlyLiveRelayInTimeToOutlastAPauseAfterwards) {
  constexpr std::size_t kMachines = 14;
  for (std::size_t relay = 2; relay < kMachines; ++relay) {
    Mesh mesh(kMachines);
    teach_patience(mesh);
    mesh.passes = [&](Datagram& packet) { return !packet.between(0, 1) && (packet.to < 2 || packet.to == relay); };
    mesh[0].send_to(1, 1000);
    mesh.run(3600ms);
    mesh[1].paused = true;
    mesh[0].send_to(1, 1000);
    mesh.run(4990ms);
    mesh[1].paused = false;
    mesh.run(1s);
    EXPECT_EQ(mesh[1].client.received, 5000U) << relay;
    EXPECT_EQ(mesh[0].client.endings, std::vector<Errc>{}) << relay;
  }
}

TEST(PathThatPassesOnlySmallPackets, IsLeftForADetourWhicheverDirectionItIs) {
  for (const std::size_t narrow_from : {0, 1}) {
    Mesh mesh(3);
    ASSERT_TRUE(mesh.transfer(1000, 1s));
    mesh.passes = [&](Datagram& packet) {
      return !packet.between(0, 1) || packet.from != narrow_from || packet.bytes.size() <= 300;
    };
    mesh[1].send_to(0, 100'000);
    EXPECT_TRUE(mesh.transfer(100'000, 4s));
    mesh.run(20s);
    EXPECT_EQ(mesh[0].client.endings, std::vector<Errc>{});
    EXPECT_EQ(mesh[1].client.endings, std::vector<Errc>{});
  }
}

TEST(AddressVectorOfAbsentMachines, HasADetourByAnyMachineThatHasEverAnswered) {
  constexpr std::size_t kMachines = 5;
  for (std::size_t relay = 2; relay < kMachines; ++relay) {
    Mesh mesh(kMachines);
    mesh.absent = 8000;
    for (std::size_t other = 1; other < kMachines; ++other) mesh[0].send_to(other, 1000);
    mesh.run(30s);
    mesh.passes = [&](Datagram& packet) { return !packet.between(0, 1) && (packet.to < 2 || packet.to == relay); };
    EXPECT_TRUE(mesh.transfer(100'000, 4s)) << relay;
    EXPECT_EQ(relay_of(mesh), relay);
    EXPECT_EQ(mesh[0].client.endings, std::vector<Errc>{}) << relay;
  }
}

TEST(OldAnswersThatAreCarriedAcrossACut, DoNotKeepASessionFromItsDetour) {
  Mesh mesh(3);
  ASSERT_TRUE(mesh.transfer(1000, 1s));
  // The answers of a moment are held back, and let through one by one.
  std::deque<Datagram> held;
  mesh.passes = [&](Datagram& packet) {
    if (packet.from == 1 && packet.to == 0 && !packet.in_envelope()) held.push_back(packet);
    return packet.from != 1;
  };
  mesh[0].send_to(1, 1000);
  mesh.run(300ms);
  mesh.passes = [](Datagram& packet) { return !packet.between(0, 1); };
  mesh[0].send_to(1, 1000);
  for (Duration gap = 100ms; !held.empty(); held.pop_front(), gap = std::min<Duration>(2 * gap, 800ms)) {
    mesh.inject(held.front());
    mesh.run(gap);
  }
  EXPECT_EQ(mesh[0].client.endings, std::vector<Errc>{});
  EXPECT_EQ(mesh[1].client.received, 3000U);
}

TEST_F(CutPair, GoesBackToTheDirectPathWhenItHeals) {
  for (int i = 0; i < 30; ++i) ASSERT_TRUE(mesh.transfer(1000, 1s) && !mesh.run(100ms));
  mesh.passes = [](Datagram&) { return true; };
  for (int i = 0; i < 25; ++i) ASSERT_TRUE(mesh.transfer(1000, 1s) && !mesh.run(100ms));
  for (const std::size_t end : {0, 1}) {
    ASSERT_EQ(mesh[end].changes.size(), 2U);
    EXPECT_EQ(mesh[end].changes[0].kind, detour);
    EXPECT_LE(mesh[end].changes[1].kind, other_flow);
  }
}

TEST_F(CutPair, SwitchesToAnotherRelayWheneverOneStops) {
  for (int stopped = 0; stopped < 2; ++stopped) {
    mesh[relay_of(mesh)].paused = true;
    EXPECT_TRUE(mesh.transfer(1 << 20, 1s));
  }
}

TEST_F(CutPair, LeavesARelayThatPassesProbesAndDropsData) {
  passes_relay = [this](Datagram& packet) { return packet.from != relay || packet.bytes.size() <= 512; };
  EXPECT_TRUE(mesh.transfer(1 << 20, 1s));
  EXPECT_NE(relay_of(mesh), relay);
}

// The client checks every byte, and that none comes twice.
TEST_F(CutPair, GetsNoWrongByteFromARelayThatDamagesRepeatsAndMisdirects) {
  Random random(1);
  std::vector<Datagram> recorded;
  passes_relay = [&](Datagram& packet) {
    if (packet.from < 2) return true;
    recorded.push_back(packet);
    Datagram old = recorded[random.below(recorded.size())];
    old.to = random.below(2);
    mesh.inject(old);
    if (random.chance(0.2)) packet.bytes[random.below(packet.bytes.size())] ^= std::byte{1} << random.below(8);
    return true;
  };
  EXPECT_TRUE(mesh.transfer(2 << 20, 8s));
}

TEST_F(CutPair, AClosingRelayKeepsForwardingBriefly) {
  Transport& transport = *mesh[relay].client.transport;
  transport.begin_close();
  EXPECT_TRUE(mesh.transfer(1000, 1s));
  EXPECT_NE(transport.lingering_peers(), 0U);
  EXPECT_TRUE(mesh.run(1s, [&] { return transport.lingering_peers() == 0; }));
}

TEST_F(CutPair, NoTimerIsLeftOnceTrafficHasLongStopped) {
  mesh.run(60s);
  for (std::size_t machine = 0; machine < 5; ++machine)
    EXPECT_EQ(mesh[machine].client.transport->next_deadline(), kNever);
}

}  // namespace
}  // namespace sennit::paths::testing
