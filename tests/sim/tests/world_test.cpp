// The network model by itself: if it were wrong, every simulated figure would be.
#include "sim/world/world.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/world/device.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

struct Tap : Listener {
  Tap(World& world, Node node) : world(world) { world.network.listen(node, this); }
  bool offer(Packet& packet) override {
    arrivals.push_back(packet.arrived);
    world.network.recycle(packet);
    return true;
  }
  World& world;
  std::vector<Time> arrivals;
};

/// With its framing, a packet takes 1 us at 10 Gbit/s.
void send_packets(World& world, Node from, Node to, int count) {
  for (int i = 0; i < count; ++i) {
    Packet& packet = world.network.new_packet(from, to);
    packet.bytes.resize(1250 - kFramingBytes);
    world.network.send(packet);
  }
}

TEST(Scheduler, FiresInOrderOfTimeWhateverWasMovedOrCanceled) {
  struct Note : Event {
    void fire() override { fired->push_back(when); }
    std::vector<Time>* fired = nullptr;
    Time when = kNever;
  };
  Scheduler scheduler({});
  Random random(1);
  std::vector<Time> fired, expected;
  std::vector<Note> notes(500);
  for (int i = 0; i < 2000; ++i) {
    Note& note = notes[random.below(notes.size())];
    note.fired = &fired;
    note.when = random.chance(0.2) ? kNever : Time(random.between({}, 1s));
    scheduler.schedule(note, note.when);
  }
  for (const Note& note : notes) {
    if (note.when != kNever) expected.push_back(note.when);
  }
  std::ranges::sort(expected);
  scheduler.run_for(2s);
  EXPECT_EQ(fired, expected);
}

TEST(Network, AFullDeviceQueueDropsWhatItsOwnHostSends) {
  World world({.device_queue_bytes = 100 * 1250}, 1);
  Tap tap(world, 1);
  send_packets(world, 0, 1, 300);
  world.scheduler.run_for(1s);
  EXPECT_EQ(tap.arrivals.size(), 100U);
  EXPECT_EQ(world.network.take_traffic().device_drops, 200U);
}

TEST(Network, ATunnelThatKeepsOverflowingFallsSilentToThoseWhoseTrafficItDrops) {
  World world({.hosts = 4, .tunnel_time = 100us, .tunnel_silent_after = 1s, .tunnel_silent_for = 5s}, 1);
  Tap hub(world, 0), flooder(world, 1);
  const auto passes = [&](Node from, Node to, const Tap& tap) {
    world.scheduler.run_for(100ms);
    const std::size_t before = tap.arrivals.size();
    send_packets(world, from, to, 1);
    world.scheduler.run_for(100ms);
    return tap.arrivals.size() > before;
  };
  const auto flood = [&](int milliseconds) {
    for (int i = 0; i < milliseconds; ++i) {
      for (const Node from : {2, 1}) send_packets(world, from, 0, 9);
      world.scheduler.run_for(1ms);
    }
  };
  flood(500);
  EXPECT_TRUE(passes(1, 0, hub));
  flood(1500);
  EXPECT_FALSE(passes(1, 0, hub));
  EXPECT_FALSE(passes(0, 1, flooder));
  EXPECT_TRUE(passes(3, 0, hub));
  world.scheduler.run_for(5s);
  EXPECT_TRUE(passes(1, 0, hub));
}

TEST(Network, PacketsTakeHalfARoundTripAndLeaveAtTheLinksRate) {
  World world({}, 1);
  Tap tap(world, 1);
  const Time start = world.now();
  send_packets(world, 0, 1, 1000);
  world.scheduler.run_for(1s);
  ASSERT_EQ(tap.arrivals.size(), 1000U);
  EXPECT_EQ(tap.arrivals.front() - start, 25us + 2us);
  EXPECT_EQ(tap.arrivals.back() - tap.arrivals.front(), 999us);
}

TEST(Network, APortDropsWhatItsQueueCannotHold) {
  World world({.hosts = 301, .queue_bytes = 125'000}, 1);
  Tap tap(world, 0);
  for (Node node = 1; node <= 300; ++node) send_packets(world, node, 0, 1);
  world.scheduler.run_for(1s);
  EXPECT_EQ(tap.arrivals.size(), 100U);
  EXPECT_EQ(world.network.take_traffic().queue_drops, 200U);
}

TEST(Network, ProcessesOfOneHostShareItsAdapterAndAllShareTheTrunk) {
  World world({.nodes_per_host = 2, .hosts_behind_trunk = 1, .trunk_gbit = 5}, 1);
  Tap tap(world, 2);
  send_packets(world, 0, 2, 50);
  send_packets(world, 1, 2, 50);
  world.scheduler.run_for(1s);
  ASSERT_EQ(tap.arrivals.size(), 100U);
  EXPECT_EQ(tap.arrivals.back() - tap.arrivals.front(), 99 * 2us);
}

TEST(Network, LosesTheGivenShareAndCutsOneWay) {
  World world({}, 1);
  Tap first(world, 0), second(world, 1);
  world.network.network_faults().set_climate({.loss = 0.3});
  world.network.network_faults().add_cut({1, 0, world.now(), kNever});
  send_packets(world, 0, 1, 10'000);
  send_packets(world, 1, 0, 100);
  world.scheduler.run_for(1s);
  EXPECT_NEAR(second.arrivals.size(), 7000, 200);
  EXPECT_TRUE(first.arrivals.empty());
}

TEST(Device, ObjectsToUnregisteredMemoryAndToChangesWhileItHoldsIt) {
  World world({}, 1);
  Device device(world, 0, {.limits = {.needs_registration = true}}, {.latency = 1ms, .registrations = 1});
  std::vector<std::byte> bytes(100);
  BurstPiece piece{bytes};
  const Burst burst{world.topology().address_of(1), {&piece, 1}, 1472};
  EXPECT_THROW(device.send({&burst, 1}), Violation);
  piece.key = device.register_memory(bytes).value();
  EXPECT_EQ(device.send({&burst, 1}), 1U);
  bytes[7] = std::byte{1};
  EXPECT_THROW(world.scheduler.run_for(1s), Violation);
}

TEST(Scheduler, UncancelableEventsFireInOrderOfTimeAndThenOfScheduling) {
  struct Note final : Event {
    void fire() override { fired->emplace_back(scheduler->now(), number); }
    Scheduler* scheduler;
    std::vector<std::pair<Time, int>>* fired;
    int number;
  };
  Scheduler scheduler(Time(1h));
  Random random(1);
  std::vector<std::pair<Time, int>> fired, expected;
  std::vector<Note> notes(50000);
  for (Note& note : notes) {
    note.scheduler = &scheduler;
    note.fired = &fired;
    note.number = static_cast<int>(expected.size());
    const Time when = scheduler.now() + 100ns * static_cast<int>(random.below(1 << random.below(17)));
    random.chance(0.8) ? scheduler.schedule_for_good(note, when) : scheduler.schedule(note, when);
    expected.emplace_back(when, note.number);
    ASSERT_LE(scheduler.next_time(), when);
    if (random.chance(0.2)) scheduler.run_for(100ns * static_cast<int>(random.below(1 << random.below(16))));
  }
  scheduler.run_for(1s);
  std::ranges::sort(expected);
  EXPECT_EQ(fired, expected);
}

}  // namespace
}  // namespace sennit::sim
