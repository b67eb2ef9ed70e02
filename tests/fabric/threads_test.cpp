// Threads that share a domain. The conformance suite has more.
#include <gtest/gtest.h>

#include <ctime>
#include <latch>
#include <thread>

#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

TEST(Threads, ABusyThreadDoesNotWakeASleepingOneWhichStillGetsItsEvent) {
  const Settings settings = private_settings("shm,udp");
  Node node(settings), peer(settings);
  const Peer self = node.peers.insert(node.endpoint.address());
  std::latch started(1);
  const std::jthread monitor([&] {
    started.count_down();
    EXPECT_EQ(node.endpoint.next_event(kPatience).value().kind, PeerEvent::Kind::closed);
    timespec worked{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &worked);
    EXPECT_LT(worked.tv_sec * 1s + worked.tv_nsec * 1ns, 100ms);  // It may work for its first 10 ms, and no longer.
  });
  started.wait();
  std::this_thread::sleep_for(50ms);
  for (int i = 0; i < 20'000; ++i) {
    node.endpoint.receive(self, 1, {}).check();
    node.endpoint.send(self, 1, {}).check();
    node.finish(2);
  }
  node.endpoint.receive(kAnyPeer, 2, {}).check();
  peer.finish(peer.endpoint.send(peer.peers.insert(node.endpoint.address()), 2, {}));
  peer.endpoint.close();
}

TEST(Threads, CloseCountsTheCallersLostInjectsWhoeverHasFlushed) {
  const Settings settings = private_settings("shm");
  for (const bool poster_closes : {true, false}) {
    Node node(settings), peer(settings);
    const Peer to = node.peers.insert(peer.endpoint.address());
    const auto lose_injects = [&] {
      for (int i = 0; i < 2; ++i) node.endpoint.inject(to, 1, {}).check();
      node.endpoint.give_up(to);
    };
    const auto flush = [&] { EXPECT_EQ(node.endpoint.flush(kPatience), Errc::peer_unreachable); };
    if (poster_closes) {
      lose_injects();
      std::thread(flush).join();
    } else {
      std::thread(lose_injects).join();
      flush();
    }
    EXPECT_EQ(node.endpoint.close().undelivered_injects, poster_closes ? 2U : 0U);
  }
}

TEST(Threads, AThreadThatOnlyFlushesLearnsOfALossThoughAnInjectingThreadHasFlushedFirst) {
  const Settings settings = private_settings("shm");
  Node node(settings), lost(settings), healthy(settings);
  const Peer to_lost = node.peers.insert(lost.endpoint.address());
  const Peer to_healthy = node.peers.insert(healthy.endpoint.address());
  const Request receive = healthy.endpoint.async_receive(kAnyPeer, 1, Bytes());
  node.endpoint.inject(to_lost, 1, {}).check();
  node.endpoint.give_up(to_lost);
  std::thread([&] {
    node.endpoint.inject(to_healthy, 1, {}).check();
    EXPECT_EQ(node.endpoint.flush(kPatience), Errc::peer_unreachable);
    EXPECT_EQ(node.endpoint.flush(kPatience), Errc::ok);
  }).join();
  // Each thread of a pool must not be told anew.
  for (const Errc expected : {Errc::peer_unreachable, Errc::ok})
    std::thread([&] { EXPECT_EQ(node.endpoint.flush(kPatience), expected); }).join();
}

TEST(Threads, ACallerThatNearlyAlwaysHoldsTheLockAndMakesNoProgressStillServesItsPeers) {
  const Settings settings = private_settings("udp");
  Node busy(settings), caller(settings);
  std::uint64_t word = 0, before = 0;
  const MemoryRegion region(busy.domain, bytes_of(word));
  const Peer to_busy = caller.peers.insert(busy.endpoint.address());
  for (int i = 0; i < 30'000; ++i) busy.endpoint.receive(kAnyPeer, 1, {}).check();
  // In about half of the rounds the progress thread would find the lock free in time by luck.
  for (int round = 0; round < 5; ++round) {
    std::latch started(1);
    const std::jthread inspecting([&](const std::stop_token& stop) {
      busy.domain.progress();
      started.count_down();
      while (!stop.stop_requested()) busy.endpoint.inspect();  // Each call looks through all the receives.
    });
    started.wait();
    ASSERT_EQ(caller.outcome(caller.endpoint.fetch_add(to_busy, region.remote(), 1, before)), Errc::ok);
  }
}

TEST(Threads, EveryFlushThatWaitsForALostInjectFails) {
  Settings settings = private_settings("udp");
  settings.peer_timeout = 2s;
  Node node(settings);
  const Endpoint deaf(node.domain);
  std::latch ready(3), injected(1);
  const auto flush = [&] {
    ready.count_down();
    injected.wait();
    EXPECT_EQ(node.endpoint.flush(), Errc::peer_unreachable);
  };
  const std::jthread one(flush), other(flush);
  ready.arrive_and_wait();
  EXPECT_EQ(node.endpoint.inject(node.peers.insert(deaf.address()), 1, {}), Errc::ok);
  injected.count_down();
}

}  // namespace
}  // namespace sennit::test
