// A process that waits for a core is neither dead nor, through shared memory, unreachable. A silent port may be either.
#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <thread>
#include <utility>

#include "base/clock.hpp"
#include "base/starvation.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/queue_state.hpp"
#include "support/memory.hpp"
#include "support/node.hpp"
#include "support/process.hpp"
#include "support/skip.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 4s;

void spin_until_set(const Mapping& flag) {
  while (std::atomic_ref(flag.bytes()[0]).load() == std::byte{0}) continue;
}

/// These concern the process's first thread alone.
void pin(const Process& process, int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  EXPECT_EQ(sched_setaffinity(process.id(), sizeof cores, &cores), 0);
}
void set_policy(const Process& process, int policy) {
  const sched_param priority{};
  EXPECT_EQ(sched_setscheduler(process.id(), policy, &priority), 0);
}

TEST(StarvedProcess, TheKernelShowsNoRunnableThreadOfOneThatSleepsOrIsPausedOrDead) {
  const Mapping never(1);
  Process process([&](const Channel& test) {
    test.get();
    spin_until_set(never);
  });
  const auto becomes = [&](bool runnable) {
    for (const Time end = now() + kPatience; now() < end; std::this_thread::sleep_for(1ms)) {
      if (runnable_state(process.id()).has_value() == runnable) return true;
    }
    return false;
  };
  EXPECT_TRUE(becomes(false));
  process.channel().put();
  EXPECT_TRUE(becomes(true));
  process.pause();
  EXPECT_FALSE(runnable_state(process.id()));
  process.resume();
  EXPECT_TRUE(becomes(true));
  const pid_t id = process.id();
  process.kill();
  EXPECT_FALSE(runnable_state(id));
}

// The first thread spins too, but is told to sleep for a moment between any two looks.
TEST(StarvedProcess, AThreadThatKeepsWakingDoesNotHideOneThatNeverSleeps) {
  const Mapping never(1), naps(1);
  const std::atomic_ref must_nap(naps.bytes()[0]);
  Process process([&](const Channel& test) {
    const std::jthread spinner([&] { test.put(), spin_until_set(never); });
    for (;; must_nap = std::byte{0}) {
      spin_until_set(naps);
      std::this_thread::sleep_for(1ms);
    }
  });
  process.channel().get();
  std::uint64_t spell = 0, before = 0;
  for (int look = 0; look < 50 && (spell == 0 || spell != before); ++look) {
    for (must_nap = std::byte{1}; must_nap.load() != std::byte{0};) std::this_thread::sleep_for(1ms);
    before = std::exchange(spell, runnable_state(process.id(), spell).value_or(Runnable{}).spell);
  }
  EXPECT_EQ(spell, before);
  EXPECT_NE(spell, 0U);
  process.kill();
}

// Its first thread loses its core while it holds the domain's lock, so the progress thread cannot answer either.
TEST(StarvedProcess, IsWaitedForBeyondTheTimeoutOverSharedMemoryButNotOverDatagrams) {
  SENNIT_SKIP_WITHOUT(geteuid() == 0, "root, to give a thread its priority back");
  Settings settings = private_settings("shm,udp");
  settings.peer_timeout = kTimeout;
  const Mapping over(1);
  Process victim([&](const Channel& test) {
    Node node(settings);
    test.put(node.endpoint.address());
    const std::array waiters{node.peers.insert(test.get<Address>()), node.peers.insert(test.get<Address>())};
    for (const Peer waiter : waiters) node.finish(node.endpoint.send(waiter, 1, {}));
    {
      const auto locked = fabric::Access::state(node.queue)->lock();
      test.put();
      spin_until_set(over);
    }
    EXPECT_EQ(node.outcome(node.endpoint.send(waiters[0], 2, {})), Errc::ok);
  });
  const auto address = victim.channel().get<Address>();
  const auto wait_over = [&](const std::string& provider, const Channel& test) {
    settings.providers = provider;
    Node node(settings);
    const Peer peer = node.peers.insert(address);
    test.put(node.endpoint.address());
    node.finish(node.endpoint.receive(kAnyPeer, 1, {}));
    EXPECT_EQ(node.endpoint.route(peer), provider);
    EXPECT_EQ(node.outcome(node.endpoint.receive(peer, 2, {})), provider == "shm" ? Errc::ok : Errc::peer_unreachable);
  };
  Process near(std::bind_front(wait_over, "shm")), far(std::bind_front(wait_over, "udp"));
  for (const Process* waiter : {&near, &far}) victim.channel().put(waiter->channel().get<Address>());
  Process rival([&](const Channel&) { spin_until_set(over); });
  victim.channel().get();

  const int core = sched_getcpu();
  pin(rival, core), pin(victim, core);
  set_policy(victim, SCHED_IDLE);
  std::this_thread::sleep_for(kTimeout * 3 / 2);
  std::atomic_ref(over.bytes()[0]) = std::byte{1};
  set_policy(victim, SCHED_OTHER);
  for (Process* process : {&near, &far, &victim, &rival}) process->join();
}

}  // namespace
}  // namespace sennit::test
