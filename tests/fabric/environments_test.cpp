// Ranks in user namespaces, and ranks under a real-time scheduling policy.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <atomic>
#include <fstream>

#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

/// Becomes `user`, and then root of a new user namespace, as a rootless container does.
bool enter_container(uid_t user) {
  if (setgid(user) != 0 || setuid(user) != 0 || prctl(PR_SET_DUMPABLE, 1) != 0) return false;
  return unshare(CLONE_NEWUSER) == 0 && std::ofstream("/proc/self/uid_map") << "0 " << user << " 1" << std::flush;
}

/// Exchanges a message between two processes, each in a container of its user unless that is 0.
void expect_route(std::array<uid_t, 2> users, const std::string& route) {
  const Settings settings = private_settings("shm,udp");
  const auto rank = [&](uid_t user) {
    return [&settings, &route, user](const Channel& test) {
      const bool entered = user == 0 || enter_container(user);
      test.put(entered);
      if (!entered) return;
      Node node(settings);
      test.put(node.endpoint.address());
      const Peer peer = node.peers.insert(test.get<Address>());
      node.endpoint.send(peer, 0, {}).check();
      node.endpoint.receive(peer, 0, {}).check();
      node.finish(2);
      EXPECT_EQ(node.endpoint.route(peer), route);
      test.put();
      test.get();
    };
  };
  Process a(rank(users[0])), b(rank(users[1]));
  if (!a.channel().get() || !b.channel().get()) GTEST_SKIP() << "needs root, and user namespaces for other users";
  a.channel().put(b.channel().get<Address>());
  b.channel().put(a.channel().get<Address>());
  for (const Process* process : {&a, &b}) process->channel().get();
  for (const Process* process : {&a, &b}) process->channel().put();
  a.join();
  b.join();
}

TEST(UserNamespaces, ContainersOfDifferentUsersUseTheNetwork) { expect_route({60001, 60002}, "udp"); }
TEST(UserNamespaces, AContainerAndAnotherUserOfTheHostUseTheNetwork) { expect_route({0, 60002}, "udp"); }
TEST(UserNamespaces, ContainersOfOneUserShareMemory) { expect_route({60001, 60001}, "shm"); }

/// Pins the calling thread, and gives it the lowest real-time priority.
bool become_real_time() {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  const sched_param lowest{.sched_priority = 1};
  return sched_setaffinity(0, sizeof core, &core) == 0 && sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
}

void expect_progress_while_computing(const char* providers, bool may_raise_priority) {
  const Settings settings = private_settings(providers);
  const std::shared_ptr<std::atomic<bool>> delivered(
      new (mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) std::atomic<bool>,
      [](void* page) { munmap(page, 1); });
  Process computing([&](const Channel& test) {
    const bool real_time = become_real_time();
    test.put(real_time);
    if (!real_time) return;
    const rlimit lowest{1, 1};
    if (!may_raise_priority && geteuid() == 0) {
      setrlimit(RLIMIT_RTPRIO, &lowest);
      ASSERT_EQ(setuid(kNobody), 0);
    }
    Node node(settings);
    node.endpoint.receive(kAnyPeer, 0, {}).check();
    test.put(node.endpoint.address());
    while (!*delivered) continue;
  });
  if (!computing.channel().get()) GTEST_SKIP() << "needs the right to a real-time priority";
  Node node(settings);
  EXPECT_EQ(node.outcome(node.endpoint.send(node.peers.insert(computing.channel().get<Address>()), 0, {})), Errc::ok);
  *delivered = true;
  computing.join();
}

TEST(RealTime, APinnedRankThatComputesStillReceives) {
  for (const char* providers : {"shm", "direct"}) {
    for (const bool may_raise_priority : {true, false}) expect_progress_while_computing(providers, may_raise_priority);
  }
}

}  // namespace
}  // namespace sennit::test
