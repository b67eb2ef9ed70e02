// P4: a peer that is gone fails everything within 10 s, and one that is only late fails nothing.
#include <atomic>
#include <deque>
#include <set>
#include <thread>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

enum class Fault { kill, pause, cut };

struct Case {
  std::string name, providers;
  Fault fault;

  friend void PrintTo(const Case& which, std::ostream* out) { *out << which.name; }
};

class WithFault : public testing::TestWithParam<Case> {
 protected:
  void SetUp() override {
    if (GetParam().fault != Fault::cut) return;
    SENNIT_SKIP_WITHOUT_NETLAB();
    lab_.emplace(2);
    settings_.interface = "eth0";
  }

  Node node_on(int host) const {
    if (lab_) lab_->enter(host);
    return Node(settings_);
  }

  /// The victim is on host 1.
  void strike(Process& victim) const {
    if (GetParam().fault == Fault::kill) victim.kill();
    if (GetParam().fault == Fault::pause) victim.pause();
    if (GetParam().fault == Fault::cut) lab_->run("cut 1");
  }

  void heal(const Process& victim) const {
    if (GetParam().fault == Fault::pause) victim.resume();
    if (GetParam().fault == Fault::cut) lab_->run("heal");
  }

 private:
  Settings settings_ = private_settings(GetParam().providers);
  std::optional<Netlab> lab_;
};

using Gone = WithFault;
using Late = WithFault;

const Case kPassing[] = {
    {"udp_pause", "udp", Fault::pause}, {"shm_pause", "shm,udp", Fault::pause}, {"udp_cut", "shm,udp", Fault::cut}};
const Case kFinal[] = {{"udp_kill", "udp", Fault::kill}, {"shm_kill", "shm,udp", Fault::kill}};
INSTANTIATE_TEST_SUITE_P(Passing, Gone, testing::ValuesIn(kPassing), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Final, Gone, testing::ValuesIn(kFinal), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Passing, Late, testing::ValuesIn(kPassing), testing::PrintToStringParamName());

// So large that a transfer is still under way when the fault comes.
constexpr std::size_t kEndless = std::size_t{16} << 30;
constexpr Tag kFromVictim = 1, kNeverMatched = 2;

/// Posts operations of every kind that cannot end before the fault, and returns their count.
std::size_t get_under_way(Node& node, RemoteAddress remote, Bytes endless) {
  Endpoint& endpoint = node.endpoint;
  node.await_message(kOther, kFromVictim);
  const Status posts[] = {endpoint.send(kOther, kNeverMatched, endless.first(8)),
                          endpoint.send(kOther, kNeverMatched, endless),
                          endpoint.receive(kOther, kNeverMatched, {}),
                          endpoint.receive(kAnyPeer, kFromVictim, endless),
                          endpoint.read(kOther, remote, endless),
                          endpoint.write(kOther, remote, endless)};
  for (const Status posted : posts) posted.check();
  while (endpoint.statistics().bytes_received + endpoint.statistics().shm_bytes_received < 4 << 20) {
    std::this_thread::sleep_for(1ms);
  }
  return std::size(posts);
}

void expect_failures_in_time(Node& node, std::size_t count, Time fault, Errc reason) {
  std::set<Operation> kinds;
  for (std::size_t i = 0; i < count; ++i) {
    const Completion ended = node.next();
    EXPECT_EQ(ended.status, reason) << ended.describe();
    EXPECT_EQ(ended.peer, kOther);
    kinds.insert(ended.operation);
  }
  EXPECT_EQ(node.endpoint.flush(kPatience), reason);
  const Duration taken = Clock::now() - fault;
  std::printf("the last operation failed %.3f s after the fault\n", std::chrono::duration<double>(taken).count());
  EXPECT_LT(taken, kPromisedBound);
  EXPECT_EQ(kinds.size(), 5U);
  EXPECT_EQ(node.endpoint.next_event().value().kind, PeerEvent::Kind::failed);
}

TEST_P(Gone, EveryKindOfPendingOperationFailsWithinTenSeconds) {
  const Mapping mine = Mapping::vast(kEndless), theirs = Mapping::vast(kEndless);
  Process victim([&](const Channel& test) {
    Node node = node_on(1);
    const MemoryRegion region(node.domain, theirs.bytes());
    meet(test, node, region.remote());
    node.endpoint.send(kOther, kFromVictim, theirs.bytes()).check();
    test.get();
    while (node.queue.next(0s)) {
    }
    test.put();
    node.endpoint.receive(kAnyPeer, 3, {}).check();
    while (node.next().operation != Operation::receive) {
    }
  });
  Process survivor([&](const Channel& test) {
    Node node = node_on(0);
    const RemoteAddress remote = meet(test, node);
    const std::size_t pending = get_under_way(node, remote, mine.bytes());
    test.put();
    const auto fault = test.get<Time>();
    std::uint64_t before = 0;
    node.endpoint.fetch_add(kOther, remote, 1, before).check();
    node.endpoint.inject(kOther, kNeverMatched, {}).check();
    expect_failures_in_time(node, pending + 1, fault,
                            GetParam().fault == Fault::kill ? Errc::peer_exited : Errc::peer_unreachable);
    test.put();
    if (test.get<bool>()) node.finish(node.endpoint.send(kOther, 3, {}));
  });
  introduce(survivor, victim);
  survivor.channel().get();
  const Time fault = Clock::now();
  strike(victim);
  survivor.channel().put(fault);
  survivor.channel().get();

  // Where the peer comes back, so does the traffic.
  const bool comes_back = GetParam().fault != Fault::kill;
  if (comes_back) {
    heal(victim);
    victim.channel().put();
    victim.channel().get();
  }
  survivor.channel().put(comes_back);
  survivor.join();
  if (comes_back) victim.join();
}

/// Keeps a receive that names the peer pending throughout, and runs every kind of operation until told to stop.
void work_until_told(const Channel& test, Node& node, const Mapping& stop) {
  Buffer memory(300'000), buffer(memory.size());
  const MemoryRegion region(node.domain, memory);
  const RemoteAddress remote = meet(test, node, region.remote());
  node.endpoint.receive(kOther, 2, {}).check();
  const Buffer data = pattern(memory.size() - 8, 1);
  for (std::uint64_t round = 0, before = 0; std::atomic_ref(stop.bytes()[0]).load() == std::byte{0}; ++round) {
    node.endpoint.write(kOther, remote + 8, data).check();
    node.endpoint.read(kOther, remote, buffer).check();
    node.endpoint.fetch_add(kOther, remote, 1, before).check();
    node.endpoint.send(kOther, 1, data, {.quiet = true}).check();
    node.finish(3);
    ASSERT_EQ(before, round);
    if (round == 0) test.put();
    std::this_thread::sleep_for(5ms);
  }
  test.put();
  test.get();
  node.endpoint.send(kOther, 2, {}).check();
  node.finish(2);
  EXPECT_EQ(node.endpoint.next_event(), std::nullopt);
  test.put();
  test.get();
  node.endpoint.close(0s);
}

// The hand-over waits until the silent peer is given up, and the close for a send that the live one never matches.
TEST(Closing, AHandOverToASilentPeerCountsTowardsItsTenSeconds) {
  const Settings settings = private_settings("udp");
  Process silent([&](const Channel& test) {
    const Node node(settings);
    test.put(node.endpoint.address());
    test.get();
  });
  Node node(settings), live(settings);
  node.peers.insert(silent.channel().get<Address>());
  node.peers.insert(live.endpoint.address());
  silent.pause();
  node.endpoint.inject(Peer(0), 1, {}).check();
  node.endpoint.send(Peer(1), 1, {}).check();
  const Time start = Clock::now();
  EXPECT_TRUE(node.endpoint.hand_over(Sends::copied));
  node.endpoint.close();
  EXPECT_LT(Clock::now() - start, kPromisedBound + 1s);  // Apart from each other, they take 17 s.
  EXPECT_EQ(node.next().status, Errc::canceled);
  silent.kill();
}

// No time is left to wait for the answer to the FIN, and the inject must not depend on that.
TEST(Closing, AHandOverOfOverNineSecondsCountsTooAndLosesNoInject) {
  const Settings settings = private_settings("udp");
  Process late([&](const Channel& test) {
    Node node(settings);
    test.put(node.endpoint.address());
    test.get();
    node.endpoint.receive(kAnyPeer, 1, {}).check();
    test.put(node.next().status.code());
  });
  Node node(settings), live(settings);
  node.peers.insert(late.channel().get<Address>());
  node.peers.insert(live.endpoint.address());
  node.endpoint.inject(Peer(0), 1, {}).check();
  node.endpoint.send(Peer(1), 1, {}).check();
  EXPECT_TRUE(node.endpoint.hand_over(Sends::copied));
  const Time start = Clock::now();
  EXPECT_FALSE(node.endpoint.hand_over(Sends::all, 9200ms));
  late.pause();
  node.endpoint.close();
  EXPECT_LT(Clock::now() - start, kPromisedBound + 1s);  // Apart from each other, they take 18 s.
  late.resume();
  late.channel().put();
  EXPECT_EQ(late.channel().get<Errc>(), Errc::ok);
}

TEST_P(Late, AnOutageOfUnderFiveSecondsFailsNothing) {
  const Mapping stop(1);
  std::deque<Process> pair;
  for (const int host : {0, 1}) {
    pair.emplace_back([&](const Channel& test) {
      Node node = node_on(host);
      work_until_told(test, node, stop);
    });
  }
  introduce(pair[0], pair[1]);
  for (const Process& each : pair) each.channel().get();
  const Time start = Clock::now();
  strike(pair[1]);
  std::this_thread::sleep_until(start + 4800ms);
  heal(pair[1]);
  std::this_thread::sleep_for(100ms);
  std::atomic_ref(stop.bytes()[0]) = std::byte{1};
  for (int step = 0; step < 2; ++step) {
    for (const Process& each : pair) each.channel().get();
    for (const Process& each : pair) each.channel().put();
  }
  for (Process& each : pair) each.join();
}

class Computing : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Over, Computing, testing::Values("udp", "shm"), [](const auto& info) { return info.param; });

TEST_P(Computing, APeerThatStaysAwayForThirtySecondsIsNotDead) {
  const Settings settings = private_settings(GetParam());
  const Buffer large = pattern(600'000, 2);
  Process busy([&](const Channel& test) {
    Node node(settings);
    std::uint64_t counter = 0;
    const MemoryRegion region(node.domain, bytes_of(counter));
    meet(test, node, region.remote());
    for (const Time end = Clock::now() + 30s; Clock::now() < end;) {
    }
    EXPECT_EQ(std::atomic_ref(counter).load(), 1U);
    Buffer buffer(large.size());
    node.finish(node.endpoint.receive(kOther, 1, buffer));
    EXPECT_TRUE(buffer == large);
    node.finish(node.endpoint.send(kOther, 2, {}));
  });
  Process waiting([&](const Channel& test) {
    Node node(settings);
    const RemoteAddress remote = meet(test, node);
    node.endpoint.send(kOther, 1, large).check();
    node.endpoint.receive(kOther, 2, {}).check();
    EXPECT_FALSE(node.queue.next(15s));
    std::uint64_t before = 0;
    EXPECT_EQ(node.finish(node.endpoint.fetch_add(kOther, remote, 1, before)).operation, Operation::atomic);
    node.finish(2);
  });
  introduce(busy, waiting);
  waiting.join();
  busy.join();
}

}  // namespace
}  // namespace sennit::test
