// P5: a process that comes back on the same address is a new life, also when it comes back on another route.
#include "faults/scene.hpp"

namespace sennit::test {
namespace {

struct Lives {
  std::string name, survivor, old_life, new_life;  ///< The providers of each.
  bool new_life_speaks_first = false;

  friend void PrintTo(const Lives& lives, std::ostream* out) { *out << lives.name; }
};

class Restart : public testing::TestWithParam<Lives> {};
const Lives kLives[] = {
    {"udp", "udp", "udp", "udp"},
    {"udp_speaking_first", "udp", "udp", "udp", true},
    {"shm", "shm", "shm", "shm"},
    {"shm_speaking_first", "shm,udp", "shm,udp", "shm,udp", true},
    {"shm_then_udp", "shm,udp", "shm,udp", "udp"},
    {"shm_then_udp_speaking_first", "shm,udp", "shm,udp", "udp", true},
    {"udp_then_shm", "shm,udp", "udp", "shm,udp"},
    {"udp_then_shm_speaking_first", "shm,udp", "udp", "shm", true},
};
INSTANTIATE_TEST_SUITE_P(Over, Restart, testing::ValuesIn(kLives), testing::PrintToStringParamName());

constexpr Tag kOld = 1, kNew = 2;

void survive(const Channel& test, const Settings& settings, bool new_life_speaks_first) {
  Node node(settings);
  const RemoteAddress old_memory = meet(test, node);
  node.await_message(kOther, kOld);
  node.endpoint.send(kOther, kOld, {}).check();
  node.endpoint.receive(kOther, 77, {}).check();
  test.put();
  const auto killed = test.get<Time>();
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(node.next().status.ok());
  EXPECT_LT(Clock::now() - killed, kPromisedBound);
  test.get();

  if (!new_life_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  EXPECT_EQ(node.finish(node.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag})).tag, kNew);
  if (new_life_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  EXPECT_EQ(node.outcome(node.endpoint.write(kOther, old_memory, bytes_of(kOld))), Errc::bad_key);
  bool told = false;
  while (const auto event = node.endpoint.next_event()) told |= event->kind == PeerEvent::Kind::restarted;
  EXPECT_TRUE(told);
}

void live_again(const Channel& test, const Settings& settings, const Address& self, const Address& survivor,
                bool speaks_first) {
  Node node(settings, {self});
  std::uint64_t memory = 0;
  const MemoryRegion region(node.domain, bytes_of(memory));
  node.peers.insert(survivor);
  test.put();
  if (speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  EXPECT_EQ(node.finish(node.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag})).tag, kNew);
  if (!speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  test.get();
  EXPECT_EQ(node.outcome(node.endpoint.peek(kAnyPeer, 0, PeekAction::look, {.ignore = kAnyTag})), Errc::no_message);
  EXPECT_EQ(memory, 0U);
}

TEST_P(Restart, TheNewLifeIsReachableAndNothingOfTheOldIsDelivered) {
  const Lives& lives = GetParam();
  Settings settings = private_settings(lives.survivor);
  Process survivor([&](const Channel& test) { survive(test, settings, lives.new_life_speaks_first); });
  settings.providers = lives.old_life;
  Process old_life([&](const Channel& test) {
    Node node(settings);
    std::uint64_t memory = 0;
    const MemoryRegion region(node.domain, bytes_of(memory));
    meet(test, node, region.remote());
    node.endpoint.send(kOther, kOld, {}).check();
    test.get();
  });
  const std::pair<Card, Card> cards = introduce(survivor, old_life);
  survivor.channel().get();
  survivor.channel().put<Time>(Clock::now());
  old_life.kill();
  settings.providers = lives.new_life;
  Process new_life([&](const Channel& test) {
    live_again(test, settings, cards.second.address, cards.first.address, lives.new_life_speaks_first);
  });
  new_life.channel().get();
  survivor.channel().put();
  survivor.join();
  new_life.channel().put();
  new_life.join();
}

}  // namespace
}  // namespace sennit::test
