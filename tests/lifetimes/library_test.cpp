// Each kind of state that the library holds about a peer, under each ending. A test builds the state up and checks that
// it is there. After a fork it must still be there and work. After any other ending nothing of it may reach the next
// session.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "job/collectives/runtime.hpp"
#include "lifetimes/scene.hpp"
#include "providers/udp/udp_provider.hpp"
#include "support/memory.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr Peer kKeeper = Scene::kKeeper, kPeer = Scene::kPeer;

class Lifetimes : public testing::TestWithParam<Ending> {
 protected:
  static bool nothing_ends() { return GetParam() == Ending::fork; }

  static void await(const std::function<bool()>& condition) {
    for (const Time end = std::chrono::steady_clock::now() + kPatience; !condition();
         std::this_thread::sleep_for(1ms)) {
      if (std::chrono::steady_clock::now() > end) throw std::runtime_error("the state was never built up");
    }
  }

  /// The keeper has a way to the peer besides the default path, of which `holds` tells. No later session may use it.
  void expect_way_to_end_with_session(Scene& scene, const std::function<bool()>& holds) {
    await([&] { return Scene::transfer(*scene.keeper, kPeer, *scene.peer), holds(); });
    scene.end_session();
    if (nothing_ends()) return await([&] { return Scene::transfer(*scene.keeper, kPeer, *scene.peer), holds(); });
    scene.network.pass_only([&](const Packet& packet) {
      if (scene.keeps_to_default_path(packet)) return true;
      if (Scene::is_from_keeper(packet) && (packet.uses_its_path() || Scene::is_to_second_adapter(packet))) ++strays_;
      return false;
    });
    scene.bring_peer_back();
    EXPECT_EQ(scene.keeper->endpoint.inspect().gauges.peers_on_detours, 0U);
    Scene::transfer(*scene.keeper, kPeer, *scene.peer);
    Scene::transfer(*scene.peer, kKeeper, *scene.keeper);
    EXPECT_EQ(strays_, 0);
  }

  static void expect_outcome(Request& request) {
    const Status status = request.wait().status;
    EXPECT_EQ(status.ok(), nothing_ends()) << name(status.code());
  }

 private:
  std::atomic<int> strays_ = 0;
};

TEST_P(Lifetimes, AChosenPathEndsWithItsSession) {
  Scene scene(GetParam(), 1);
  scene.network.pass_only(
      [](const Packet& packet) { return Scene::is_between_keeper_and_peer(packet) && packet.flow != 0; });
  expect_way_to_end_with_session(scene,
                                 [&] { return scene.keeper->endpoint.path(kPeer).kind == PeerPath::Kind::other_flow; });
}

TEST_P(Lifetimes, StripingEndsWithItsSession) {
  Scene scene(GetParam(), 2);
  std::uint64_t striped = 0;
  expect_way_to_end_with_session(scene, [&] {
    const std::uint64_t before = std::exchange(striped, scene.keeper->endpoint.statistics().bytes_striped);
    return striped > before;
  });
}

TEST_P(Lifetimes, ADetourEndsWithItsSession) {
  Scene scene(GetParam(), 1);
  scene.network.pass_only([](const Packet& packet) { return !Scene::is_between_keeper_and_peer(packet); });
  expect_way_to_end_with_session(scene,
                                 [&] { return scene.keeper->endpoint.path(kPeer).kind == PeerPath::Kind::detour; });
}

// The peer's bulk trickles in until the session ends, so that the keeper always has a grant out to it.
TEST_P(Lifetimes, AGrantEndsWithItsSession) {
  const std::vector<std::byte> message = pattern(64 << 20, 2);
  std::vector<std::byte> inbox(message.size());
  Scene scene(GetParam(), 1);
  scene.network.pass_only([](const Packet& packet) {
    if (!Scene::is_from_keeper(packet)) std::this_thread::sleep_for(100us);
    return true;
  });
  Request receive = scene.keeper->endpoint.async_receive(kAnyPeer, 1, inbox);
  scene.peer->endpoint.async_send(kKeeper, 1, message).detach();
  await([&] { return scene.keeper->endpoint.statistics().bytes_received > (1 << 20); });
  scene.end_session();
  if (nothing_ends()) scene.network.pass_only([](const Packet&) { return true; });
  expect_outcome(receive);
  if (nothing_ends()) {
    EXPECT_TRUE(inbox == message);
    return;
  }

  std::ranges::fill(inbox, std::byte{0});
  scene.bring_peer_back();
  Scene::transfer(*scene.bystander, kKeeper, *scene.keeper);
  Scene::transfer(*scene.peer, kKeeper, *scene.keeper);
  EXPECT_EQ(scene.keeper->endpoint.inspect().gauges.reorder_bytes, 0U);
  EXPECT_EQ(std::ranges::count(inbox, std::byte{0}), std::ssize(inbox));
}

// One has its payload here, one only its header, and one has been claimed.
TEST_P(Lifetimes, UnexpectedMessagesEndWithTheirSession) {
  const std::vector<std::byte> old(1 << 20, std::byte{1}), fresh(8, std::byte{2});
  std::vector<std::byte> inbox(old.size());
  Scene scene(GetParam(), 1);
  Endpoint& keeper = scene.keeper->endpoint;
  for (const std::size_t size : {std::size_t{8}, std::size_t{8}, old.size()}) {
    scene.peer->endpoint.async_send(kKeeper, 1, std::span(old).first(size)).detach();
  }
  await([&] { return keeper.inspect().gauges.unexpected_messages == 3; });
  const Claim claim = keeper.async_peek(kPeer, 1, PeekAction::claim).wait().check().claim;
  scene.end_session();
  scene.bring_peer_back();
  Request claimed = keeper.async_receive_claimed(claim, inbox);
  expect_outcome(claimed);
  scene.peer->endpoint.inject(kKeeper, 1, fresh).check();
  for (int left = nothing_ends() ? 2 : 0; left >= 0; --left) {
    keeper.async_receive(kAnyPeer, 1, inbox).wait().check();
    EXPECT_EQ(inbox.front(), left != 0 ? old.front() : fresh.front());
  }
  EXPECT_EQ(keeper.inspect().gauges.unexpected_messages, 0U);
}

// The keeper has entered a barrier, and the peer has not.
TEST_P(Lifetimes, APendingCollectiveEndsWithItsSession) {
  Scene scene(GetParam(), 1);
  const auto group_at = [&](Node& node, collectives::Rank rank) {
    const auto runtime = std::make_shared<collectives::Runtime>(
        collectives::Runtime::Resources{node.domain, node.endpoint, node.peers, node.queue});
    return runtime->make_group(collectives::Context{1}, {scene.address_of(kKeeper), scene.address_of(kPeer)}, rank);
  };
  Group group = group_at(*scene.keeper, 0);
  Request barrier = group.async_barrier();
  await([&] { return scene.peer->endpoint.inspect().gauges.unexpected_messages == 1; });
  scene.end_session();
  if (nothing_ends()) group_at(*scene.peer, 1).barrier();
  expect_outcome(barrier);
  if (!nothing_ends()) {
    EXPECT_THROW(group.barrier(), PeerFailed);
  }
  scene.keeper->endpoint.abort();
}

// The send has reached the peer, and the atomic waits behind a fence.
TEST_P(Lifetimes, RequestsEndWithTheirSession) {
  const std::uint64_t old = 1, fresh = 2;
  std::uint64_t got = 0, peer_got = 0, before = 0, counter = 0;
  Scene scene(GetParam(), 1);
  Endpoint& keeper = scene.keeper->endpoint;
  std::optional<MemoryRegion> region(std::in_place, scene.peer->domain, bytes_of(counter));
  Request receive = keeper.async_receive(kPeer, 1, bytes_of(got)), send = keeper.async_send(kPeer, 2, bytes_of(old));
  Request atomic = keeper.async_fetch_add(kPeer, region->remote(), 1, before, {.fence = true});
  await([&] { return scene.peer->endpoint.inspect().gauges.unexpected_messages == 1; });
  scene.end_session();
  scene.bring_peer_back();
  Endpoint& peer = scene.peer->endpoint;
  peer.inject(kKeeper, 1, bytes_of(fresh)).check();
  keeper.inject(kPeer, 2, bytes_of(fresh)).check();
  peer.async_receive(kAnyPeer, 2, bytes_of(peer_got)).wait().check();
  expect_outcome(receive);
  expect_outcome(send);
  // A peer that is closing refuses the send, which lifts the fence, and may still serve the atomic.
  if (GetParam() != Ending::close) expect_outcome(atomic);
  const bool applied = atomic.wait().status.ok();
  region.reset();
  EXPECT_EQ(peer_got, nothing_ends() ? old : fresh);
  EXPECT_EQ(got, nothing_ends() ? fresh : 0);
  EXPECT_EQ(counter, applied ? 1U : 0U);
}

INSTANTIATE_TEST_SUITE_P(, Lifetimes,
                         testing::Values(Ending::failure, Ending::restart, Ending::epoch, Ending::fork, Ending::close,
                                         Ending::suspend),
                         [](const auto& info) { return name_of(info.param); });

TEST(LateAdapterList, OfAnEarlierIncarnationIsIgnored) {
  std::vector<std::byte> list;
  std::atomic<int> sent_to_vacated_adapter = 0;
  Scene scene(Ending::restart, 2);
  scene.network.pass_only([&](const Packet& packet) {
    const bool is_list = packet.envelope && packet.envelope->purpose == wire::Envelope::Purpose::adapter_list;
    if (is_list && !Scene::is_from_keeper(packet)) list.assign(packet.bytes.begin(), packet.bytes.end());
    return true;
  });
  while (scene.keeper->endpoint.statistics().bytes_striped == 0) Scene::transfer(*scene.keeper, kPeer, *scene.peer);
  scene.end_session();
  scene.network.pass_only([&](const Packet& packet) {
    if (Scene::is_to_second_adapter(packet)) ++sent_to_vacated_adapter;
    return true;
  });
  const auto stranger = udp::make_provider(private_settings("udp"));
  const BurstPiece copy{list};
  for (int i = 0; i < 10; ++i) {
    stranger->send(std::array{Burst{scene.address_of(kKeeper), {&copy, 1}, list.size()}});
    Scene::transfer(*scene.keeper, kPeer, *scene.peer);
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(sent_to_vacated_adapter, 0);
}

}  // namespace
}  // namespace sennit::test
