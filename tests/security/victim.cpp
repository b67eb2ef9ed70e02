#include "security/victim.hpp"

#include "support/descriptors.hpp"

namespace sennit::test {
namespace {

constexpr std::size_t kRegionBytes = 1 << 20;
// What the honest peer's own traffic may add to pools that had yet to reach their size.
constexpr std::ptrdiff_t kHeapSlack = 64 << 10;
constexpr std::ptrdiff_t kMostAttackersLines = 16;

void be_victim(const Settings& settings, const EndpointOptions& options, const Channel& test) {
  const Buffer original = pattern(kRegionBytes, 1);
  Buffer guessable = original, for_peers(kRegionBytes), received(100);
  Node node(settings, options);
  // A peer with the job's key may read this, and so must fail to write.
  const MemoryRegion first(node.domain, guessable, {.rights = Rights::read, .key = Victim::kGuessable.key});
  const MemoryRegion second(node.domain, for_peers, {.key = Victim::kForPeers.key});
  node.endpoint.receive(kAnyPeer, 0, received, {.ignore = kAnyTag}).check();
  test.put(node.endpoint.address());

  test.get();
  const Statistics before = node.endpoint.statistics();
  const std::ptrdiff_t heap_before = heap_bytes(), descriptors_before = open_descriptors();
  test.put();

  test.get();
  Victim::Harm harm{.heap_growth = heap_bytes() - heap_before,
                    .descriptor_growth = open_descriptors() - descriptors_before,
                    .statistics = node.endpoint.statistics()};
  harm.memory_touched = guessable != original;
  harm.sessions_opened = harm.statistics.sessions_opened - before.sessions_opened;
  harm.sessions_failed = harm.statistics.sessions_failed;
  while (node.queue.next(Duration::zero())) ++harm.messages;
  test.put(harm);
}

/// Each time that it is asked, reads the victim's memory over the one session that it has.
void be_honest_peer(const Settings& settings, const Channel& test) {
  Node node(settings);
  const Peer victim = node.peers.insert(test.get<Address>(), Identity::kFirst);
  Buffer got(kRegionBytes);
  while (test.get()) {
    node.finish(node.endpoint.read(victim, Victim::kGuessable, got));
    EXPECT_EQ(got, pattern(kRegionBytes, 1));
    // This acknowledges the reply, of which the victim keeps a copy until then. So its heap is measured at rest.
    node.finish(node.endpoint.read(victim, Victim::kGuessable, {}));
    EXPECT_EQ(node.endpoint.statistics().sessions_opened, 1U);
    test.put();
  }
}

void ack_request(const Process& process) {
  process.channel().put(true);
  process.channel().get();
}

}  // namespace

Victim::Victim(const Settings& settings, const EndpointOptions& options)
    : process_([&](const Channel& test) { be_victim(settings, options, test); }),
      honest_peer_([&](const Channel& test) { be_honest_peer(settings, test); }),
      address_(process_.channel().get<Address>()) {
  honest_peer_.channel().put(address_);
  for (int i = 0; i < 8; ++i) ack_request(honest_peer_);
  ack_request(process_);
}

Victim::Harm Victim::examine() {
  ack_request(honest_peer_);
  process_.channel().put();
  const auto harm = process_.channel().get<Harm>();
  honest_peer_.channel().put(false);
  honest_peer_.join();
  process_.join();
  return harm;
}

Statistics Victim::expect_unharmed() {
  const Harm harm = examine();
  EXPECT_EQ(harm.messages, 0U);
  EXPECT_FALSE(harm.memory_touched);
  EXPECT_EQ(harm.sessions_opened + harm.sessions_failed, 0U);
  EXPECT_LE(harm.heap_growth, kHeapSlack);
  EXPECT_LE(harm.descriptor_growth, kMostAttackersLines);
  return harm.statistics;
}

}  // namespace sennit::test
