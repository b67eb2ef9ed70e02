// Ranks are threads. The operation is neither associative nor commutative, so any other order gives other bits.
#include "job/collectives/lockstep_group.hpp"

#include <gtest/gtest.h>

#include <condition_variable>
#include <deque>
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

  std::size_t words = 0, local_sends = 0, remote_sends = 0;

 private:
  LockstepWorld& world_;
  Rank self_;
  Random random_;
  std::vector<std::pair<Rank, Bytes>> posted_;
};

struct LockstepOutcome {
  std::vector<std::uint64_t> results;
  std::size_t local_sends = 0, remote_sends = 0;  ///< In the last call.
  bool has_slots = false;
};

std::vector<LockstepOutcome> run_calls(LockstepWorld&& world) {
  constexpr std::uint64_t kCalls = SharedSlots::kCallsBeforeOpening + 12;
  const std::uint64_t ranks = world.places.size();
  std::vector<LockstepOutcome> outcomes(ranks);
  std::atomic<std::uint64_t> begun = 0;
  const auto run = [&](Rank self) {
    ThreadCarrier carrier(world, self);
    LockstepGroup group(world.machines, world.places[self].first, world.places[self].second);
    for (std::uint64_t call = 0; call < kCalls; ++call) {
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
  };
  {
    std::deque<std::jthread> threads;
    for (Rank rank = 0; rank < ranks; ++rank) threads.emplace_back(run, rank);
  }
  for (const auto& [pair, queue] : world.queues) EXPECT_TRUE(queue.empty());
  return outcomes;
}

void expect_equal_bits(std::initializer_list<std::pair<int, int>> shape) {
  std::vector<std::uint64_t> first;
  for (const Way way : {Way::messages, Way::slots, Way::either, Way::own_memory}) {
    for (const LockstepOutcome& outcome : run_calls({shape, way})) {
      if (first.empty()) first = outcome.results;
      EXPECT_TRUE(outcome.results == first);
      EXPECT_FALSE(outcome.has_slots && (way == Way::messages || way == Way::own_memory));
    }
  }
}

TEST(Lockstep, AllRanksOfOneMachineGetTheSameBitsOnEveryWay) {
  for (const int size : {2, 5, 17, 33}) expect_equal_bits({{1, size}});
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

}  // namespace
}  // namespace sennit::collectives
