// `sennit stat` against real processes, and `Endpoint::inspect`.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "observe/hatch.hpp"
#include "providers/udp/socket.hpp"
#include "providers/udp/socket_address.hpp"
#include "support/shell.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;
using testing::HasSubstr;

ShellResult stat(pid_t process, const std::string& options = "") {
  return shell(fmt::format("sennit stat {} {}", process, options));
}

/// Two processes that each post a send to the other, and never a receive. One sleeps in a wait; the other computes.
struct Deadlock {
  explicit Deadlock(const std::string& providers) : settings(private_settings(providers)) {
    waiter.channel().put(computer.channel().get<Address>());
    computer.channel().put(waiter.channel().get<Address>());
    for (const Process* process : {&waiter, &computer}) process->channel().get();
  }

  void run(const Channel& parent, bool waits) const {
    Node node(settings);
    parent.put(node.endpoint.address());
    const Peer other = node.peers.insert(parent.get<Address>());
    node.endpoint.send(other, 0x2a, {}).check();
    node.await_message(other, 0x2a);
    parent.put();
    if (waits) node.queue.next();
    for (std::atomic<int> spins = 0;;) ++spins;
  }

  Settings settings;
  Process waiter{[this](const Channel& parent) { run(parent, true); }};
  Process computer{[this](const Channel& parent) { run(parent, false); }};
};

TEST(Stat, ExplainsTwoRanksThatBothWaitOnASend) {
  for (const char* providers : {"shm", "udp"}) {
    const Deadlock both(providers);
    std::this_thread::sleep_for(1100ms);
    for (const Process* process : {&both.waiter, &both.computer}) {
      const std::string text = stat(process->id()).output;
      EXPECT_THAT(text, ContainsRegex("send to peer 0 at [0-9.:]+, tag 0x2a .0 B.: no matching receive for [1-9]"));
      EXPECT_THAT(text,
                  ContainsRegex("message from peer 0 at [0-9.:]+, tag 0x2a .0 B.: no matching receive for [1-9]"));
    }
  }
}

TEST(Stat, SpeaksJsonAndPrometheus) {
  const Deadlock both("udp");
  const auto endpoint = nlohmann::json::parse(stat(both.waiter.id(), "--json").output).at(0);
  EXPECT_EQ(endpoint["statistics"]["messages_sent"], 1);
  EXPECT_EQ(endpoint["gauges"]["early_messages"], 1);
  EXPECT_EQ(endpoint["waiting"][0]["peer"], 0);

  const std::string metrics = stat(both.waiter.id(), "--prometheus").output;
  EXPECT_THAT(metrics, HasSubstr(fmt::format("counter\nsennit_messages_sent_total{{endpoint={}}} 1\n",
                                             endpoint["address"].dump())));
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    EXPECT_THAT(line, testing::MatchesRegex(R"(# (HELP|TYPE) sennit_[a-z_]+ .+|sennit_[a-z_]+\{[^ ]+\} [0-9]+)"));
  }
}

TEST(Stat, SaysWhyItCannotLook) {
  EXPECT_THAT(stat(getpid()).output, HasSubstr("has no Sennit domain open"));
  Deadlock both("udp");
  both.waiter.pause();
  EXPECT_THAT(stat(both.waiter.id()).output, HasSubstr("is stopped"));
  const pid_t gone = both.computer.id();
  both.computer.kill();
  EXPECT_THAT(stat(gone).output, HasSubstr("there is no process"));
}

TEST(Stat, RefusesAnotherUser) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root, to become another user";
  const Deadlock both("udp");
  Process([&](const Channel&) {
    ASSERT_EQ(setuid(65534), 0);
    EXPECT_THAT([&] { observe::visit_hatches(both.waiter.id(), 1s); },
                testing::ThrowsMessage<Error>(HasSubstr("is another user's")));
  }).join();
}

TEST(Stat, AFloodOfRingsStopsNeitherTrafficNorOtherVisitors) {
  const Settings settings = private_settings("udp");
  Process target([&](const Channel& parent) {
    Node node(settings);
    node.endpoint.receive(kAnyPeer, 1, {}).check();
    parent.put(node.endpoint.address());
    parent.get();  // All the work is the helper's.
  });
  const auto address = target.channel().get<Address>();
  const std::string bell =
      shell(fmt::format("ls -l /proc/{}/fd | grep -Po 'sennit-stat:\\K[0-9]+' | tr -d '\\n'", target.id())).output;
  Process flooder([&](const Channel& parent) {
    const int pipe = open(fmt::format("/proc/{}/fd/{}", target.id(), bell).c_str(), O_WRONLY);
    parent.put(pipe >= 0);
    for (const std::string noise(1 << 16, 'x'); write(pipe, noise.data(), noise.size()) > 0;) continue;
  });
  ASSERT_TRUE(flooder.channel().get());
  Node node(settings);
  node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
  EXPECT_THAT(stat(target.id()).output, HasSubstr("0 sent, 1 received"));
}

TEST(Inspection, AnAgeCountsFromThePostEvenAfterALongSleep) {
  Node node(private_settings("udp"));
  std::this_thread::sleep_for(1s);
  const Time before = std::chrono::steady_clock::now();
  node.endpoint.receive(kAnyPeer, 7, {}).check();
  const InspectedOperation receive = node.endpoint.inspect().waiting.at(0);
  EXPECT_EQ(receive.what, "receive from any peer, tag 0x7");
  EXPECT_LT(receive.age_ms * 1ms, std::chrono::steady_clock::now() - before + 500ms);
}

TEST(Inspection, DoesNotBlameAMissingReceiveForASilentPeer) {
  Node node(private_settings("udp"));
  const Endpoint deaf(node.domain);
  node.endpoint.send(node.peers.insert(deaf.address()), 1, {}).check();
  const Inspection seen = node.endpoint.inspect();
  EXPECT_EQ(seen.waiting.at(0).waits_for, "no answer from the peer");
  EXPECT_THAT(seen.worst_peers.at(0).trouble, HasSubstr("has not answered our greeting"));
  node.endpoint.close(0s);
}

TEST(Inspection, ListsTheOldestOfManyAndTheLossiestPeerFirst) {
  Settings settings = private_settings("udp");
  Node quiet(settings), busy(settings);
  settings.inject_loss = 10;
  Node node(settings);
  std::vector<char> data(1 << 20);
  for (Node* peer : {&quiet, &busy}) {
    peer->endpoint.receive(kAnyPeer, 1, data).check();
    const std::vector<char> sent(peer == &busy ? data.size() : 1);
    for (int i = 0; i < (peer == &busy ? 20 : 0); ++i) peer->endpoint.receive(kAnyPeer, 1, data).check();
    const Peer to = node.peers.insert(peer->endpoint.address());
    for (int i = 0; i < (peer == &busy ? 21 : 1); ++i) node.finish(node.endpoint.send(to, 1, sent));
  }
  node.endpoint.receive(kAnyPeer, 0, {}, {.context = &node}).check();
  node.endpoint.receive(kAnyPeer, 1, {}).check();
  node.endpoint.cancel(&node);
  std::this_thread::sleep_for(50ms);
  for (Tag tag = 2; tag < 100; ++tag) node.endpoint.receive(kAnyPeer, tag, {}).check();

  const Inspection seen = node.endpoint.inspect();
  EXPECT_EQ(seen.waiting.size(), 16U);
  EXPECT_EQ(seen.waiting.at(0).what, "receive from any peer, tag 0x1");
  EXPECT_EQ(seen.worst_peers.at(0).address, busy.endpoint.address());
  EXPECT_EQ(seen.worst_peers.at(0).retransmissions + seen.worst_peers.at(1).retransmissions,
            seen.statistics.retransmissions);
}

TEST(Inspection, CountsWhatTheKernelAndTheAdapterDropped) {
  for (const std::string provider : {"udp", "direct"}) {
    Settings settings = private_settings(provider);
    settings.direct_ring = 8;
    settings.socket_bytes = 64 << 10;
    Fabric fabric(settings);
    Domain domain(fabric);
    AddressVector peers(domain);
    CompletionQueue queue(domain);
    Endpoint endpoint(domain);  // Until it is enabled, nobody takes its packets.
    const udp::Socket socket(settings);
    const auto to = udp::SocketAddress::from(endpoint.address());
    const std::vector<char> noise(30'000);
    for (int i = 0; i < 1000; ++i) {
      sendto(socket.descriptor(), noise.data(), noise.size(), 0, &to.generic, to.size());
      if (provider == "direct") std::this_thread::sleep_for(1ms);
    }
    endpoint.enable(peers, {&queue, &queue});
    endpoint.close();
    EXPECT_GT(provider == "udp" ? endpoint.statistics().dropped_by_kernel : endpoint.statistics().dropped_by_adapter,
              0U);
  }
}

}  // namespace
}  // namespace sennit::test
