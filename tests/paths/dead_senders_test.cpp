// What a dead sender was granted goes to the living, also if the receiver was paused when it died.
#include "paths/mesh.hpp"

namespace sennit::paths::testing {
namespace {

constexpr std::size_t kReceiver = 0, kSurvivor = 1, kFirstToDie = 2;

/// How long the survivor's transfer takes after the receiver's pause, at the start of which some senders died.
Duration transfer_after(Duration pause, std::size_t machines, std::size_t dying = 2) {
  Mesh mesh(machines);
  for (std::size_t sender = kFirstToDie; sender < machines; ++sender) mesh[sender].send_to(kReceiver, 1);
  mesh[kReceiver].client.checks_bytes = false;
  mesh[kReceiver].client.waiting = true;
  mesh.run(100ms);
  for (std::size_t sender = kFirstToDie; sender < kFirstToDie + dying; ++sender)
    mesh[sender].send_to(kReceiver, 1 << 30);
  mesh.run(2ms);
  for (std::size_t sender = kFirstToDie; sender < kFirstToDie + dying; ++sender) mesh[sender].paused = true;
  mesh.run(100us);
  mesh[kReceiver].paused = true;
  mesh.run(pause);
  mesh[kReceiver].paused = false;

  const Time woke = mesh.now;
  auto& survivor = mesh[kSurvivor].client;
  mesh[kSurvivor].send_to(kReceiver, 200'000);
  EXPECT_TRUE(mesh.run(10s, [&] { return survivor.unsent == 0 && survivor.loans_out == 0; }));
  EXPECT_TRUE(survivor.endings.empty());
  return mesh.now - woke;
}

// Left to the write-off of all grants, it takes a second, or eight under overload.
TEST(DeadSenders, KeepNobodyWaitingAfterTheReceiversPause) {
  for (const auto& [pause, machines] : {std::pair{0s, 8}, {4s, 200}, {6s, 200}, {11s, 200}, {11s, 8}, {60s, 64}})
    EXPECT_LT(transfer_after(pause, machines) / 1ms, 200) << pause / 1s << " s, " << machines << " machines";
}

// A grant would be held for a timeout, which is 5 ms here, and 0.8 s if packets have lain unread through the pause.
TEST(DeadSenders, ThatWereStillQueuedAreGrantedNothingAfterThePause) { EXPECT_LT(transfer_after(11s, 8, 6) / 1ms, 5); }

// Those that were passed over must be served again.
TEST(LiveSenders, AllFinishAfterTheReceiversPause) {
  Mesh mesh(40);
  auto& receiver = mesh[kReceiver].client;
  receiver.checks_bytes = false;
  Random random(1);
  mesh.passes = [&](Datagram&) { return !random.chance(0.1); };
  for (std::size_t sender = 1; sender < 40; ++sender) mesh[sender].send_to(kReceiver, 1 << 20);
  mesh.run(2ms);
  mesh[kReceiver].paused = true;
  mesh.run(4900ms);
  mesh[kReceiver].paused = false;
  EXPECT_TRUE(mesh.run(2s, [&] { return receiver.received == 39U << 20; }));
  EXPECT_GT(receiver.statistics.grants_taken_back, 0U);
}

}  // namespace
}  // namespace sennit::paths::testing
