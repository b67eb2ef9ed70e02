// Ranks are threads. The operation is neither associative nor commutative, so any other order gives other bits.
#include "job/collectives/lockstep_group.hpp"

#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
#include <latch>
#include <map>
#include <mutex>
#include <thread>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit::collectives {
namespace {

enum class Way { slots, messages, either, own_memory };
using MachineLists = std::vector<std::vector<int>>;

struct LockstepWorld {
  LockstepWorld(std::initializer_list<std::pair<int, int>> counts_and_sizes, Way way) : way(way) {
    for (const auto& [count, size] : counts_and_sizes) machines.insert(machines.end(), count, std::vector<int>(size));
    for (std::size_t seat = 0, added = 1; std::exchange(added, 0) != 0; ++seat) {  // Ranks go round the machines.
      for (std::size_t machine = 0; machine < machines.size(); ++machine) {
        if (seat >= machines[machine].size()) continue;
        machines[machine][seat] = static_cast<int>(places.size());
        places.emplace_back(machine, seat);
        ++added;
      }
    }
    arrivals.resize(places.size());
  }

  const Way way;
  MachineLists machines;
  std::vector<std::pair<std::size_t, std::size_t>> places;
  std::mutex mutex;
  std::deque<std::condition_variable> arrivals;
  std::map<std::pair<Rank, Rank>, std::deque<std::vector<std::byte>>> queues;
  std::map<std::uint64_t, std::shared_ptr<std::uint64_t[]>> memories;
};

class ThreadCarrier final : public LockstepGroup::Carrier {
 public:
  ThreadCarrier(LockstepWorld& world, Rank self) : world_(world), self_(self), random_(self) {}

  void post_receive(Rank from, Bytes room) override {
    posted_.emplace_back(from, room);
    EXPECT_LE(posted_.size(), kMostReceives);
  }
  void send(Rank to, ConstBytes data) override {
    ++(world_.places[to].first == world_.places[self_].first ? local_sends : remote_sends);
    const std::scoped_lock lock(world_.mutex);
    world_.queues[{self_, to}].emplace_back(data.begin(), data.end());
    world_.arrivals[to].notify_one();
  }
  void await_receives() override {
    std::unique_lock lock(world_.mutex);
    for (const auto& [from, room] : std::exchange(posted_, {})) {
      auto& queue = world_.queues[{from, self_}];
      world_.arrivals[self_].wait(lock, [&] { return !queue.empty(); });
      ASSERT_EQ(queue.front().size(), room.size());
      std::ranges::copy(queue.front(), room.begin());
      queue.pop_front();
    }
  }
  void note_wrong_size() override { ++wrong_sizes; }
  // Even words record the order, and odd ones are summed.
  void accumulate(std::byte* value, const std::byte* operand) override {
    for (std::size_t word = 0; word < words; ++word, value += 8, operand += 8) {
      const auto left = load<std::uint64_t>(value);
      store(value, (word % 2 == 0 ? mix(left) : left) + load<std::uint64_t>(operand));
    }
  }
  bool keep_waiting(std::uint64_t) override {
    std::this_thread::sleep_for(std::chrono::microseconds(50));
    return world_.way != Way::either || random_.chance(0.9);
  }
  std::shared_ptr<void> attach_memory(std::uint64_t name, std::size_t size_bytes) override {
    if (world_.way == Way::messages) return nullptr;
    const std::scoped_lock lock(world_.mutex);
    auto& memory = world_.memories[world_.way == Way::own_memory ? name + world_.places[self_].second % 2 : name];
    if (!memory) memory = std::make_shared<std::uint64_t[]>(size_bytes / 8 + 1);
    return memory;
  }

  std::size_t words = 0, local_sends = 0, remote_sends = 0, wrong_sizes = 0;

 private:
  LockstepWorld& world_;
  Rank self_;
  Random random_;
  std::vector<std::pair<Rank, Bytes>> posted_;
};

struct LockstepOutcome {
  std::vector<std::uint64_t> results, results_as_root;
  std::size_t local_sends = 0, remote_sends = 0;  ///< In the last call.
  bool has_slots = false;
};

/// Calls `run(rank, group, carrier)` in a thread for each rank.
template <class Run>
void run_ranks(LockstepWorld& world, Run run) {
  {
    std::deque<std::jthread> threads;
    for (Rank rank = 0; rank < world.places.size(); ++rank) {
      threads.emplace_back([&, rank] {
        ThreadCarrier carrier(world, rank);
        LockstepGroup group(world.machines, world.places[rank].first, world.places[rank].second);
        run(rank, group, carrier);
      });
    }
  }
  for (const auto& [pair, queue] : world.queues) EXPECT_TRUE(queue.empty());
}

/// Broadcasts and reductions, with roots that stay for longer than a ring lasts, and with roots that change.
void run_rooted_calls(std::uint64_t ranks, LockstepGroup& group, ThreadCarrier& carrier,
                      std::vector<std::uint64_t>& results) {
  constexpr std::uint64_t kRun = Outboxes::kCells + 5;
  const Rank self = group.own_rank();
  for (std::uint64_t call = 0; call < 3 * kRun; ++call) {
    const auto root = static_cast<Rank>(mix(call < 2 * kRun ? call / kRun : call) % ranks);
    const bool reduces = call < 2 * kRun ? call >= kRun : call % 3 == 0;
    std::vector<std::uint64_t> value(carrier.words = std::array{1, 64, 7, 2}[call % 4]);
    for (std::size_t word = 0; word < value.size(); ++word) value[word] = mix(call + word) + self;
    const Bytes bytes = std::as_writable_bytes(std::span(value));
    reduces ? group.reduce(carrier, bytes, root) : group.broadcast(carrier, bytes, root);
    for (std::size_t word = 0; word < value.size(); ++word) {
      if (!reduces) {
        EXPECT_EQ(value[word], mix(call + word) + root);
      } else if (self == root && word % 2 == 1) {
        EXPECT_EQ(value[word], ranks * mix(call + word) + ranks * (ranks - 1) / 2);
      }
    }
    if (reduces && self == root) results.insert(results.end(), value.begin(), value.end());
  }
  EXPECT_EQ(carrier.wrong_sizes, 0U);
}

std::vector<LockstepOutcome> run_calls(LockstepWorld&& world) {
  constexpr std::uint64_t kCalls = SharedSlots::kCallsBeforeOpening + 12;
  const std::uint64_t ranks = world.places.size();
  std::vector<LockstepOutcome> outcomes(ranks);
  std::atomic<std::uint64_t> begun = 0;
  run_ranks(world, [&](Rank self, LockstepGroup& group, ThreadCarrier& carrier) {
    for (std::uint64_t call = 0; call < kCalls; ++call) {
      if (call == kCalls - 4) run_rooted_calls(ranks, group, carrier, outcomes[self].results_as_root);
      std::vector<std::uint64_t> value(carrier.words = std::array{0, 64, 7, 2}[call % 4]);
      for (std::size_t word = 0; word < value.size(); ++word) value[word] = mix(call + word) + self;
      carrier.local_sends = carrier.remote_sends = 0;
      ++begun;
      group.all_reduce(carrier, std::as_writable_bytes(std::span(value)));
      EXPECT_GE(begun, (call + 1) * ranks);
      for (std::size_t word = 1; word < value.size(); word += 2)
        EXPECT_EQ(value[word], ranks * mix(call + word) + ranks * (ranks - 1) / 2);
      outcomes[self].results.insert(outcomes[self].results.end(), value.begin(), value.end());
    }
    outcomes[self].local_sends = carrier.local_sends, outcomes[self].remote_sends = carrier.remote_sends;
    outcomes[self].has_slots = group.has_slots();
  });
  return outcomes;
}

void expect_equal_bits(std::initializer_list<std::pair<int, int>> shape) {
  std::vector<std::uint64_t> first, first_of_roots;
  for (const Way way : {Way::messages, Way::slots, Way::either, Way::own_memory}) {
    std::vector<std::uint64_t> of_roots;
    for (const LockstepOutcome& outcome : run_calls({shape, way})) {
      of_roots.insert(of_roots.end(), outcome.results_as_root.begin(), outcome.results_as_root.end());
      if (first.empty()) first = outcome.results;
      EXPECT_TRUE(outcome.results == first);
      EXPECT_FALSE(outcome.has_slots && (way == Way::messages || way == Way::own_memory));
    }
    if (first_of_roots.empty()) first_of_roots = of_roots;
    EXPECT_TRUE(of_roots == first_of_roots);
  }
}

TEST(Lockstep, AllRanksOfOneMachineGetTheSameBitsOnEveryWay) {
  for (const int size : {2, 5, 17, 33, 35}) expect_equal_bits({{1, size}});
}

TEST(Lockstep, AllRanksOfUnevenMachinesGetTheSameBitsOnEveryWay) {
  expect_equal_bits({{1, 1}, {1, 2}});
  expect_equal_bits({{1, 5}, {2, 1}, {2, 3}});
  expect_equal_bits({{1, 7}, {16, 1}});
  expect_equal_bits({{10, 2}, {1, 6}});
}

TEST(Lockstep, InTheSlotsOnlyGatewaysSendAndEachSendsOnce) {
  std::size_t remote_sends = 0;
  for (const LockstepOutcome& outcome : run_calls({{{3, 8}}, Way::slots})) {
    EXPECT_EQ(outcome.local_sends, 0U);
    EXPECT_LE(outcome.remote_sends, 1U);
    remote_sends += outcome.remote_sends;
  }
  EXPECT_EQ(remote_sends, 6U);
}

void open_slots(LockstepGroup& group, ThreadCarrier& carrier) {
  while (!group.has_slots()) group.all_reduce(carrier, {});
  carrier.local_sends = 0;
}

// The root of a broadcast, or all but the root of a reduction, end all their calls before any other rank begins.
TEST(Lockstep, RanksThatOnlyGiveWaitForNobodyAndUseMessagesOnceTheirRingIsFull) {
  constexpr std::uint64_t kCalls = 3 * Outboxes::kCells;
  for (const bool reduces : {false, true}) {
    LockstepWorld world({{1, 3}}, Way::either);
    std::latch given(reduces ? 2 : 1);
    run_ranks(world, [&](Rank self, LockstepGroup& group, ThreadCarrier& carrier) {
      open_slots(group, carrier);
      carrier.words = 2;
      const bool gives = reduces != (self == 1);
      if (!gives) given.wait();
      for (std::uint64_t call = 0; call < kCalls; ++call) {
        std::array<std::uint64_t, 2> value{0, call + self};
        const Bytes bytes = std::as_writable_bytes(std::span(value));
        reduces ? group.reduce(carrier, bytes, 1) : group.broadcast(carrier, bytes, 1);
        EXPECT_TRUE(gives || value[1] == (reduces ? 3 * call + 3 : call + 1));
        EXPECT_TRUE(!gives || (carrier.local_sends == 0) == (call < Outboxes::kCells));
      }
      if (gives) given.count_down();
    });
  }
}

TEST(Lockstep, ABroadcastOfAnotherSizeIsNotedAndStaysWithinItsRoom) {
  LockstepWorld world({{1, 2}}, Way::slots);
  run_ranks(world, [&](Rank self, LockstepGroup& group, ThreadCarrier& carrier) {
    open_slots(group, carrier);
    std::array<std::uint64_t, 2> value{self, self};
    group.broadcast(carrier, std::as_writable_bytes(std::span(value).first(2 - self)), 0);
    EXPECT_EQ(carrier.wrong_sizes, self);
    EXPECT_EQ(value[1], self);
  });
}

}  // namespace
}  // namespace sennit::collectives
