// A peer that holds the job's key and misbehaves. tests/providers/shm_processes has the one that scribbles in shared
// memory.
#include <algorithm>
#include <thread>

#include "attacker.hpp"
#include "messaging/records.hpp"
#include "security/tap.hpp"
#include "security/victim.hpp"
#include "sennit/limits.hpp"
#include "wire/hello.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

TEST(Insider, NonsenseWithValidChecksumsReachesOnlyWhatItHasRightsTo) {
  Settings settings = private_settings("udp");
  Victim victim(settings);
  Process([&](const Channel&) {
    settings.providers = "tap";
    Random random(1);
    const auto garble = [&](Bytes packet) {
      if (wire::kind_of(packet) != wire::Kind::session || !random.chance(0.2)) return;
      const std::size_t reach = std::min<std::size_t>(packet.size(), 100) - wire::kPrefixBytes;
      packet[wire::kPrefixBytes + random.below(reach)] ^= std::byte(1 << random.below(8));
      wire::add_checksum(packet);
    };
    Buffer data = pattern(5000, 2), got(5000);
    std::uint64_t before = 0;
    for (std::uint64_t incarnation = 0; incarnation < 300; ++incarnation) {
      Node node(settings, {}, Tap::with(garble));
      const Peer peer = node.peers.insert(victim.address(), Identity::kFirst);
      for (const RemoteAddress place :
           {Victim::kGuessable, Victim::kForPeers, Victim::kForPeers + ((1 << 20) - incarnation)}) {
        node.endpoint.write(peer, place, data).check();
        node.endpoint.fetch_add(peer, place, 1, before).check();
        node.endpoint.read(peer, place, got).check();
        node.endpoint.send(peer, incarnation, data).check();
        node.queue.next(1ms);
      }
      node.endpoint.close(1ms);
    }
  }).join();
  const Victim::Harm harm = victim.examine();
  EXPECT_FALSE(harm.memory_touched);
  EXPECT_GT(harm.statistics.rma_refused, 0U);
}

TEST(Insider, CannotCreateUnboundedStateByInventingPeers) {
  Settings settings = private_settings("udp");
  settings.unlisted_peers = 100;
  settings.encrypt = false;  // As the forged hellos say.
  Victim victim(settings);
  Process([&](const Channel&) {
    bench::Attacker socket(victim.address());
    for (std::uint32_t host = 0; host < 50'000; ++host) {
      const wire::Hello hello{
          .nonce = 1, .from = Address::ipv4(0x7f010000 + host, 9), .to = victim.address(), .packet_bytes = 1472};
      socket.send(wire::sign(hello, Secret::from_text(settings.key)));
      if (host % 100 == 0) std::this_thread::sleep_for(500us);
    }
  }).join();
  EXPECT_GT(victim.expect_unharmed().unlisted_turned_away, 0U);
}

TEST(Insider, CannotCreateUnboundedStateByInventingLocalPeers) {
  Settings settings = private_settings("shm");
  settings.unlisted_peers = 1;
  Victim victim(settings);
  Process([&](const Channel&) {
    settings.peer_timeout = 1s;
    Node node(settings);
    EXPECT_FALSE(node.outcome(node.endpoint.send(node.peers.insert(victim.address()), 0, {})).ok());
  }).join();
  victim.expect_unharmed();
}

TEST(Insider, CannotFillAQueueThatNobodyReads) {
  constexpr std::size_t kWindow = messaging::kRmaWindow;
  const Settings settings = private_settings("shm");
  Victim victim(settings);
  Process writer([&](const Channel& test) {
    Node node(settings);
    const Peer peer = node.peers.insert(victim.address(), Identity::kFirst);
    const auto write = [&](std::size_t count) {
      for (std::size_t i = 0; i < count; ++i) node.endpoint.write(peer, Victim::kForPeers, {}, {.data = 1}).check();
    };
    for (std::size_t posted = 0; posted < Limits::unread_completions; posted += kWindow) {
      write(kWindow);
      node.finish(kWindow);
    }
    write(3 * kWindow);
    EXPECT_FALSE(node.queue.next(500ms));
    test.put();
    test.get();
  });
  writer.channel().get();

  EXPECT_GE(victim.examine().messages, Limits::unread_completions);
  writer.channel().put();
  writer.join();
}

TEST(Insider, IsHeldBackAtAFullQueueUntilItIsRead) {
  Process([settings = private_settings("shm")](const Channel&) {
    Node writer(settings), target(settings);
    const MemoryRegion region = target.domain.allocate(8);
    const Peer peer = writer.peers.insert(target.endpoint.address());
    const auto write = [&](std::size_t count) {
      for (std::size_t i = 0; i < count; ++i) writer.endpoint.write(peer, region.remote(), {}, {.data = 1}).check();
    };
    const auto await = [&](std::size_t count) {
      for (std::size_t i = 0; i < count; ++i) writer.next().check();
    };
    constexpr std::size_t kWindow = messaging::kRmaWindow, kExcess = 3 * kWindow;
    for (std::size_t posted = 0; posted < Limits::unread_completions; posted += kWindow) {
      write(kWindow);
      await(kWindow);
    }
    write(kExcess);
    ASSERT_FALSE(writer.queue.next(500ms));
    std::vector<Completion> entries(Limits::unread_completions + kExcess);
    const std::size_t unread = target.queue.poll(entries);
    EXPECT_LE(unread, Limits::unread_completions + kWindow);
    await(kExcess);
    EXPECT_EQ(unread + target.queue.poll(entries), entries.size());
  }).join();
}

TEST(Insider, CannotFillAQueueThroughEverNewSessions) {
  Process([settings = private_settings("shm")](const Channel&) {
    Node writer(settings), target(settings);
    const MemoryRegion region = target.domain.allocate(8);
    const Peer peer = writer.peers.insert(target.endpoint.address());
    constexpr std::size_t kAtOnce = messaging::kRmaWindow / 2;
    const auto write = [&](std::size_t count) {
      for (std::size_t i = 0; i < count; ++i) writer.endpoint.write(peer, region.remote(), {}, {.data = 1}).check();
    };
    for (std::size_t posted = 0; posted < Limits::unread_completions; posted += kAtOnce) {
      write(kAtOnce);
      writer.finish(kAtOnce);
    }
    const Address address = writer.endpoint.address();
    for (int session = 0; session < 3; ++session) {
      write(kAtOnce);
      writer.finish(writer.endpoint.write(peer, region.remote(), {}));
      writer.endpoint.abort();
      while (writer.queue.next(0s)) continue;
      writer.endpoint = Endpoint(writer.domain, writer.peers, writer.queue, {.address = address});
    }
    write(1);
    EXPECT_EQ(writer.next().status, Errc::out_of_resources);
    std::vector<Completion> entries(4 * kAtOnce);
    EXPECT_EQ(target.queue.poll(entries), entries.size());
    write(1);
    EXPECT_EQ(writer.next().status, Errc::ok);
  }).join();
}

TEST(Insider, CannotFillAQueueThroughOneMultiReceive) {
  Process([settings = private_settings("shm")](const Channel&) {
    Node sender(settings);
    CompletionQueue unread(sender.domain);
    Endpoint receiver(sender.domain, sender.peers, unread);
    std::array<std::byte, 8> buffer;
    receiver.receive(kAnyPeer, 0, buffer, {.untagged = true, .multi_min_free = 1}).check();
    const Peer peer = sender.peers.insert(receiver.address());
    for (std::size_t i = 0; i <= Limits::unread_completions; ++i) {
      sender.finish(sender.endpoint.send(peer, 0, {}, {.untagged = true}));
    }
    for (std::size_t i = 0; i < Limits::unread_completions; ++i) ASSERT_FALSE(unread.next()->buffer_released);
    EXPECT_TRUE(unread.next()->buffer_released);
  }).join();
}

}  // namespace
}  // namespace sennit::test
