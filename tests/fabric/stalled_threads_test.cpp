// Threads that are canceled, or lose their core, while they are in the library.
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include "base/clock.hpp"
#include "base/library_thread.hpp"
#include "support/memory.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace {

/// If set, this thread's next `sched_yield` counts the first latch down, and returns only after the second.
thread_local std::pair<std::latch, std::latch>* stall = nullptr;
thread_local int yields = 0;

}  // namespace

extern "C" int sched_yield() noexcept {
  ++yields;
  if (auto* const latches = std::exchange(stall, nullptr)) {
    latches->first.count_down();
    latches->second.wait();
  }
  return static_cast<int>(syscall(SYS_sched_yield));
}

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// Runs `work` on a thread whose cancellation is pending, which the first cancellation point would carry out.
void expect_no_cancellation_point(const std::function<void()>& work) {
  Process([&](const Channel&) {
    bool finished = false;
    std::thread([&] {
      pthread_cancel(pthread_self());
      work();
      pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
      finished = true;
    }).join();
    EXPECT_TRUE(finished);
  }).join();
}

TEST(Cancellation, NoCallInAnEndpointsLifeIsACancellationPoint) {
  for (const char* providers : {"shm,udp", "shm", "udp", "direct"}) {
    SCOPED_TRACE(providers);
    Settings settings = private_settings(providers);
    settings.peer_timeout = 1s;
    expect_no_cancellation_point([&] {
      Node one(settings), other(settings);
      Counter counter(other.domain);
      Buffer sent(1 << 20), got(sent.size());
      const MemoryRegion region(other.domain, got, {.write_counter = &counter});
      (void)one.queue.descriptor(), (void)counter.descriptor(), (void)one.endpoint.event_descriptor();
      const Peer peer = one.peers.insert(other.endpoint.address());
      other.endpoint.receive(kAnyPeer, 1, got).check();
      one.finish(one.endpoint.send(peer, 1, sent));
      (void)other.queue.next(0s), (void)other.queue.next(50ms);
      one.finish(one.endpoint.write(peer, region.remote(), sent));
      counter.wait(1).check();
      one.endpoint.send(peer, 2, sent).check();
      other.endpoint.end_epoch();
      other.endpoint = other.endpoint.successor(other.peers, other.queue, 1);
      other.endpoint.close();
      (void)one.next(), (void)one.endpoint.next_event();
    });
  }
}

TEST(Cancellation, NoCallInAJobsLifeIsACancellationPoint) {
  const Settings settings = private_settings("shm,udp");
  expect_no_cancellation_point([&] {
    Job job = Job::join({.settings = settings, .survive = true, .manual = ManualLaunch{}});
    job.barrier();
    job.revoke();
    job.recover();
    job.finish();
  });
}

TEST(Cancellation, AThreadThatWaitsBehindAnotherIsCanceledOnlyAfterItsWait) {
  const Settings settings = private_settings("udp");
  expect_no_cancellation_point([&] {
    Node node(settings);
    std::thread leader([&] { (void)node.queue.next(200ms); });
    for (int i = 0; i < 20; ++i) (void)node.queue.next(5ms);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
    leader.join();
  });
}

TEST(Threads, APollerThatDoesNotGetItsCoreBackStillServesItsPeers) {
  const Settings settings = private_settings("udp");
  Node stalled(settings), caller(settings);
  std::uint64_t word = 0, before = 0;
  const MemoryRegion region(stalled.domain, bytes_of(word));
  std::pair<std::latch, std::latch> latches(1, 1);
  const std::jthread poller([&] {
    for (stall = &latches; stall != nullptr;) stalled.domain.progress();
  });
  latches.first.wait();
  const Peer peer = caller.peers.insert(stalled.endpoint.address());
  EXPECT_EQ(caller.outcome(caller.endpoint.fetch_add(peer, region.remote(), 1, before)), Errc::ok);
  latches.second.count_down();
}

TEST(Threads, TheProgressThreadStandsInForAYieldedCallerInTurnsAndNotForEachArrival) {
  const Settings settings = private_settings("udp");
  Node stalled(settings), caller(settings);
  std::uint64_t word = 0, before = 0;
  const MemoryRegion region(stalled.domain, bytes_of(word));
  std::pair<std::latch, std::latch> latches(1, 1);
  const std::jthread poller([&] {
    for (stall = &latches; stall != nullptr;) stalled.domain.progress();
  });
  latches.first.wait();
  const Peer peer = caller.peers.insert(stalled.endpoint.address());
  int answers = 0;
  for (const Time end = now() + 1500ms; now() < end; ++answers, std::this_thread::sleep_for(20ms))
    EXPECT_EQ(caller.outcome(caller.endpoint.fetch_add(peer, region.remote(), 1, before)), Errc::ok);
  EXPECT_LT(answers, 20);
  latches.second.count_down();
}

TEST(Threads, AWaiterThatDoesNotGetItsCoreBackStillServesItsPeers) {
  for (const char* providers : {"udp", "shm"}) {
    const Settings settings = private_settings(providers);
    Node stalled(settings), caller(settings);
    std::uint64_t word = 0, before = 0;
    const MemoryRegion region(stalled.domain, bytes_of(word));
    std::pair<std::latch, std::latch> latches(1, 1);
    const std::jthread waiter([&] {
      for (stall = &latches; stall != nullptr;) (void)stalled.queue.next();
    });
    // Only a wait that follows a short one spins, and so offers its core.
    for (; !latches.first.try_wait(); std::this_thread::sleep_for(1ms)) stalled.queue.interrupt();
    const Peer peer = caller.peers.insert(stalled.endpoint.address());
    EXPECT_EQ(caller.outcome(caller.endpoint.fetch_add(peer, region.remote(), 1, before)), Errc::ok) << providers;
    latches.second.count_down();
    stalled.queue.interrupt();
  }
}

/// How often this thread offers its core in a hundred turns.
int yields_in(const std::function<void()>& turn) {
  const int before = yields;
  for (int i = 0; i < 100; ++i) turn();
  return yields - before;
}

TEST(Threads, AnIdleCallerThatNapsOffersItsCore) {
  Node node(private_settings("udp"));
  EXPECT_GE(yields_in([&] { node.domain.progress(), std::this_thread::sleep_for(2ms); }), 90);
  EXPECT_GE(yields_in([&] { (void)node.queue.next(0s), std::this_thread::sleep_for(2ms); }), 90);
  for (int i = 0; i < 10; ++i) (void)node.queue.next(2ms);  // From then on such waits do not spin.
  EXPECT_GE(yields_in([&] { (void)node.queue.next(20ms); }), 50);
}

TEST(Threads, TheLibrarysOwnNeverOfferTheirCore) {
  Node node(private_settings("udp"));
  start_library_thread("sennit-test", [&] {
    EXPECT_EQ(yields_in([&] { (void)node.queue.next(2ms); }), 0);
    EXPECT_EQ(yields_in([&] { node.domain.progress(), std::this_thread::sleep_for(2ms); }), 0);
  }).join();
}

TEST(Threads, ACallerThatLoopsOverWaitsOfNoLengthOffersItsCore) {
  Node node(private_settings("udp"));
  const int before = yields;
  for (const Time end = now() + 10s; yields < before + 100 && now() < end;) (void)node.queue.next(0s);
  EXPECT_EQ(yields, before + 100);
}

}  // namespace
}  // namespace sennit::test
