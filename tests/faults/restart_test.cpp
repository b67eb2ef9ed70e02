// P5: a process that comes back on the same address is a new incarnation, also when it comes back on another route.
#include <thread>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

struct Incarnations {
  std::string name, survivor, old_incarnation, new_incarnation;  ///< The providers of each.
  bool new_incarnation_speaks_first = false;

  friend void PrintTo(const Incarnations& incarnations, std::ostream* out) { *out << incarnations.name; }
};

class Restart : public testing::TestWithParam<Incarnations> {};
const Incarnations kIncarnations[] = {
    {"udp", "udp", "udp", "udp"},
    {"udp_speaking_first", "udp", "udp", "udp", true},
    {"shm", "shm", "shm", "shm"},
    {"shm_speaking_first", "shm,udp", "shm,udp", "shm,udp", true},
    {"shm_then_udp", "shm,udp", "shm,udp", "udp"},
    {"shm_then_udp_speaking_first", "shm,udp", "shm,udp", "udp", true},
    {"udp_then_shm", "shm,udp", "udp", "shm,udp"},
    {"udp_then_shm_speaking_first", "shm,udp", "udp", "shm", true},
};
INSTANTIATE_TEST_SUITE_P(Over, Restart, testing::ValuesIn(kIncarnations), testing::PrintToStringParamName());

constexpr Tag kOld = 1, kNew = 2;

void survive(const Channel& test, const Settings& settings, bool new_incarnation_speaks_first) {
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

  if (!new_incarnation_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  EXPECT_EQ(node.finish(node.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag})).tag, kNew);
  if (new_incarnation_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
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

TEST_P(Restart, TheNewIncarnationIsReachableAndNothingOfTheOldIsDelivered) {
  const Incarnations& incarnations = GetParam();
  Settings settings = private_settings(incarnations.survivor);
  Process survivor([&](const Channel& test) { survive(test, settings, incarnations.new_incarnation_speaks_first); });
  settings.providers = incarnations.old_incarnation;
  Process old_incarnation([&](const Channel& test) {
    Node node(settings);
    std::uint64_t memory = 0;
    const MemoryRegion region(node.domain, bytes_of(memory));
    meet(test, node, region.remote());
    node.endpoint.send(kOther, kOld, {}).check();
    test.get();
  });
  const std::pair<Card, Card> cards = introduce(survivor, old_incarnation);
  survivor.channel().get();
  survivor.channel().put<Time>(Clock::now());
  old_incarnation.kill();
  settings.providers = incarnations.new_incarnation;
  Process new_incarnation([&](const Channel& test) {
    live_again(test, settings, cards.second.address, cards.first.address, incarnations.new_incarnation_speaks_first);
  });
  new_incarnation.channel().get();
  survivor.channel().put();
  survivor.join();
  new_incarnation.channel().put();
  new_incarnation.join();
}

TEST_P(Restart, OnceTheApplicationIsToldNothingOfTheOldIsDeliveredAndTheFirstSendSucceeds) {
  const Incarnations& incarnations = GetParam();
  Settings settings = private_settings(incarnations.survivor);
  Process survivor([&](const Channel& test) {
    Node node(settings);
    meet(test, node);
    node.await_message(kOther, kOld);
    test.put();
    node.peers.restarted(kOther, test.get<Address>()).check();
    if (!incarnations.new_incarnation_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
    EXPECT_EQ(node.finish(node.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag})).tag, kNew);
    if (incarnations.new_incarnation_speaks_first) node.finish(node.endpoint.send(kOther, kNew, {}));
  });
  settings.providers = incarnations.old_incarnation;
  Process old_incarnation([&](const Channel& test) {
    Node node(settings);
    meet(test, node);
    node.endpoint.send(kOther, kOld, {}).check();
    test.get();
  });
  const std::pair<Card, Card> cards = introduce(survivor, old_incarnation);
  survivor.channel().get();
  old_incarnation.kill();
  settings.providers = incarnations.new_incarnation;
  Process new_incarnation([&](const Channel& test) {
    live_again(test, settings, cards.second.address, cards.first.address, incarnations.new_incarnation_speaks_first);
  });
  new_incarnation.channel().get();
  survivor.channel().put(cards.second.address);
  survivor.join();
  new_incarnation.channel().put();
  new_incarnation.join();
}

TEST(Told, ReportingARestartThatNeverHappenedFailsNothing) {
  for (const char* providers : {"shm", "udp"}) {
    const Settings settings = private_settings(providers);
    Node a(settings), b(settings);
    a.peers.insert(b.endpoint.address());
    b.peers.insert(a.endpoint.address());
    a.endpoint.send(kOther, kOld, {}).check();
    a.endpoint.send(kOther, kNew, {}, {.fence = true}).check();
    b.endpoint.send(kOther, kOld, {}).check();
    a.await_message(kOther, kOld);
    a.peers.restarted(kOther, b.endpoint.address()).check();
    a.endpoint.receive(kOther, kOld, {}).check();
    for (const Tag tag : {kOld, kNew}) b.endpoint.receive(kOther, tag, {}).check();
    a.finish(3);
    b.finish(3);
    EXPECT_FALSE(a.endpoint.next_event());
  }
}

TEST(Told, BetweenEpochsTheNextEndpointTakesNothingThatTheOldIncarnationLeftInItsSocket) {
  const Settings settings = private_settings("udp");
  Node survivor(settings), old_incarnation(settings, {.epoch = 1});
  survivor.peers.insert(old_incarnation.endpoint.address());
  survivor.endpoint.end_epoch();
  old_incarnation.peers.insert(survivor.endpoint.address(), survivor.endpoint.incarnation());
  old_incarnation.endpoint.send(kOther, kOld, {}).check();
  while (old_incarnation.endpoint.statistics().packets_sent == 0) old_incarnation.queue.next(1ms);
  old_incarnation.endpoint.abort();

  survivor.peers.restarted(kOther, old_incarnation.endpoint.address()).check();
  survivor.endpoint = survivor.endpoint.successor(survivor.peers, survivor.queue, 1);
  while (survivor.endpoint.statistics().packets_received == 0) survivor.queue.next(1ms);
  EXPECT_EQ(survivor.outcome(survivor.endpoint.peek(kAnyPeer, kOld)), Errc::no_message);
}

TEST(Told, AfterARestartAtANewAddressIsReportedTheOldOneDeliversNothing) {
  const Settings settings = private_settings("udp");
  Node survivor(settings), old_incarnation(settings), new_incarnation(settings);
  survivor.peers.insert(old_incarnation.endpoint.address());
  old_incarnation.endpoint.send(old_incarnation.peers.insert(survivor.endpoint.address()), kOld, {}).check();
  survivor.await_message(kOther, kOld);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_EQ(survivor.outcome(survivor.endpoint.peek(kAnyPeer, kOld)), Errc::no_message);
}

class Replaced : public testing::TestWithParam<const char*> {
 protected:
  static Status send_to(Node& from, Node& to) {
    return from.outcome(from.endpoint.send(from.peers.insert(to.endpoint.address()), kOld, {}));
  }

  static void inject_and_close(Node& from, Node& to, Tag tag) {
    from.endpoint.inject(from.peers.insert(to.endpoint.address()), tag, {}).check();
    EXPECT_TRUE(from.endpoint.hand_over(Sends::copied));
    from.endpoint.close();
  }

  const Settings settings = private_settings(GetParam());
  Node survivor{settings}, other_domain{settings}, old_incarnation{settings}, new_incarnation{settings};
};
INSTANTIATE_TEST_SUITE_P(Over, Replaced, testing::Values("shm", "udp"), [](const auto& each) { return each.param; });

TEST_P(Replaced, OneThatWasMetLosesItsSessionsWithEveryEndpointOfTheProcessAndOpensNoMore) {
  survivor.peers.insert(old_incarnation.endpoint.address());
  other_domain.peers.insert(old_incarnation.endpoint.address());
  for (Node* node : {&survivor, &other_domain}) {
    old_incarnation.endpoint.send(old_incarnation.peers.insert(node->endpoint.address()), kOld, {}).check();
    node->await_message(kOther, kOld);
  }
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_EQ(other_domain.outcome(other_domain.endpoint.peek(kAnyPeer, kOld)), Errc::no_message);
  for (int i = 0; i < 2; ++i) EXPECT_FALSE(old_incarnation.next().status.ok());
  for (Node* node : {&survivor, &other_domain}) {
    node->endpoint.receive(kAnyPeer, kOld, {}).check();
    EXPECT_EQ(send_to(old_incarnation, *node), Errc::written_off);
    EXPECT_EQ(send_to(new_incarnation, *node), Errc::ok);
  }
}

TEST_P(Replaced, OneThatWasOnlyNamedIsRefusedFromAllOfItsEndpoints) {
  Node its_other_endpoint(settings, {.incarnation = old_incarnation.endpoint.incarnation()});
  survivor.peers.insert(old_incarnation.endpoint.address(), old_incarnation.endpoint.incarnation());
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  for (Node* node : {&old_incarnation, &its_other_endpoint}) EXPECT_EQ(send_to(*node, survivor), Errc::written_off);
}

TEST_P(Replaced, AnotherPeerThatHasMovedToTheOldAddressIsNotRefused) {
  Node& mover = old_incarnation;
  Node movers_other_endpoint(settings, {.incarnation = mover.endpoint.incarnation()});
  survivor.peers.insert(mover.endpoint.address(), mover.endpoint.incarnation() + 1);
  survivor.peers.insert(movers_other_endpoint.endpoint.address(), mover.endpoint.incarnation());
  for (int i = 0; i < 2; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(mover, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_EQ(send_to(movers_other_endpoint, survivor), Errc::ok);
}

TEST_P(Replaced, ANewcomerAtTheOldAddressIsTakenBackOnceItIsIdentified) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address);
  for (int i = 0; i < 4; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  old_incarnation.endpoint.close();
  Node newcomer(settings, {address});
  ASSERT_EQ(send_to(newcomer, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  // So far it may as well be the peer's second life.
  EXPECT_FALSE(send_to(newcomer, survivor).ok());
  EXPECT_EQ(send_to(newcomer, survivor), Errc::written_off);
  survivor.peers.insert(address);
  EXPECT_EQ(send_to(newcomer, survivor), Errc::written_off);
  survivor.peers.insert(newcomer.endpoint.identity());
  EXPECT_EQ(send_to(newcomer, survivor), Errc::ok);
}

TEST_P(Replaced, TheFirstThatWasMetStaysRefusedThoughItsAddressIsListedAgain) {
  survivor.peers.insert(old_incarnation.endpoint.address());
  for (int i = 0; i < 2; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.peers.insert(old_incarnation.endpoint.address());
  EXPECT_FALSE(send_to(old_incarnation, survivor).ok());
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, ASecondLifeThatWasAnnouncedStaysRefusedThoughItsAddressIsListedAgain) {
  for (const bool starts_first : {true, false}) {
    Node told(settings), first_life(settings), third_life(settings);
    const Address address = first_life.endpoint.address();
    told.peers.insert(address);
    for (int i = 0; i < 4; ++i) told.endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(first_life, told), Errc::ok);
    first_life.endpoint.close();
    if (!starts_first) told.peers.restarted(kOther, address).check();
    Node second_life(settings, {address});
    if (starts_first) told.peers.restarted(kOther, address).check();
    ASSERT_EQ(send_to(second_life, told), Errc::ok);
    told.peers.restarted(kOther, third_life.endpoint.address()).check();
    told.peers.insert(address);
    EXPECT_FALSE(send_to(second_life, told).ok()) << starts_first;
    EXPECT_EQ(send_to(second_life, told), Errc::written_off) << starts_first;
  }
}

TEST_P(Replaced, ASecondLifeStaysRefusedIfAnotherIncarnationIsNamedForItsAddress) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address, old_incarnation.endpoint.incarnation());
  old_incarnation.endpoint.close();
  Node second_life(settings, {address});
  for (int i = 0; i < 4; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(second_life, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  const Peer listed = survivor.peers.insert(address, other_domain.endpoint.incarnation());
  EXPECT_FALSE(send_to(second_life, survivor).ok());
  EXPECT_EQ(send_to(second_life, survivor), Errc::written_off);
  survivor.peers.remove(listed).check();
  survivor.peers.insert(address, second_life.endpoint.incarnation());
  EXPECT_EQ(send_to(second_life, survivor), Errc::ok);
}

TEST_P(Replaced, ThePeerAtAnAddressThatHasChangedHandsBeforeStaysRefused) {
  const Address address = old_incarnation.endpoint.address();
  for (int i = 0; i < 4; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  old_incarnation.endpoint.close();
  Node peer(settings, {address});
  ASSERT_EQ(send_to(peer, survivor), Errc::ok);
  survivor.peers.restarted(survivor.peers.insert(address), new_incarnation.endpoint.address()).check();
  survivor.peers.insert(address);
  EXPECT_FALSE(send_to(peer, survivor).ok());
  EXPECT_EQ(send_to(peer, survivor), Errc::written_off);
}

TEST_P(Replaced, OneThatCrashedAtItsAddressIsRefusedElsewhereThoughANewcomerHasCalled) {
  const Address address = old_incarnation.endpoint.address();
  Node its_other_endpoint(settings, {.incarnation = old_incarnation.endpoint.incarnation()});
  survivor.peers.insert(address);
  for (int i = 0; i < 4; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  old_incarnation.endpoint.abort();
  Node newcomer(settings, {address});
  ASSERT_EQ(send_to(newcomer, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.peers.insert(newcomer.endpoint.identity());
  EXPECT_EQ(send_to(its_other_endpoint, survivor), Errc::written_off);
  EXPECT_TRUE(send_to(newcomer, survivor).ok() || send_to(newcomer, survivor).ok());
}

TEST_P(Replaced, OneThatOnlyAClosedEndpointHasMetIsRefused) {
  survivor.peers.insert(old_incarnation.endpoint.address());
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, OneThatOnlyAnotherDomainHasMetIsRefused) {
  survivor.peers.insert(old_incarnation.endpoint.address());
  for (Node* node : {&survivor, &other_domain}) node->endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, other_domain), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, ANewcomerIsTakenBackThoughAnotherEndpointMetThePeer) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address);
  Endpoint sibling(survivor.domain, survivor.peers, survivor.queue);
  sibling.receive(kAnyPeer, kOld, {}).check();
  old_incarnation.finish(old_incarnation.endpoint.send(old_incarnation.peers.insert(sibling.address()), kOld, {}));
  old_incarnation.endpoint.close();
  Node newcomer(settings, {address});
  for (int i = 0; i < 3; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(newcomer, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_FALSE(send_to(newcomer, survivor).ok());
  survivor.peers.insert(newcomer.endpoint.identity());
  EXPECT_TRUE(send_to(newcomer, survivor).ok() || send_to(newcomer, survivor).ok());
}

TEST_P(Replaced, ANewcomerInPlaceOfANamedSecondLifeIsTakenBackOnceItIsNamed) {
  Node newcomer(settings);
  const Address address = newcomer.endpoint.address();
  survivor.peers.restarted(survivor.peers.insert(old_incarnation.endpoint.address()), address).check();
  survivor.peers.insert(address, newcomer.endpoint.incarnation() + 1);
  for (int i = 0; i < 3; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(newcomer, survivor), Errc::ok);
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.peers.insert(address, newcomer.endpoint.incarnation() + 2);
  EXPECT_FALSE(send_to(newcomer, survivor).ok());
  survivor.peers.insert(address, newcomer.endpoint.incarnation());
  EXPECT_TRUE(send_to(newcomer, survivor).ok() || send_to(newcomer, survivor).ok());
}

TEST_P(Replaced, AWriteForOneThatAnotherEndpointHasMetDoesNotLandInASuccessorThatChoseItsKey) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address, Identity::kFirst);
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  survivor.next();
  old_incarnation.endpoint.close();
  Node successor(settings, {address});
  std::uint64_t memory = 0;
  const MemoryRegion region(successor.domain, bytes_of(memory), {.key = RegionKey{7}});
  Endpoint writer(survivor.domain, survivor.peers, survivor.queue);
  for (int i = 0; i < 2; ++i)
    EXPECT_EQ(survivor.outcome(writer.write(kOther, region.remote(), bytes_of(kNew))), Errc::peer_restarted);
  survivor.peers.restarted(kOther, address).check();
  EXPECT_EQ(survivor.outcome(writer.write(kOther, region.remote(), bytes_of(kNew))), Errc::ok);
}

TEST_P(Replaced, AWriteForOneThatWasOnlyNamedDoesNotLandInASuccessorThatChoseItsKey) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address, old_incarnation.endpoint.incarnation());
  old_incarnation.endpoint.close();
  Node successor(settings, {address});
  std::uint64_t memory = 0;
  const MemoryRegion region(successor.domain, bytes_of(memory), {.key = RegionKey{7}});
  for (int i = 0; i < 2; ++i)
    EXPECT_EQ(survivor.outcome(survivor.endpoint.write(kOther, region.remote(), bytes_of(kNew))), Errc::peer_restarted);
  EXPECT_EQ(memory, 0U);
  survivor.peers.insert(successor.endpoint.identity());
  EXPECT_EQ(survivor.outcome(survivor.endpoint.write(kOther, region.remote(), bytes_of(kNew))), Errc::ok);
}

TEST_P(Replaced, ASuccessorOfOneThatWasOnlyNamedIsReportedWhenItSpeaksFirst) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address, old_incarnation.endpoint.incarnation());
  old_incarnation.endpoint.close();
  Node successor(settings, {address});
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(successor, survivor), Errc::ok);
  const auto event = survivor.endpoint.next_event();
  EXPECT_TRUE(event && event->kind == PeerEvent::Kind::restarted);
}

TEST_P(Replaced, OneThatHadLeftItsAddressIsRefusedElsewhereOnceItsSuccessorIsMet) {
  for (const bool was_met : {false, true}) {
    Node told(settings), bystander(settings), first_life(settings);
    Node its_other_endpoint(settings, {.incarnation = first_life.endpoint.incarnation()});
    const Address address = first_life.endpoint.address();
    told.peers.insert(address, was_met ? 0 : first_life.endpoint.incarnation());
    for (int i = 0; i < 4; ++i) told.endpoint.receive(kAnyPeer, kOld, {}).check();
    for (int i = 0; i < 2; ++i) bystander.endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(was_met ? first_life : other_domain, told), Errc::ok);
    first_life.endpoint.close();
    ASSERT_EQ(send_to(other_domain, told), Errc::ok);  // A round trip, after which the session has ended.
    told.peers.restarted(kOther, address).check();
    ASSERT_EQ(send_to(its_other_endpoint, bystander), Errc::ok);  // It may not have restarted after all.

    Node second_life(settings, {address});
    ASSERT_EQ(send_to(second_life, told), Errc::ok);
    EXPECT_FALSE(send_to(its_other_endpoint, bystander).ok()) << was_met;
    EXPECT_EQ(send_to(its_other_endpoint, told), Errc::written_off) << was_met;
  }
}

TEST_P(Replaced, OneThatHasNotRestartedAfterAllIsNeverRefused) {
  const Address address = old_incarnation.endpoint.address();
  Node its_other_endpoint(settings, {.incarnation = old_incarnation.endpoint.incarnation()});
  survivor.peers.restarted(survivor.peers.insert(address, old_incarnation.endpoint.incarnation()), address).check();
  for (int i = 0; i < 3; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  old_incarnation.endpoint.close();
  Node newcomer(settings, {address});
  EXPECT_EQ(send_to(newcomer, survivor), Errc::ok);
  EXPECT_EQ(send_to(its_other_endpoint, survivor), Errc::ok);
}

TEST_P(Replaced, OneThatWasSaidToRestartInPlaceAndThenElsewhereIsRefused) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.restarted(survivor.peers.insert(address, old_incarnation.endpoint.incarnation()), address).check();
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, OneThatWasSaidToRestartInPlaceIsRefusedOnceItsSuccessorIsMetAtAnotherAddress) {
  for (const bool speaks_first : {false, true}) {
    Node told(settings), first_life(settings), second_life(settings);
    const Address address = first_life.endpoint.address();
    told.peers.restarted(told.peers.insert(address, first_life.endpoint.incarnation()), address).check();
    for (int i = 0; i < 2; ++i) told.endpoint.receive(kAnyPeer, kOld, {}).check();
    if (!speaks_first) told.peers.replace(kOther, second_life.endpoint.address()).check();
    ASSERT_EQ(send_to(second_life, told), Errc::ok);
    if (speaks_first) told.peers.replace(kOther, second_life.endpoint.address()).check();
    EXPECT_EQ(send_to(first_life, told), Errc::written_off) << speaks_first;
  }
}

TEST_P(Replaced, OneThatWasOnlySuspectedAndHasMovedIsNotRefused) {
  const Address address = old_incarnation.endpoint.address();
  Node moved(settings, {.incarnation = old_incarnation.endpoint.incarnation()});
  survivor.peers.may_have_restarted(survivor.peers.insert(address, old_incarnation.endpoint.incarnation())).check();
  survivor.peers.replace(kOther, moved.endpoint.address()).check();
  old_incarnation.endpoint.close();
  Node newcomer(settings, {address});
  for (int i = 0; i < 2; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(newcomer, survivor), Errc::ok);
  EXPECT_EQ(send_to(moved, survivor), Errc::ok);
}

TEST_P(Replaced, WhatTheSuccessorHasLeftAtClosingStaysAndWhatCameFromThereEarlierGoes) {
  for (const bool moves : {false, true}) {
    Node told(settings), first_life(settings), stranger(settings);
    told.peers.insert(first_life.endpoint.address(), first_life.endpoint.incarnation());
    Node& earlier = moves ? stranger : first_life;
    const Address address = earlier.endpoint.address();
    inject_and_close(earlier, told, 1);
    Node successor(settings, {address});
    inject_and_close(successor, told, 2);

    EXPECT_EQ(told.peers.restarted(kOther, address), Errc::ambiguous_restart);
    EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, 1)), Errc::no_message) << moves;
    EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, 2)), Errc::ok) << moves;
  }
}

TEST_P(Replaced, WhatAnEarlierHolderOfTheNewAddressHasLeftGoesThoughTheSuccessorHasNotSpoken) {
  survivor.peers.insert(old_incarnation.endpoint.identity());
  const Address address = other_domain.endpoint.address();
  inject_and_close(other_domain, survivor, kOld);
  const Node successor(settings, {address});
  survivor.peers.restarted(kOther, address).check();
  EXPECT_EQ(survivor.outcome(survivor.endpoint.peek(kOther, kOld)), Errc::no_message);
}

TEST_P(Replaced, OneThatWasNeitherMetNorNamedIsRefusedButNotALaterHolderOfItsAddress) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address);
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  ASSERT_NE(send_to(old_incarnation, survivor), Errc::ok);
  old_incarnation.endpoint.close();
  Node newcomer(settings, {address});
  newcomer.peers.insert(survivor.endpoint.identity());
  EXPECT_EQ(send_to(newcomer, survivor), Errc::ok);
}

TEST_P(Replaced, UnknownPeersMaySwapAddressesAsTheyRestart) {
  const std::array lives{&old_incarnation, &new_incarnation};
  for (Node* life : lives) survivor.peers.insert(life->endpoint.address());
  survivor.peers.restarted(Peer{0}, other_domain.endpoint.address()).check();
  survivor.peers.restarted(Peer{1}, lives[0]->endpoint.address()).check();
  survivor.peers.insert(lives[1]->endpoint.identity());
  for (Node* life : lives) {
    survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
    EXPECT_EQ(send_to(*life, survivor), Errc::ok);
  }
}

TEST_P(Replaced, WhatASecondLifeHasLeftAtClosingGoesIfAnythingShowsThatItIsOld) {
  enum Sign { third_answers, third_is_named_before, third_is_named_now, is_said_twice };
  for (const Sign sign : {third_answers, third_is_named_before, third_is_named_now, is_said_twice}) {
    Node told(settings), first_life(settings);
    const Address address = first_life.endpoint.address();
    told.peers.insert(address);
    inject_and_close(first_life, told, 1);
    Node second_life(settings, {address});
    inject_and_close(second_life, told, 2);

    const std::uint64_t third = new_incarnation.endpoint.incarnation();
    std::optional<Node> third_life;
    if (sign == third_answers) third_life.emplace(settings, EndpointOptions{address});
    if (sign == third_is_named_before) told.peers.insert(address, third);
    // Neither an earlier name nor a second call says which life is the new one.
    const int refusals = sign == is_said_twice ? 2 : sign == third_is_named_before ? 1 : 0;
    for (int i = 0; i < refusals; ++i) EXPECT_EQ(told.peers.restarted(kOther, address), Errc::ambiguous_restart);
    told.peers.restarted(kOther, address, sign == third_answers ? 0 : third).check();
    EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, 0, PeekAction::look, {.ignore = kAnyTag})), Errc::no_message)
        << sign;
  }
}

TEST(Told, WhatASecondLifeHasLeftAtClosingGoesOnceASilentThirdIsIdentified) {
  Settings settings = private_settings("udp");
  settings.peer_timeout = 2s;
  Process third_life([&](const Channel& test) {
    const Node node(settings, {test.get<Address>()});
    test.put(node.endpoint.identity());
    test.get();
  });
  Node told(settings);
  const Address address = Node(settings).endpoint.address();
  told.peers.insert(address, 1);
  Node second_life(settings, {address});
  second_life.endpoint.inject(second_life.peers.insert(told.endpoint.address()), kOld, {}).check();
  ASSERT_TRUE(second_life.endpoint.hand_over(Sends::copied));
  second_life.endpoint.close();
  third_life.channel().put(address);
  const auto third = third_life.channel().get<Identity>();
  third_life.pause();
  EXPECT_EQ(told.peers.restarted(kOther, address), Errc::ambiguous_restart);
  told.peers.restarted(kOther, third).check();
  EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, kOld)), Errc::no_message);
}

TEST_P(Replaced, WhatANamedSuccessorHasLeftAtClosingStaysThoughNoOtherLifeWasMet) {
  const Address address = new_incarnation.endpoint.address();
  const std::uint64_t successor = new_incarnation.endpoint.incarnation();
  survivor.peers.insert(address);
  inject_and_close(new_incarnation, survivor, kNew);
  survivor.peers.restarted(kOther, address, successor).check();
  EXPECT_EQ(survivor.outcome(survivor.endpoint.peek(kAnyPeer, kNew)), Errc::ok);
  EXPECT_EQ(survivor.peers.incarnation_of(kOther), successor);
}

TEST_P(Replaced, TheOnlyKnownLifesMessageWaitsForTheProgramToSayWhoseItIs) {
  for (const bool is_successor : {false, true}) {
    Node told(settings), speaker(settings);
    const Identity spoke = speaker.endpoint.identity(), silent(spoke.address, ~spoke.incarnation);
    told.peers.insert(spoke.address);
    inject_and_close(speaker, told, kNew);
    for (int i = 0; i < 2; ++i) {
      EXPECT_EQ(told.peers.restarted(kOther, spoke.address), Errc::ambiguous_restart);
      EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, kNew)), Errc::ok);
    }
    told.peers.restarted(kOther, is_successor ? spoke : silent).check();
    EXPECT_EQ(told.outcome(told.endpoint.peek(kAnyPeer, kNew)), is_successor ? Errc::ok : Errc::no_message);
    EXPECT_EQ(told.peers.identity_of(kOther), is_successor ? spoke : silent);
  }
}

TEST_P(Replaced, WhatANamedPredecessorHasLeftAtClosingGoesThoughNoSuccessorIsNamed) {
  const Identity old = old_incarnation.endpoint.identity();
  survivor.peers.insert(old);
  inject_and_close(old_incarnation, survivor, kOld);
  EXPECT_EQ(survivor.peers.restarted(kOther, old.address), Errc::ok);
  EXPECT_EQ(survivor.outcome(survivor.endpoint.peek(kAnyPeer, kOld)), Errc::no_message);
}

TEST_P(Replaced, ANamedPredecessorIsRefusedAtOnceThoughItStillHasItsSuccessorsAddress) {
  for (const bool was_met : {false, true}) {
    Node told(settings), first_life(settings);
    const Identity old = first_life.endpoint.identity();
    told.peers.insert(old);
    for (int i = 0; i < 3; ++i) told.endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(was_met ? first_life : other_domain, told), Errc::ok);
    told.peers.restarted(kOther, Identity(old.address, ~old.incarnation)).check();
    EXPECT_FALSE(send_to(first_life, told).ok()) << was_met;
    EXPECT_EQ(send_to(first_life, told), Errc::written_off) << was_met;
  }
}

TEST_P(Replaced, LateNewsOfAnEarlierRestartChangesNothing) {
  survivor.peers.insert(other_domain.endpoint.identity());
  for (const Node* life : {&old_incarnation, &new_incarnation, &new_incarnation})
    survivor.peers.restarted(kOther, life->endpoint.identity()).check();
  EXPECT_EQ(survivor.peers.restarted(kOther, old_incarnation.endpoint.identity()), Errc::peer_restarted);
  EXPECT_EQ(survivor.peers.identity_of(kOther), new_incarnation.endpoint.identity());
  for (int i = 0; i < 2; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(new_incarnation, survivor), Errc::ok);
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, APeerThatRestartsAtAnothersOldAddressGetsInOnceItsOwnRestartIsTold) {
  const Address address = old_incarnation.endpoint.address();
  const Peer first = survivor.peers.insert(old_incarnation.endpoint.identity());
  const Peer second = survivor.peers.insert(other_domain.endpoint.identity());
  old_incarnation.endpoint.close();
  Node heir(settings, {address});
  for (int i = 0; i < 3; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(heir, survivor), Errc::ok);
  survivor.peers.restarted(first, new_incarnation.endpoint.identity()).check();
  survivor.peers.restarted(second, heir.endpoint.identity()).check();
  EXPECT_TRUE(send_to(heir, survivor).ok() || send_to(heir, survivor).ok());
}

TEST_P(Replaced, ASendThatWaitsForASessionAtTheCallSucceedsOnlyIfTheSuccessorHasIt) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address);
  old_incarnation.endpoint.close();
  Node successor(settings, {address});
  Request arrival = successor.endpoint.async_receive(kAnyPeer, kNew, {});
  survivor.endpoint.send(kOther, kNew, {}, {.more = true}).check();
  survivor.peers.restarted(kOther, successor.endpoint.identity()).check();
  const bool has_succeeded = survivor.next().status.ok();
  EXPECT_EQ(!arrival.cancel() && arrival.wait().status.ok(), has_succeeded);
}

TEST_P(Replaced, TheStaleSessionOfAClosingEndpointGetsNoSuccessorRefused) {
  const Address address = old_incarnation.endpoint.address();
  survivor.peers.insert(address);
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  for (int i = 0; i < 2; ++i) other_domain.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  ASSERT_TRUE(survivor.endpoint.hand_over(Sends::copied));
  old_incarnation.endpoint.abort();
  Node successor(settings, {address});
  ASSERT_EQ(send_to(successor, other_domain), Errc::ok);
  survivor.peers.restarted(kOther, address).check();
  EXPECT_EQ(send_to(successor, other_domain), Errc::ok);
}

TEST_P(Replaced, AnEndpointThatIsOpenedAfterTheKeysWereForgottenReachesTheSuccessorAndNoLaterLife) {
  for (const bool is_named : {false, true}) {
    Node client(settings), first_life(settings);
    const Address address = first_life.endpoint.address();
    client.peers.insert(address, is_named ? first_life.endpoint.incarnation() : Identity::kFirst);
    client.endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(first_life, client), Errc::ok);
    client.next();
    first_life.endpoint.close();
    for (int life = 0; life < 2; ++life) {
      SCOPED_TRACE(testing::Message() << "named " << is_named << ", life " << life);
      Node successor(settings, {address});
      std::uint64_t memory = 0;
      const MemoryRegion region(successor.domain, bytes_of(memory), {.key = RegionKey{7}});
      const auto write_anew = [&] {
        client.endpoint = Endpoint(client.domain, client.peers, client.queue);
        return client.outcome(client.endpoint.write(kOther, region.remote(), bytes_of(kNew)));
      };
      for (int i = 0; i < 2; ++i) EXPECT_EQ(write_anew(), Errc::peer_restarted);
      client.peers.forget_keys(kOther).check();
      for (int i = 0; i < 2; ++i) EXPECT_EQ(write_anew(), Errc::ok);
    }
  }
}

TEST_P(Replaced, NewEndpointsReachANamedLifeThoughAnEarlierOneWasTakenForItsSuccessor) {
  const Address address = old_incarnation.endpoint.address();
  const std::uint64_t named = ~old_incarnation.endpoint.incarnation();
  survivor.peers.insert(address, named);
  const auto write_anew = [&] {
    survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
    return survivor.outcome(survivor.endpoint.write(kOther, {RegionKey{7}, 0}, bytes_of(kNew)));
  };
  ASSERT_EQ(write_anew(), Errc::peer_restarted);
  survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
  old_incarnation.endpoint.close();

  Node named_life(settings, {.address = address, .incarnation = named});
  std::uint64_t memory = 0;
  const MemoryRegion region(named_life.domain, bytes_of(memory), {.key = RegionKey{7}});
  static_cast<void>(write_anew());
  EXPECT_EQ(write_anew(), Errc::ok);
}

TEST_P(Replaced, AnEndpointThatIsOpenedAfterTheWarnedOneHasClosedReachesTheSuccessor) {
  survivor.peers.insert(new_incarnation.endpoint.address(), old_incarnation.endpoint.incarnation());
  std::uint64_t memory = 0;
  const MemoryRegion region(new_incarnation.domain, bytes_of(memory));
  for (const Errc expected : {Errc::peer_restarted, Errc::ok}) {
    EXPECT_EQ(survivor.outcome(survivor.endpoint.write(kOther, region.remote(), bytes_of(kNew))), expected);
    survivor.endpoint.close();
    survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
  }
}

TEST_P(Replaced, NewEndpointsReachTheSuccessorAfterAnAccessHasFailedDuringClosing) {
  survivor.peers.insert(new_incarnation.endpoint.address(), old_incarnation.endpoint.incarnation());
  std::uint64_t memory = 0;
  const MemoryRegion region(new_incarnation.domain, bytes_of(memory));
  const auto write_and_close = [&] {
    survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
    const Status posted = survivor.endpoint.write(kOther, region.remote(), bytes_of(kNew));
    survivor.endpoint.close();
    return survivor.outcome(posted);
  };
  EXPECT_EQ(write_and_close(), Errc::peer_restarted);
  EXPECT_EQ(memory, 0);
  static_cast<void>(write_and_close());
  EXPECT_EQ(write_and_close(), Errc::ok);
}

TEST_P(Replaced, AnIdleEndpointThatKnowsOnlyAnEarlierSuccessorKeepsNoNewOneFromTheLatest) {
  const Address address = new_incarnation.endpoint.address();
  survivor.peers.insert(address, old_incarnation.endpoint.incarnation());
  Endpoint idle(survivor.domain, survivor.peers, survivor.queue);
  ASSERT_EQ(survivor.outcome(idle.write(kOther, {RegionKey{7}, 0}, bytes_of(kNew))), Errc::peer_restarted);
  ASSERT_EQ(survivor.outcome(idle.write(kOther, {RegionKey{7}, 0}, bytes_of(kNew))), Errc::bad_key);
  new_incarnation.endpoint.abort(Errc::canceled);

  Node latest(settings, {.address = address});
  std::uint64_t memory = 0;
  const MemoryRegion region(latest.domain, bytes_of(memory), {.key = RegionKey{7}});
  const auto write_anew = [&] {
    survivor.endpoint = Endpoint(survivor.domain, survivor.peers, survivor.queue);
    return survivor.outcome(survivor.endpoint.write(kOther, region.remote(), bytes_of(kNew)));
  };
  EXPECT_EQ(write_anew(), Errc::peer_restarted);
  survivor.peers.forget_keys(kOther).check();
  survivor.endpoint.close();
  EXPECT_EQ(write_anew(), Errc::ok);
}

/// Every incarnation of the owner has a region under one chosen key, and another under a key that was drawn.
class ChosenKey : public testing::TestWithParam<const char*> {
 protected:
  Status post(Endpoint& endpoint) { return endpoint.write(kOther, chosen.remote(), bytes_of(kNew)); }
  Status write() { return client.outcome(post(client.endpoint)); }

  void restart_owner() {
    owner.endpoint.close();
    owner.endpoint = Endpoint(owner.domain, owner.peers, owner.queue, {.address = address});
  }

  void greet_client() {
    Request greeting = client.endpoint.async_receive(kAnyPeer, kNew, {});
    owner.finish(owner.endpoint.send(owner.peers.insert(client.endpoint.address()), kNew, {}));
    greeting.wait().check();
  }

  void expect_every_kind_refused(Errc refusal) {
    std::uint64_t got = 0;
    Endpoint& endpoint = client.endpoint;
    const RemoteAddress place = chosen.remote();
    EXPECT_EQ(write(), refusal);
    EXPECT_EQ(client.outcome(endpoint.read(kOther, place, bytes_of(got))), refusal);
    EXPECT_EQ(client.outcome(endpoint.fetch_add<std::uint64_t>(kOther, place, 1, got)), refusal);
    EXPECT_EQ(client.outcome(endpoint.accumulate(kOther, place, bytes_of(kNew), {.type = AtomicType::u64})), refusal);
    EXPECT_EQ(client.outcome(endpoint.write(kOther, drawn.remote(), bytes_of(kNew))), Errc::ok);
    owner.domain.progress();
    EXPECT_EQ(chosen.as<std::uint64_t>()[0], 0U);
  }

  const Settings settings = private_settings(GetParam());
  Node client{settings}, owner{settings};
  const Address address = owner.endpoint.address();
  const MemoryRegion chosen = owner.domain.allocate(8, {.key = RegionKey{7}}), drawn = owner.domain.allocate(8);
};
INSTANTIATE_TEST_SUITE_P(Over, ChosenKey, testing::Values("shm", "udp"), [](const auto& each) { return each.param; });

TEST_P(ChosenKey, AnAddressAloneReachesNoneUntilTheCallerSaysWhomItMeans) {
  client.peers.insert(address);
  expect_every_kind_refused(Errc::ambiguous_restart);
  const Identity first = Identity::parse(address.to_string() + "@First").value();
  EXPECT_EQ(first.to_string(), address.to_string() + "@first");
  client.peers.insert(first);
  EXPECT_EQ(write(), Errc::ok);
}

TEST_P(ChosenKey, ASuccessorsIsRefusedThoughEveryFailureIsReadAndTheOldNameIsGivenAgain) {
  for (const std::uint64_t name : {Identity::kFirst, owner.endpoint.incarnation()}) {
    client.peers.insert(address, name);
    if (name == Identity::kFirst) {
      greet_client();
      restart_owner();
      greet_client();
    }
    expect_every_kind_refused(Errc::peer_restarted);
    client.peers.insert(address, name);
    client.endpoint = Endpoint(client.domain, client.peers, client.queue);
    expect_every_kind_refused(Errc::peer_restarted);
  }
}

TEST_P(ChosenKey, AFailureAtTheOldLifesEndLetsNoAccessThrough) {
  client.peers.insert(address, Identity::kFirst);
  for (const bool speaks_first : {false, true}) {
    EXPECT_EQ(write(), Errc::ok);
    client.endpoint.receive(kOther, kOld, {}).check();
    restart_owner();
    EXPECT_EQ(client.next().status, Errc::peer_closed);
    if (speaks_first) greet_client();
    for (int i = 0; i < 2; ++i) EXPECT_EQ(write(), Errc::peer_restarted) << speaks_first;
    client.peers.restarted(kOther, address).check();
  }
}

TEST_P(ChosenKey, EachWayToNameTheSuccessorAdmitsEveryEndpointButNothingThatWasPostedBefore) {
  const std::vector<std::function<void()>> ways{
      [&] { client.peers.insert(owner.endpoint.identity()); },
      [&] { client.peers.restarted(kOther, owner.endpoint.identity()).check(); },
      [&] { client.peers.restarted(kOther, address).check(); }, [&] { client.peers.forget_keys(kOther).check(); }};
  client.peers.insert(owner.endpoint.identity());
  Endpoint idle(client.domain, client.peers, client.queue);
  greet_client();
  for (const auto& name_successor : ways) {
    SCOPED_TRACE(&name_successor - ways.data());
    restart_owner();
    greet_client();
    client.endpoint.write(kOther, chosen.remote(), bytes_of(kOld), {.more = true}).check();
    name_successor();
    EXPECT_EQ(client.next().status, Errc::peer_restarted);
    Endpoint later(client.domain, client.peers, client.queue);
    for (Endpoint* endpoint : {&client.endpoint, &idle, &later}) EXPECT_EQ(client.outcome(post(*endpoint)), Errc::ok);
  }
}

TEST_P(ChosenKey, ForgettingTheKeysOfALivePeerAdmitsNoLaterLife) {
  client.peers.insert(address, Identity::kFirst);
  greet_client();
  client.peers.forget_keys(kOther).check();
  restart_owner();
  greet_client();
  expect_every_kind_refused(Errc::peer_restarted);
}

TEST_P(Replaced, ANamedLifeCannotBeEnabledWhileAnEarlierOneHasItsAddress) {
  for (const char* providers : {"shm", "udp", "shm,udp"}) {
    Settings other = settings;
    other.providers = providers;
    EXPECT_THROW(Node(other, {.address = old_incarnation.endpoint.address()}), Error) << providers;
  }
}

TEST_P(Replaced, OneThatWasKnownOnlyBeforeItMovedIsRefused) {
  Node moved(settings, {.incarnation = old_incarnation.endpoint.incarnation()});
  survivor.peers.insert(old_incarnation.endpoint.address());
  for (int i = 0; i < 2; ++i) survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, survivor), Errc::ok);
  for (const Node* via : {&other_domain, &moved}) survivor.peers.replace(kOther, via->endpoint.address()).check();
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  EXPECT_EQ(send_to(moved, survivor), Errc::written_off);
}

TEST_P(Replaced, OneWhoseNumberWentToAnotherPeerIsNotRefused) {
  for (const bool is_listed_again : {false, true}) {
    Node told(settings), first(settings), second(settings), third(settings);
    told.peers.insert(first.endpoint.address(), first.endpoint.incarnation());
    for (int i = 0; i < 2; ++i) told.endpoint.receive(kAnyPeer, kOld, {}).check();
    told.peers.replace(kOther, second.endpoint.address()).check();
    if (is_listed_again) {
      told.peers.insert(first.endpoint.address());
    } else {
      ASSERT_EQ(send_to(second, told), Errc::ok);
    }
    told.peers.restarted(kOther, third.endpoint.address()).check();
    EXPECT_EQ(send_to(first, told), Errc::ok) << is_listed_again;
  }
}

TEST_P(Replaced, OneThatOnlyADomainWhichHasGoneHasMetIsRefused) {
  {
    Node gone(settings);
    gone.endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(old_incarnation, gone), Errc::ok);
  }
  survivor.peers.insert(old_incarnation.endpoint.address());
  survivor.peers.restarted(kOther, new_incarnation.endpoint.address()).check();
  survivor.endpoint.receive(kAnyPeer, kOld, {}).check();
  EXPECT_EQ(send_to(old_incarnation, survivor), Errc::written_off);
}

TEST_P(Replaced, ASecondLifeThatOnlyAnotherDomainHasMetIsRefusedUnlessThatHasNamedIt) {
  for (const bool is_named : {false, true}) {
    Node told(settings), first_life(settings), third_life(settings);
    const Address address = first_life.endpoint.address();
    told.peers.insert(address, first_life.endpoint.incarnation());
    first_life.endpoint.close();
    Node second_life(settings, {address});
    if (is_named) other_domain.peers.insert(address, second_life.endpoint.incarnation());
    for (Node* node : {&told, &other_domain}) node->endpoint.receive(kAnyPeer, kOld, {}).check();
    ASSERT_EQ(send_to(second_life, other_domain), Errc::ok);
    told.peers.restarted(kOther, third_life.endpoint.address()).check();
    EXPECT_EQ(send_to(second_life, told), is_named ? Errc::ok : Errc::written_off);
  }
}

TEST_P(Replaced, AWriteThatWaitsForASessionKeepsItsMeaningWhateverBecomesOfTheName) {
  using Change = std::function<void(AddressVector&, const Endpoint&)>;
  const std::vector<Change> changes{
      [](auto& peers, auto& successor) { peers.restarted(kOther, successor.address()).check(); },
      [](auto& peers, auto&) { peers.may_have_restarted(kOther).check(); },
      [](auto& peers, auto& successor) { peers.insert(successor.address(), successor.incarnation()); },
      [](auto& peers, auto&) { peers.remove(kOther).check(); },
      [this](auto& peers, auto&) { peers.replace(kOther, new_incarnation.endpoint.address()).check(); }};
  for (const bool was_met : {false, true}) {
    for (const Change& change : changes) {
      SCOPED_TRACE(testing::Message() << "met " << was_met << ", change " << &change - changes.data());
      Node writer(settings), first_life(settings);
      const Address address = first_life.endpoint.address();
      writer.peers.insert(address, first_life.endpoint.incarnation());
      for (int i = 0; i < 2; ++i) writer.endpoint.receive(kAnyPeer, kOld, {}).check();
      ASSERT_EQ(send_to(was_met ? first_life : other_domain, writer), Errc::ok);
      first_life.endpoint.close();
      ASSERT_EQ(send_to(other_domain, writer), Errc::ok);  // A round trip, after which the session has ended.
      writer.finish(2);

      Node successor(settings, {address});
      std::uint64_t memory = 0;
      const MemoryRegion region(successor.domain, bytes_of(memory), {.key = RegionKey{7}});
      writer.endpoint.write(kOther, region.remote(), bytes_of(kNew), {.more = true}).check();
      change(writer.peers, successor.endpoint);
      EXPECT_EQ(writer.next().status, Errc::peer_restarted);
    }
  }
}

TEST_P(Replaced, OneRestartFailsOneAccessThoughTheNameIsOutOfDateToo) {
  const Address address = old_incarnation.endpoint.address();
  Node writer(settings);
  writer.peers.insert(address);
  for (int i = 0; i < 2; ++i) writer.endpoint.receive(kAnyPeer, kOld, {}).check();
  ASSERT_EQ(send_to(old_incarnation, writer), Errc::ok);
  old_incarnation.endpoint.close();
  ASSERT_EQ(send_to(other_domain, writer), Errc::ok);
  writer.finish(2);
  writer.peers.insert(address, old_incarnation.endpoint.incarnation());
  Node successor(settings, {address});
  std::uint64_t memory = 0;
  const MemoryRegion region(successor.domain, bytes_of(memory), {.key = RegionKey{7}});
  EXPECT_EQ(writer.outcome(writer.endpoint.write(kOther, region.remote(), bytes_of(kNew))), Errc::peer_restarted);
  writer.peers.forget_keys(kOther).check();
  EXPECT_EQ(writer.outcome(writer.endpoint.write(kOther, region.remote(), bytes_of(kNew))), Errc::ok);
}

TEST_P(Replaced, ThreadsMaySaySoAtOnceWhileDomainsComeAndGo) {
  const auto replace_peers = [this] {
    for (int round = 0; round < 5; ++round) {
      Node node(settings), earlier(settings), later(settings);
      node.peers.insert(earlier.endpoint.address());
      node.endpoint.receive(kAnyPeer, kOld, {}).check();
      EXPECT_EQ(send_to(earlier, node), Errc::ok);
      node.peers.restarted(kOther, later.endpoint.address()).check();
      node.endpoint.receive(kAnyPeer, kOld, {}).check();
      EXPECT_EQ(send_to(later, node), Errc::ok);
    }
  };
  const std::jthread first(replace_peers), second(replace_peers), third(replace_peers);
}

TEST(Abort, LooksLikeACrashInSharedMemoryAndNotLikeAClose) {
  const Settings settings = private_settings("shm");
  Node survivor(settings), victim(settings);
  survivor.peers.insert(victim.endpoint.address());
  victim.endpoint.send(victim.peers.insert(survivor.endpoint.address()), kOld, {}).check();
  survivor.await_message(kOther, kOld);
  survivor.endpoint.receive(kOther, kNew, {}).check();
  victim.endpoint.abort();
  EXPECT_EQ(survivor.next().status, Errc::peer_exited);
}

}  // namespace
}  // namespace sennit::test
