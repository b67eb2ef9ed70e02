// What a job's address table says of other adapters lets strangers meet, and never decides where a session's packets
// go.
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/machine_adapters.hpp"
#include "lifetimes/scene.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr Peer kGuesser = Scene::kKeeper, kGuessed = Scene::kPeer;

class LikelyAdapters : public testing::Test {
 protected:
  LikelyAdapters() {
    for (const Peer each : {kGuesser, kGuessed}) note_adapters({{ip(each, 0), {ip(each, 1)}}});
  }
  ~LikelyAdapters() override {
    for (const Peer each : {kGuesser, kGuessed}) note_adapters({{ip(each, 0), {}}});
  }

  static Ip ip(Peer machine, int rail) { return Scene::adapter_of(machine, rail).ip; }
  static bool avoids_first_adapter(const Packet& packet, Peer machine) {
    return packet.from.ip != ip(machine, 0) && packet.to.ip != ip(machine, 0);
  }
  static bool holds_no_packet(const Packet& packet) {
    return packet.envelope && std::ranges::all_of(wire::without_envelope(packet.bytes),
                                                  [](std::byte each) { return each == std::byte{}; });
  }
  /// Counts what goes to the peer's second adapter, and returns whether the packet goes elsewhere.
  bool watch(const Packet& packet) {
    if (!Scene::is_to_second_adapter(packet)) return true;
    ++(holds_no_packet(packet) ? trials : others);
    return false;
  }
  void meet_without_first_adapter(Peer machine) {
    scene.network.pass_only([=](const Packet& packet) { return avoids_first_adapter(packet, machine); });
    Scene::transfer(*scene.keeper, kGuessed, *scene.peer);
    Scene::transfer(*scene.peer, kGuesser, *scene.keeper);
  }

  std::atomic<int> trials = 0, others = 0;
  Scene scene{Ending::restart, 2};
};

TEST_F(LikelyAdapters, StrangersMeetWhileTheCallersFirstAdapterIsDead) { meet_without_first_adapter(kGuesser); }

TEST_F(LikelyAdapters, StrangersMeetWhileTheFirstAdapterOfTheCalledIsDead) { meet_without_first_adapter(kGuessed); }

TEST_F(LikelyAdapters, APortThatThePeerDoesNotHoldIsSentOnlyTrials) {
  scene.restart_peer();
  scene.network.pass_only([&](const Packet& packet) { return watch(packet) && trials >= 3; });
  Scene::transfer(*scene.keeper, kGuessed, *scene.peer);
  EXPECT_GE(trials, 3);
  EXPECT_EQ(others, 0);
}

TEST_F(LikelyAdapters, AnIntroductionDoesNotFollowThePathThatAnEarlierIncarnationFound) {
  scene.network.pass_only(
      [](const Packet& packet) { return avoids_first_adapter(packet, kGuessed) && holds_no_packet(packet); });
  scene.peer->endpoint.async_send(kGuesser, 0, {}).detach();
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (scene.keeper->endpoint.statistics().paths_changed == 0) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  scene.restart_peer();
  scene.network.pass_only([&](const Packet& packet) { return watch(packet); });
  scene.keeper->peers.insert(scene.address_of(kGuessed), scene.peer->endpoint.incarnation());
  Scene::transfer(*scene.keeper, kGuessed, *scene.peer);
  EXPECT_EQ(others, 0);
}

}  // namespace
}  // namespace sennit::test
