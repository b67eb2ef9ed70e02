// `sennit stat` against real processes.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "observe/stat_channel.hpp"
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
  EXPECT_EQ(endpoint["gauges"]["unexpected_messages"], 1);
  EXPECT_EQ(endpoint["waiting"][0]["peer"], 0);

  const std::string metrics = stat(both.waiter.id(), "--prometheus").output;
  EXPECT_THAT(metrics, HasSubstr(fmt::format("counter\nsennit_messages_sent_total{{endpoint={}}} 1\n",
                                             endpoint["address"].dump())));
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    EXPECT_THAT(line, testing::MatchesRegex(R"(# (HELP|TYPE) sennit_[a-z_]+ .+|sennit_[a-z_]+\{[^ ]+\} [0-9]+)"));
  }
}

TEST(Stat, SaysWhyItCannotInspectAProcess) {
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
    ASSERT_EQ(setuid(kNobody), 0);
    EXPECT_THAT([&] { observe::query_stat_channels(both.waiter.id(), 1s); },
                testing::ThrowsMessage<Error>(HasSubstr("is another user's")));
  }).join();
}

TEST(Stat, AFloodOfRequestsStopsNeitherTrafficNorOtherClients) {
  const Settings settings = private_settings("udp");
  Process target([&](const Channel& parent) {
    Node node(settings);
    node.endpoint.receive(kAnyPeer, 1, {}).check();
    parent.put(node.endpoint.address());
    parent.get();  // All the work is the progress thread's.
  });
  const auto address = target.channel().get<Address>();
  const std::string request_pipe =
      shell(fmt::format("ls -l /proc/{}/fd | grep -Po 'sennit-stat:\\K[0-9]+' | tr -d '\\n'", target.id())).output;
  Process flooder([&](const Channel& parent) {
    const int pipe = open(fmt::format("/proc/{}/fd/{}", target.id(), request_pipe).c_str(), O_WRONLY);
    parent.put(pipe >= 0);
    for (const std::string noise(1 << 16, 'x'); write(pipe, noise.data(), noise.size()) > 0;) continue;
  });
  ASSERT_TRUE(flooder.channel().get());
  Node node(settings);
  node.finish(node.endpoint.send(node.peers.insert(address), 1, {}));
  EXPECT_THAT(stat(target.id()).output, HasSubstr("0 sent, 1 received"));
}

}  // namespace
}  // namespace sennit::test
