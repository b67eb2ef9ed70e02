#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <map>
#include <thread>

#include "job/collectives/runtime.hpp"
#include "security/tap.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

TEST(ClosingCollectives, ARankThatLeavesACallPendingStillOutlastsAShortCut) {
  const Settings settings = private_settings("udp");
  Settings tapped = settings;
  tapped.providers = "tap";
  std::atomic<bool> cut = false;
  Node leaving(tapped, {}, Tap::with([&](Bytes packet) {
                 if (cut) packet.back() ^= std::byte{1};
               })),
      staying(settings);
  const auto runtime_of = [](Node& node) {
    return std::make_shared<collectives::Runtime>(
        collectives::Runtime::Resources{node.domain, node.endpoint, node.peers, node.queue});
  };
  const auto leaver = runtime_of(leaving), stayer = runtime_of(staying);
  const std::vector members{leaving.endpoint.address(), staying.endpoint.address()};
  Group world = leaver->make_group(collectives::Context{1}, members, 0),
        abandoned = leaver->make_group(collectives::Context{2}, members, 0);
  Group others_world = stayer->make_group(collectives::Context{1}, members, 1);

  Request others_barrier = others_world.async_barrier();
  while (leaving.endpoint.inspect().gauges.unexpected_messages == 0) std::this_thread::sleep_for(1ms);
  cut = true;
  world.barrier();
  abandoned.async_barrier().detach();
  const std::jthread closer([&] { leaver->close(); });
  std::this_thread::sleep_for(2s);
  cut = false;
  EXPECT_EQ(others_barrier.wait().status, Errc::ok);
  stayer->close();
}

TEST(ClosingCollectives, AnOperationMayUseGroupsAsItIsCopiedAndDestroyed) {
  const Settings settings = private_settings("udp");
  Node first(settings), second(settings);
  const auto runtime_of = [](Node& node) {
    return std::make_shared<collectives::Runtime>(
        collectives::Runtime::Resources{node.domain, node.endpoint, node.peers, node.queue});
  };
  const auto ours = runtime_of(first), theirs = runtime_of(second);
  const std::vector members{first.endpoint.address(), second.endpoint.address()};
  Group world = ours->make_group(collectives::Context{1}, members, 0),
        their_world = theirs->make_group(collectives::Context{1}, members, 1);
  struct Sum {
    explicit Sum(std::shared_ptr<Group> owned) : group(std::move(owned)) {}
    Sum(const Sum& other) : group(other.group) { group->check(); }
    ~Sum() { group->check(); }
    int operator()(int left, int right) const { return left + right; }
    std::shared_ptr<Group> group;
  };
  auto part = std::make_shared<Group>(ours->make_group(collectives::Context{2}, members, 0));
  const std::weak_ptr watched = part;
  const int one = 1;
  int sum = 0, their_sum = 0;
  const Reduction plus = Reduction::of<int>(std::plus<>());
  Request their_call = their_world.async_all_reduce({&one, 1}, {&their_sum, 1}, plus);
  world.all_reduce({&one, 1}, {&sum, 1}, Reduction::of<int>(Sum(part)));
  their_call.wait().check();
  Request call = world.async_all_reduce({&one, 1}, {&sum, 1}, Reduction::of<int>(Sum(std::move(part))));
  their_world.all_reduce({&one, 1}, {&their_sum, 1}, plus);
  call.wait().check();
  EXPECT_EQ(sum, 2);
  while (!watched.expired()) std::this_thread::sleep_for(1ms);
  ours->close();
  theirs->close();
}

TEST(ClosingCollectives, AReplacedWorldGoesWhenItsLastCallerHasLeftIt) {
  const Settings settings = private_settings("udp");
  Node node(settings), absent(settings);
  const auto runtime = std::make_shared<collectives::Runtime>(
      collectives::Runtime::Resources{node.domain, node.endpoint, node.peers, node.queue});
  const std::vector members{node.endpoint.address(), absent.endpoint.address()};
  Group world = runtime->make_group(collectives::Context{0}, members, 0);
  const auto replace = [&](std::uint64_t epoch) {
    const auto next = std::make_shared<const Group>(runtime->make_group(collectives::Context{epoch}, members, 0));
    runtime->set_successor(world, next);
    return std::weak_ptr(next);
  };
  const auto unused = replace(1), used = replace(2);
  EXPECT_TRUE(unused.expired());
  const auto replace_and_leave = [&] {
    replace(3);
    EXPECT_FALSE(used.expired());
    throw std::logic_error("interrupted");
  };
  EXPECT_THROW(world.split(0, 0, replace_and_leave), std::logic_error);
  EXPECT_TRUE(used.expired());
  EXPECT_NO_THROW(world.check());
  absent.endpoint.abort();
  runtime->close();
}

TEST(ClosingCollectives, ARankThatLeavesAFailedGroupIsNotBlamedWhileItsReasonIsOnTheWay) {
  constexpr int kSize = 20, kLeaver = kSize - 1;
  const Settings settings = private_settings("udp");
  std::deque<Node> nodes;
  std::vector<Address> members;
  while (members.size() < kSize) members.push_back(nodes.emplace_back(settings).endpoint.address());
  std::map<int, std::shared_ptr<collectives::Runtime>> runtimes;
  std::map<int, Group> groups;
  const auto join = [&](int rank) -> Group& {
    Node& node = nodes[rank];
    runtimes[rank] = std::make_shared<collectives::Runtime>(
        collectives::Runtime::Resources{node.domain, node.endpoint, node.peers, node.queue});
    return groups.emplace(rank, runtimes[rank]->make_group(collectives::Context{1}, members, rank)).first->second;
  };
  // The leaver's neighbours in the tree take its notice, and are slow to pass it on.
  const auto slow = collectives::ExchangeRole(collectives::Layout(members).by_machine(), kLeaver).neighbours();
  std::array<std::array<std::byte, 256>, kSize> notices{};
  for (const auto rank : slow)
    nodes[rank].endpoint.receive(kAnyPeer, collectives::kFailureNoticeTag, notices[rank]).check();
  for (int rank = 0; rank < kSize; ++rank) {
    if (std::ranges::count(slow, rank) == 0) join(rank);
  }
  const int partner = groups.begin()->first;
  int value = 0, sent = 0;
  const std::vector<Outgoing> sends{{kLeaver, bytes_of(sent)}};
  const std::vector<Incoming> receives{{kLeaver, bytes_of(value)}};
  Request call = groups.at(partner).async_exchange(sends, receives);
  while (nodes[kLeaver].endpoint.inspect().gauges.unexpected_messages == 0) std::this_thread::sleep_for(1ms);

  groups.at(kLeaver).abort();
  runtimes[kLeaver]->close();
  while (!nodes[partner].endpoint.next_event(1ms)) continue;
  call.wait(100ms);
  for (const auto rank : slow) {
    const Completion notice = nodes[rank].next();
    nodes[rank].endpoint.put_back(notice, std::span(notices[rank]).first(notice.size)).check();
    join(rank);
  }
  EXPECT_EQ(call.wait().status, Errc::revoked);
  for (const auto& [rank, runtime] : runtimes) nodes[rank].endpoint.abort(), runtime->close();
}

}  // namespace
}  // namespace sennit::test
