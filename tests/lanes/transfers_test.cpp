// Large transfers between real sockets, while workers are slow, or stuck in a system call.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <deque>
#include <thread>

#include "base/clock.hpp"
#include "idle_cores.hpp"
#include "lanes/cores.hpp"
#include "providers/udp/udp_provider.hpp"
#include "support/memory.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBytes = (9 << 20) + 13;

/// The `udp` provider, whose workers call `stall` before each send and after each arrival.
class Stalling final : public DatagramProvider {
 public:
  static std::function<void(Fabric&)> with(const std::function<void()>& stall) {
    return [stall](Fabric& fabric) {
      fabric.add_provider("stalling",
                          [stall](const Settings& chosen) { return std::make_unique<Stalling>(chosen, stall); });
    };
  }
  Stalling(const Settings& settings, std::function<void()> stall)
      : stall_(std::move(stall)), inner_(udp::make_provider(settings)) {}
  ~Stalling() override { EXPECT_EQ(token_.use_count(), 1) << "a lane outlives its provider"; }

  ProviderLimits limits() const override { return inner_->limits(); }
  Address address() const override { return inner_->address(); }
  std::size_t send(std::span<const Burst> bursts) override { return inner_->send(bursts); }
  int wait_descriptor() const override { return inner_->wait_descriptor(); }
  std::size_t receive(std::span<Arrival> arrivals) override { return inner_->receive(arrivals); }
  std::unique_ptr<DatagramLane> open_lane(std::size_t number) override {
    return std::make_unique<Lane>(inner_->open_lane(number), [this, number, token = token_] {
      if (number != 0) stall_();
    });
  }

 private:
  struct Lane final : DatagramLane {
    Lane(std::unique_ptr<DatagramLane> inner, std::function<void()> stall)
        : inner(std::move(inner)), stall(std::move(stall)) {}
    bool send(const Burst& burst) override { return stall(), inner->send(burst); }
    bool receive(Bytes space, Arrival& arrival) override { return inner->receive(space, arrival) && (stall(), true); }

    std::unique_ptr<DatagramLane> inner;
    std::function<void()> stall;
  };

  std::shared_ptr<int> token_ = std::make_shared<int>();  ///< Each lane holds a copy.
  std::function<void()> stall_;
  std::unique_ptr<DatagramProvider> inner_;
};

/// Memory that faults if it is touched after `forbid`.
class Guarded {
 public:
  Guarded() = default;
  explicit Guarded(const Buffer& contents) { std::copy_n(contents.data(), kBytes, bytes().data()); }

  Bytes bytes() const { return mapping_.bytes(); }
  bool holds(const Buffer& contents) const { return std::memcmp(bytes().data(), contents.data(), kBytes) == 0; }
  void forbid() const { ASSERT_EQ(mprotect(bytes().data(), kBytes, PROT_NONE), 0); }

 private:
  Mapping mapping_{kBytes};
};

struct Case {
  const char* name;
  std::size_t lanes = 4;
  bool encrypt = false;
  double loss = 0;
  std::size_t mtu = 1500;
};

class Lanes : public testing::TestWithParam<Case> {
 protected:
  Lanes() {
    settings_.lanes = GetParam().lanes;
    settings_.encrypt = GetParam().encrypt;
    settings_.inject_loss = GetParam().loss;
    settings_.mtu = GetParam().mtu;
  }
  bool has_workers() const { return settings_.lanes > 1 && lanes::usable_cores() > 1; }

  /// Sends, writes and reads fresh data. Each buffer is taken away as soon as its operation has ended.
  static void exchange(Node& one, Node& other, Peer peer, std::uint64_t seed) {
    const Buffer data = pattern(kBytes, seed);
    const Guarded sent(data), received, written(data), target, read;
    other.endpoint.receive(kAnyPeer, 1, received.bytes()).check();
    one.endpoint.send(peer, 1, sent.bytes()).check();
    one.finish(1);
    sent.forbid();
    other.finish(1);
    EXPECT_TRUE(received.holds(data));
    received.forbid();
    {
      const MemoryRegion region(other.domain, target.bytes());
      one.finish(one.endpoint.write(peer, region.remote(), written.bytes()));
      written.forbid();
      one.finish(one.endpoint.read(peer, region.remote(), read.bytes()));
      EXPECT_TRUE(read.holds(data));
      read.forbid();
    }
    EXPECT_TRUE(target.holds(data));
    target.forbid();
  }

  /// Sends each of the others a few messages, none large enough to be spread, and takes the buffer away at their end.
  static void scatter(Node& one, std::deque<Node>& others, std::uint64_t seed) {
    constexpr std::array<std::size_t, 4> kSizes{200'000, 90, 30'001, 120'007};
    const Buffer data = pattern(kBytes, seed);
    const Guarded sent(data), received;
    std::size_t at = 0;
    for (const std::size_t size : kSizes) {
      for (Node& other : others) {
        other.endpoint.receive(kAnyPeer, 1, received.bytes().subspan(at, size)).check();
        one.endpoint.send(one.peers.insert(other.endpoint.address()), 1, sent.bytes().subspan(at, size), {.more = true})
            .check();
        at += size;
      }
    }
    one.finish(kSizes.size() * others.size());
    sent.forbid();
    for (Node& other : others) other.finish(kSizes.size());
    EXPECT_EQ(std::memcmp(received.bytes().data(), data.data(), at), 0);
  }

  const CoresSeemIdle idle_;
  Settings settings_ = private_settings("stalling");
};

TEST_P(Lanes, EveryByteArrivesWhileWorkersAreLate) {
  std::atomic<int> calls = 0;
  const auto late = Stalling::with([&] {
    if (++calls % 16 == 0) std::this_thread::sleep_for(calls % 128 * 20us);
  });
  Node one(settings_, {}, late), other(settings_, {}, late);
  const Peer peer = one.peers.insert(other.endpoint.address());
  const auto workers_took_part = [&] {
    return one.endpoint.statistics().bytes_by_workers != 0 && other.endpoint.statistics().bytes_by_workers != 0;
  };
  for (std::uint64_t round = 0; round < 2 || (round < 100 && has_workers() && !workers_took_part()); ++round)
    exchange(one, other, peer, round);
  EXPECT_GT(one.endpoint.statistics().bytes_on_lanes, kBytes);
  EXPECT_GT(other.endpoint.statistics().bytes_on_lanes, kBytes);
  EXPECT_EQ(workers_took_part(), has_workers());
}

TEST_P(Lanes, WorkersThatAreStuckHoldUpNeitherTransfersNorErrors) {
  if (!has_workers()) GTEST_SKIP() << "there are no workers";
  std::atomic<int> stuck = 0;
  std::atomic<bool> released = false;
  const auto stick = Stalling::with([&] { ++stuck, released.wait(false); });
  Node one(settings_, {}, stick), other(settings_, {}, stick);
  const Peer peer = one.peers.insert(other.endpoint.address());
  for (std::uint64_t round = 0; round < 100 && stuck == 0; ++round) exchange(one, other, peer, round);
  EXPECT_NE(stuck, 0);

  const Guarded source(pattern(kBytes, 0)), target;
  const MemoryRegion region(other.domain, target.bytes());
  one.endpoint.write(peer, region.remote(), source.bytes()).check();
  (void)one.queue.next(0s);
  one.endpoint.give_up(peer);
  EXPECT_EQ(one.next().status, Errc::peer_unreachable);
  source.forbid();
  released = true;
  released.notify_all();
}

TEST_P(Lanes, AWorkerSendsTheTurnsOfManyPeersAndHoldsUpNoneWhenItIsStuck) {
  if (!has_workers()) GTEST_SKIP() << "there are no workers";
  std::atomic<bool> sticks = false, is_stuck = false;
  Node one(settings_, {}, Stalling::with([&] { is_stuck = sticks.load(), sticks.wait(true); }));
  std::deque<Node> others;
  for (int count = 0; count < 4; ++count) others.emplace_back(settings_, EndpointOptions{}, Stalling::with([] {}));
  std::uint64_t round = 0;
  const auto scatter_until = [&](const auto& done) {
    for (const Time end = now() + kPatience; !done() && now() < end;) scatter(one, others, ++round);
    EXPECT_TRUE(done());
  };
  scatter_until([&] { return round > 2 && one.endpoint.statistics().bytes_by_workers != 0; });
  sticks = true;
  scatter_until([&] { return is_stuck.load(); });
  scatter(one, others, 0);
  sticks = false;
  sticks.notify_all();
}

TEST_P(Lanes, NoBufferIsTouchedAfterItsEndpointIsAborted) {
  const Buffer data = pattern(kBytes, 1);
  for (int round = 0; round < 8; ++round) {
    const auto prompt = Stalling::with([] {});
    const Guarded source(data), target;
    Node one(settings_, {}, prompt), other(settings_, {}, prompt);
    other.endpoint.receive(kAnyPeer, 1, target.bytes()).check();
    one.endpoint.send(one.peers.insert(other.endpoint.address()), 1, source.bytes()).check();
    while (other.endpoint.statistics().bytes_received < (round + 1) * kBytes / 10) std::this_thread::yield();
    for (const bool sender : {round % 2 == 0, round % 2 != 0}) {
      (sender ? one : other).endpoint.abort();
      (void)(sender ? one : other).next();
      (sender ? source : target).forbid();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Lanes,
                         testing::Values(Case{.name = "Plain"}, Case{.name = "OneThread", .lanes = 1},
                                         Case{.name = "Encrypted", .encrypt = true, .loss = 0.1},
                                         Case{.name = "Lossy", .loss = 2}, Case{.name = "Jumbo", .mtu = 9000},
                                         Case{.name = "OneThreadEncrypted", .lanes = 1, .encrypt = true},
                                         Case{.name = "LossyEncrypted", .encrypt = true, .loss = 2},
                                         Case{.name = "JumboEncrypted", .encrypt = true, .mtu = 9000}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace sennit::test
