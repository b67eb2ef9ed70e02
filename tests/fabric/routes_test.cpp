// One endpoint over several providers.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "support/memory.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

Settings with_providers(Settings settings, const char* providers) {
  settings.providers = providers;
  return settings;
}

TEST(Routes, EachPeerIsReachedByTheBestProviderThatBothAllow) {
  const Settings settings = private_settings("shm,udp");
  Node both(settings), local(with_providers(settings, "shm")), remote(with_providers(settings, "direct"));
  EXPECT_EQ(both.endpoint.route(both.peers.insert(local.endpoint.address())), "shm");
  EXPECT_EQ(both.endpoint.route(both.peers.insert(remote.endpoint.address())), "udp");
  EXPECT_EQ(remote.endpoint.route(remote.peers.insert(both.endpoint.address())), "direct");
  const Peer beyond_shm = local.peers.insert(remote.endpoint.address());
  EXPECT_EQ(local.endpoint.route(beyond_shm), std::nullopt);
  EXPECT_EQ(local.endpoint.send(beyond_shm, 1, {}), Errc::no_route);
  EXPECT_EQ(both.endpoint.send(both.peers.insert(Address::parse("[::1]:9").value()), 1, {}), Errc::no_route);
}

TEST(Routes, APeerThatWasNotYetListeningIsMetInSharedMemoryAndNothingFails) {
  const Settings settings = private_settings("shm,udp");
  for (int round = 0; round < 100; ++round) {
    Node unexpected(settings), host(settings);
    Endpoint late(host.domain);
    const Peer to_late = unexpected.peers.insert(late.address()),
               to_early = host.peers.insert(unexpected.endpoint.address());
    for (const Tag tag : {1, 2}) unexpected.endpoint.send(to_late, tag, {}).check();
    unexpected.endpoint.receive(to_late, 3, {}).check();
    late.enable(host.peers, {&host.queue, &host.queue});
    std::this_thread::sleep_for(round * 20us);
    late.send(to_early, 3, {}).check();
    for (const Tag tag : {1, 2})
      late.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag, .label = static_cast<std::uint32_t>(tag)}).check();
    for (const Completion& done : host.finish(3))
      EXPECT_EQ(done.tag, done.operation == Operation::send ? 3 : done.label);
    unexpected.finish(3);
    ASSERT_EQ(unexpected.endpoint.route(to_late), "shm");
    ASSERT_EQ(unexpected.endpoint.next_event(), std::nullopt);
    ASSERT_EQ(late.next_event(), std::nullopt);
  }
}

/// Rank 0's own atomics, for as long as the others' arrive. Returns how many there were.
std::uint64_t add_locally(Node& node, std::uint64_t& counter, int others, std::vector<std::uint64_t>& fetched) {
  for (int i = 0; i < others; ++i) node.endpoint.receive(kAnyPeer, 1, {}).check();
  std::jthread adder([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) fetched.push_back(std::atomic_ref(counter)++);
  });
  node.finish(others);
  adder = {};
  return fetched.size();
}

TEST(Routes, LocalAndRemoteAtomicsOnOneWordLoseNoUpdate) {
  static constexpr std::array kProviders{"shm,udp", "shm", "udp", "direct"};
  static constexpr std::size_t kEach = 20'000, kWindow = 8;
  const Settings settings = private_settings("");
  const Mapping tickets(kProviders.size() * kEach * sizeof(std::uint64_t));
  const std::span all(reinterpret_cast<std::uint64_t*>(tickets.bytes().data()), kProviders.size() * kEach);
  Team::run(kProviders.size(), [&](const Team& team) {
    Node node(with_providers(settings, kProviders[team.rank()]));
    team.introduce(node);
    std::uint64_t counter = 0;
    const MemoryRegion region(node.domain, bytes_of(counter));
    const RemoteAddress remote = team.all_gather(region.remote())[0];
    if (team.rank() == 0) {
      std::vector<std::uint64_t> fetched;
      EXPECT_GT(add_locally(node, counter, team.size() - 1, fetched), 0U);
      fetched.insert(fetched.end(), all.begin() + kEach, all.end());
      std::ranges::sort(fetched);
      EXPECT_EQ(counter, fetched.size());
      EXPECT_EQ(fetched.back(), counter - 1);
      EXPECT_EQ(std::ranges::adjacent_find(fetched), fetched.end());
      return;
    }
    EXPECT_EQ(node.endpoint.route(Peer(0)), kProviders[team.rank()]);
    for (std::size_t i = 0; i < kEach; ++i) {
      node.endpoint.fetch_add(Peer(0), remote, 1, all[team.rank() * kEach + i]).check();
      if (i >= kWindow) node.finish(1);
    }
    node.finish(kWindow);
    node.finish(node.endpoint.send(Peer(0), 1, {}));
  });
}

}  // namespace
}  // namespace sennit::test
