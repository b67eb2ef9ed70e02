// What being idle costs, in memory and in wake-ups.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <array>
#include <ctime>
#include <deque>
#include <thread>

#include "support/memory.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// Once the peers have become idle, which takes them a check of their liveness.
std::size_t heap_bytes_at_rest(Node& node) {
  node.queue.next(2s);
  return heap_bytes();
}

TEST(Footprint, AContactedIdlePeerTakesAtMost128Bytes) {
  static constexpr std::size_t kBatch = 1'024;  // The first fills the pools; the second is measured.
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  if (files.rlim_max < 3 * kBatch) GTEST_SKIP() << "needs a higher `ulimit -Hn`";
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  Settings settings = private_settings("shm,udp");
  Team::run(2, [&](const Team& team) {
    if (team.rank() == 1) settings.providers = "udp";
    Node node(settings);
    std::deque<Endpoint> many;
    std::size_t before = 0;
    for (std::size_t i = 0; i < 2 * kBatch; ++i) {
      if (i == kBatch) before = heap_bytes_at_rest(node);
      if (team.rank() == 1) many.emplace_back(node.domain, node.peers, node.queue).receive(kAnyPeer, 1, {}).check();
      const Address address = team.all_gather(many.empty() ? Address{} : many.back().address())[1];
      node.finish(team.rank() == 0 ? node.endpoint.send(node.peers.insert(address), 1, {}) : Status());
    }
    if (team.rank() == 0) {
      const std::size_t after = heap_bytes_at_rest(node);
      std::printf("%zu bytes for each peer\n", (after - before) / kBatch);
      EXPECT_LE(after, before + 128 * kBatch);
      node.endpoint.close();
    }
    team.barrier();
  });
}

TEST(Footprint, AnIdleDomainNeverWakes) {
  static constexpr std::array kProviders{"shm,udp", "shm", "udp"};
  Settings settings = private_settings("");
  Team::run(kProviders.size(), [&](const Team& team) {
    settings.providers = kProviders[team.rank()];
    Node node(settings);
    team.introduce(node);
    for (int i = 0; i < (team.rank() == 0 ? 2 : 1); ++i) {
      node.finish(team.rank() == 0 ? node.endpoint.receive(kAnyPeer, 1, {}) : node.endpoint.send(Peer(0), 1, {}));
    }
    node.queue.next(2s);  // The last timers run out.
    for (const bool in_a_wait : {false, true}) {
      rusage before{}, after{};
      getrusage(RUSAGE_SELF, &before);
      const std::clock_t start = std::clock();
      in_a_wait ? void(node.queue.next(1s)) : std::this_thread::sleep_for(1s);
      const double percent = 100.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
      std::printf("%.3f%% of a core\n", percent);
      EXPECT_LT(percent, 2) << "a thread that never sleeps never wakes either";
      getrusage(RUSAGE_SELF, &after);
      EXPECT_LT(after.ru_nvcsw - before.ru_nvcsw, 20);
    }
    team.barrier();
  });
}

TEST(Footprint, ADomainFallsIdleAfterItsParkedEndpointsHaveClosed) {
  Node node(private_settings("udp"));
  std::deque<Endpoint> many;
  while (many.size() < 20) {
    const Peer peer = node.peers.insert(many.emplace_back(node.domain, node.peers, node.queue).address());
    many.back().receive(kAnyPeer, 1, {}).check();
    node.endpoint.send(peer, 1, {}).check();
    node.finish(2);
  }
  node.queue.next(100ms);  // They are parked, each with an alarm for its peer's next check.
  many.clear();
  node.queue.next(2s);
  const std::clock_t start = std::clock();
  std::this_thread::sleep_for(1s);
  EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 50);
}

}  // namespace
}  // namespace sennit::test
