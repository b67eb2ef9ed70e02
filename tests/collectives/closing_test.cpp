#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "collectives/runtime.hpp"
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

}  // namespace
}  // namespace sennit::test
