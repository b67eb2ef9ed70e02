// A process that is gone from a machine that is still up is reported as such.
#include <deque>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

class Crash : public testing::TestWithParam<const char*> {
 protected:
  // So that only the evidence can end an operation while the test waits.
  Settings settings_ = [] {
    Settings settings = private_settings(GetParam());
    settings.peer_timeout = 2 * kPatience;
    return settings;
  }();
};
INSTANTIATE_TEST_SUITE_P(Over, Crash, testing::Values("udp", "direct", "shm", "shm,udp"), [](const auto& info) {
  return std::string(info.param) == "shm,udp" ? "both" : std::string(info.param);
});

TEST_P(Crash, AKilledPeerFailsPendingAndLaterOperationsAsExited) {
  settings_.peer_timeout = Settings().peer_timeout;
  Process victim([&](const Channel& test) {
    Node node(settings_);
    meet(test, node);
    node.endpoint.receive(kOther, 1, {}).check();
    test.get();
  });
  Process survivor([&](const Channel& test) {
    Node node(settings_);
    meet(test, node);
    node.finish(node.endpoint.send(kOther, 1, {}));
    node.endpoint.receive(kOther, 2, {}).check();
    test.put();
    const auto killed = test.get<Time>();
    EXPECT_EQ(node.next().status, Errc::peer_exited);
    std::printf("the receive failed %.3f s after the kill\n",
                std::chrono::duration<double>(Clock::now() - killed).count());
    EXPECT_EQ(node.endpoint.next_event().value().reason, Errc::peer_exited);
    const Status later = node.outcome(node.endpoint.send(kOther, 1, {}));
    EXPECT_EQ(later, Errc::peer_exited);
    EXPECT_EQ(later.outcome(), Outcome::did_not_happen);
  });
  introduce(survivor, victim);
  survivor.channel().get();
  const Time killed = Clock::now();
  victim.kill();
  survivor.channel().put(killed);
  survivor.join();
}

TEST(CrashSeenFromAnotherMachine, IsReportedToEveryProcessThoughIcmpIsRateLimited) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  constexpr int kWaiters = 24;  // At one answer a second, most would wait for the timeout.
  const Netlab lab(2);
  Settings settings = private_settings("udp");
  settings.interface = "eth0";
  Process victim([&](const Channel& test) {
    lab.enter(1);
    Node node(settings);
    for (int i = 0; i < kWaiters; ++i) node.endpoint.receive(kAnyPeer, 1, {}).check();
    test.put(node.endpoint.address());
    test.get();
  });
  Process neighbour([&](const Channel& test) {
    lab.enter(1);
    const Node node(settings);
    test.put();
    test.get();
  });
  const auto address = victim.channel().get<Address>();
  neighbour.channel().get();
  std::deque<Process> waiters;
  for (int i = 0; i < kWaiters; ++i) {
    waiters.emplace_back([&, i](const Channel& test) {
      lab.enter(0);
      Node node(settings);
      node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
      node.endpoint.receive(kOther, 2, {}).check();
      test.put();
      const auto killed = test.get<Time>();
      if (i % 2 == 0) node.endpoint.send(kOther, 2, {}).check();
      EXPECT_EQ(node.next().status, Errc::peer_exited);
      test.put<Duration>(Clock::now() - killed);
      test.get();
    });
    waiters.back().channel().get();
  }
  const Time killed = Clock::now();
  victim.kill();
  for (const Process& waiter : waiters) waiter.channel().put(killed);
  Duration longest{};
  for (const Process& waiter : waiters) longest = std::max(longest, waiter.channel().get<Duration>());
  std::printf("the last learned %.3f s after the kill\n", std::chrono::duration<double>(longest).count());
  for (Process& waiter : waiters) waiter.channel().put(), waiter.join();
}

class DatagramCrash : public Crash {};
INSTANTIATE_TEST_SUITE_P(Over, DatagramCrash, testing::Values("udp", "direct"),
                         [](const auto& info) { return std::string(info.param); });

TEST_P(DatagramCrash, AVacantPortMeansAnExitOnlyIfAllPeersAreKnownToHaveStarted) {
  const Address absent = Node(settings_).endpoint.address();
  Node in_job(settings_, {.peers_have_started = true}), patient(settings_);
  EXPECT_EQ(in_job.outcome(in_job.endpoint.send(in_job.peers.insert(absent), 1, {})), Errc::peer_exited);

  patient.endpoint.send(patient.peers.insert(absent), 1, {}).check();
  EXPECT_FALSE(patient.queue.next(100ms));
  Node late(settings_, {absent});
  late.finish(late.endpoint.receive(kAnyPeer, 1, {}));
  patient.finish(1);
}

TEST_P(DatagramCrash, IcmpErrorsFromOnePeerDoNotDisturbOthers) {
  const Address absent = Node(settings_).endpoint.address();
  Node node(settings_, {.peers_have_started = true}), other(settings_);
  const Peer live = node.peers.insert(other.endpoint.address()), dead = node.peers.insert(absent);
  for (int i = 0; i < 200; ++i) {
    other.endpoint.receive(kAnyPeer, 1, {}).check();
    node.endpoint.send(dead, 1, {}).check();
    node.endpoint.send(live, 1, {}).check();
    other.finish(1);
    for (const Completion& done : {node.next(), node.next()}) {
      EXPECT_EQ(done.status, done.peer == dead ? Errc::peer_exited : Errc::ok);
    }
  }
}

}  // namespace
}  // namespace sennit::test
