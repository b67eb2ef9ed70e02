#include "fixture.hpp"
#include "scarce_memory.hpp"

namespace sennit::messaging::test {
namespace {

class Backpressure : public Fixture {
 protected:
  /// Sends with tags 0, 1, ... until told to try again. Returns how many were accepted.
  Tag flood(Node& sender) {
    Tag tag = 0;
    while (sender->send(kA, tag, payload, {.quiet = true}).ok()) ++tag;
    return tag;
  }

  const Data payload = pattern(4096, 1);
  Data got = Data(4096);
};

TEST_F(Backpressure, AFloodCostsBoundedMemoryAndLittleTraffic) {
  const std::uint64_t before = ScarceMemory::requested_bytes;
  for (int batch = 0; batch < 128; ++batch) {
    for (int i = 0; i < 256; ++i) {
      ASSERT_OK(b()->send(kA, 1, payload, {}));
      ASSERT_OK(c()->send(kA, 1, payload, {}));
    }
    world().settle();
  }
  EXPECT_EQ(b()->send(kA, 1, payload, {}), Errc::try_again);
  EXPECT_GT(a().statistics.unexpected_held, 0U);
  EXPECT_LT(ScarceMemory::requested_bytes - before, 11U << 20);
  EXPECT_LT(world().wire_bytes, 16U << 20) << "of 256 MiB that were offered";
}

TEST_F(Backpressure, TheLastOfManyHeldMessagesCanBePeekedAndReceived) {
  const Tag count = flood(b());
  EXPECT_EQ(flood(c()), 32768U);
  world().settle();
  ASSERT_OK(a()->peek(kAnySource, count - 1, PeekAction::look, {.context = context(1)}));
  ASSERT_OK(a()->peek(kAnySource, count, PeekAction::look, {.context = context(2)}));
  ASSERT_OK(a()->receive(kB, count - 1, got, {.context = context(3)}));
  ASSERT_OK(a()->receive(kAnySource, count - 1, got, {.context = context(4)}));
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_EQ(outcome(a(), 2).status, Errc::no_message);
  EXPECT_EQ(outcome(a(), 3).from, kB);
  EXPECT_EQ(outcome(a(), 4).from, kC);
  EXPECT_EQ(got, payload);
}

TEST_F(Backpressure, ReceivesThatAreEachWithdrawnWithinARoundTripGetHeldMessagesInOrder) {
  settings.unexpected_messages = 16;
  for (int i = 0; i < 100; ++i) ASSERT_OK(b()->send(kA, 0, payload, {}));
  for (std::uint64_t i = 0; i < 6; ++i) ASSERT_OK(b()->send(kA, 1 + i % 2, payload, {.data = i}));
  world().settle();
  std::vector<std::uint64_t> seen;
  for (Tag poll = 0; poll < 12; ++poll) {
    ASSERT_OK(a()->receive(poll % 2 == 0 ? kB : kAnySource, 1 + poll % 2, got, {.context = context(1)}));
    if (!a()->withdraw(context(1))) seen.push_back(outcome(a(), 1).data);
    world().settle();
  }
  EXPECT_EQ(seen, (std::vector<std::uint64_t>{0, 1, 2, 3, 4, 5}));
  EXPECT_EQ(got, payload);
}

TEST_F(Backpressure, ReceivingHeldMessagesInReverseOrderCostsAFewRecordsEach) {
  settings.unexpected_messages = 16;
  settings.send_queue = 4000;
  const Tag count = flood(b());
  world().settle();
  const std::uint64_t before = world().wire_bytes;
  for (Tag tag = count; tag-- > 0;) {
    ASSERT_OK(a()->receive(kB, tag, got, {.context = context(1)}));
    ASSERT_OK(outcome(a(), 1).status);
  }
  EXPECT_LT((world().wire_bytes - before) / count, payload.size() + 150);
  EXPECT_TRUE(b()->settled());
}

TEST_F(Backpressure, AfterTheFloodMessagesAreEagerAgain) {
  settings.unexpected_messages = 64;
  settings.send_queue = 1000;
  const Tag count = flood(b());
  world().settle();
  for (Tag tag = 0; tag <= count; ++tag) {
    if (tag == count) {
      ASSERT_OK(b()->send(kA, tag, payload, {}));
    }
    ASSERT_OK(a()->receive(kAnySource, 0, got, {.context = context(1), .ignore = ~Tag{0}}));
    ASSERT_EQ(outcome(a(), 1).tag, tag);
  }
  EXPECT_GT(a().statistics.held_headers_resent, count / 2);
  const std::uint64_t rendezvous_data = a().statistics.messages_pulled;
  ASSERT_OK(b()->send(kA, 1, payload, {}));
  ASSERT_OK(a()->receive(kB, 1, got, {.context = context(1)}));
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_EQ(a().statistics.messages_pulled, rendezvous_data);
}

TEST_F(Backpressure, OnePeerCannotUseUpTheUnexpectedBudgets) {
  flood(b());
  world().settle();
  const std::uint64_t kept = a().statistics.unexpected_with_payload;
  ASSERT_OK(c()->send(kA, 1, payload, {}));
  world().settle();
  EXPECT_EQ(a().statistics.unexpected_with_payload, kept + 1);
}

TEST_F(Backpressure, AGatherFromAnyPeerAsksNobodyEvenIfItsSendersOutnumberTheHeaders) {
  constexpr std::uint32_t kSenders = 40;
  World crowd(kSenders + 1, {.unexpected_messages = 8});
  for (std::uint32_t peer = 1; peer <= kSenders; ++peer) ASSERT_OK(crowd[PeerIndex{peer}]->send(kA, peer, payload, {}));
  crowd.settle();
  for (std::uint32_t peer = 1; peer <= kSenders; ++peer) {
    ASSERT_OK(crowd[kA]->receive(kAnySource, peer, got, {.context = context(1)}));
    crowd.settle();
    ASSERT_EQ(crowd[kA].take(1).value().from, PeerIndex{peer});
  }
  EXPECT_EQ(crowd[kA].statistics.unexpected_held, 0U);
  EXPECT_EQ(crowd[kA].statistics.match_requests_sent, 0U);
}

TEST_F(Backpressure, AReceiveFromAnyPeerAsksOnlyThoseWhoseHeldTagsMayMatch) {
  constexpr std::uint32_t kSenders = 40, kEach = 4;
  World crowd(kSenders + 1, {.unexpected_messages = 8});
  const auto sender_of = [](Tag tag) { return PeerIndex(tag / kEach + 1); };
  for (Tag tag = 0; tag < kSenders * kEach; ++tag) ASSERT_OK(crowd[sender_of(tag)]->send(kA, tag, {}, {}));
  crowd.settle();
  for (Tag tag = kSenders * kEach; tag-- != 0;) {
    ASSERT_OK(crowd[kA]->receive(kAnySource, tag, {}, {.context = context(1)}));
    crowd.settle();
    ASSERT_EQ(crowd[kA].take(1).value().from, sender_of(tag));
  }
  EXPECT_LE(crowd[kA].statistics.match_requests_sent, kSenders * kEach);
}

TEST_F(Backpressure, AReceiveThatNoHeldTagMatchesLetsNoNewMessagePassAHeldOne) {
  settings.unexpected_messages = 0;
  for (int i = 0; i < 8; ++i) ASSERT_OK(b()->send(kA, 0, {}, {}));
  for (std::uint64_t i = 0; i < 2; ++i) ASSERT_OK(b()->send(kA, 1, {}, {.data = i}));
  world().settle();
  // The first receive has a round of its own, and the other two share the next.
  ASSERT_OK(a()->receive(kB, 1, {}, {.context = context(1)}));
  ASSERT_OK(a()->receive(kB, 1, {}, {.context = context(2)}));
  ASSERT_OK(a()->receive(kB, 2, {}, {.context = context(3)}));
  world().drain(kA, kB);
  world().drain(kB, kA);
  ASSERT_OK(b()->send(kA, 1, {}, {.data = 2}));
  world().drain(kB, kA);
  EXPECT_EQ(outcome(a(), 1).data, 0U);
  EXPECT_EQ(outcome(a(), 2).data, 1U);
}

TEST_F(Backpressure, TheRestOfAnEagerPartThatCannotBeKeptStaysWithItsSender) {
  settings.unexpected_bytes = 0;
  ASSERT_OK(b()->send(kA, 1, payload, {.context = context(1), .more = true}));
  ASSERT_TRUE(world().pull_record(kB, kA, 100));
  while (world().deliver(kB, kA)) {
  }
  EXPECT_TRUE(a()->intake(kB).refused);
  EXPECT_EQ(a()->intake(kC).room, 0U);
  world().drain(kA, kB);
  EXPECT_EQ(b()->backlog(kA).bytes, 0U);
  EXPECT_FALSE(a()->intake(kB).refused);
  ASSERT_OK(a()->receive(kB, 1, got, {}));
  EXPECT_GE(a()->intake(kB).room, payload.size());
  ASSERT_OK(outcome(b(), 1).status);
  EXPECT_EQ(got, payload);
}

TEST_F(Backpressure, AFullSendQueueBlocksNeitherOtherPeersNorRma) {
  ASSERT_OK(a().regions.open(RegionKey{1}, got, {}));
  while (b()->send(kA, 1, payload, {}, Posting::inject).ok()) {
  }
  flood(b());
  ASSERT_OK(b()->send(kC, 1, payload, {}, Posting::inject));
  ASSERT_OK(b()->write(kA, {RegionKey{1}}, payload, {.context = context(1), .copy = true}));
  while (b().reports.empty()) {
    ASSERT_TRUE(world().deliver(kB, kA) || world().pull_record(kB, kA, 1400));
    world().drain(kA, kB);
  }
  EXPECT_LT(world().wire_records, 1000U);
}

TEST_F(Backpressure, AFullReceiveQueueStillAllowsPeeks) {
  settings.receive_queue = 2;
  ASSERT_OK(a()->receive(kB, 1, got, {}));
  ASSERT_OK(a()->receive(kB, 1, got, {}));
  EXPECT_EQ(a()->receive(kB, 1, got, {}), Errc::try_again);
  ASSERT_OK(a()->peek(kB, 2, PeekAction::look, {}));
}

TEST_F(Backpressure, AFullReceiveQueueStillAllowsOneReceiveForEachOtherPeer) {
  settings.receive_queue = 1;
  ASSERT_OK(a()->receive(kB, 1, got, {.context = context(1)}));
  ASSERT_OK(a()->receive(kC, 1, got, {.context = context(2)}));
  for (const PeerIndex from : {kB, kC, kAnySource}) EXPECT_EQ(a()->receive(from, 1, got, {}), Errc::try_again);

  // It takes no place in the queue, and leaves none behind.
  ASSERT_TRUE(a()->cancel(context(1)));
  ASSERT_OK(a()->receive(kAnySource, 1, got, {}));
  ASSERT_TRUE(a()->cancel(context(2)));
  EXPECT_EQ(a()->receive(kAnySource, 1, got, {}), Errc::try_again);
}

TEST(Footprint, AnUnusedMessengerIsSmallAndAnIdlePeerCostsEightBytes) {
  constexpr std::uint32_t kPeers = 100000;
  Node node({}, kPeers);
  const auto cost_of = [](auto work) {
    const std::uint64_t before = ScarceMemory::requested_bytes;
    with_scarce_memory(work);
    return ScarceMemory::requested_bytes - before;
  };
  const Settings settings;
  EXPECT_LT(cost_of([&] { Messenger(settings, node.statistics, node.regions, node); }), 4096U);
  const std::uint64_t for_peers = cost_of([&] {
    for (std::uint32_t peer = 0; peer < kPeers; ++peer) {
      EXPECT_TRUE(node->receive(PeerIndex{peer}, 1, {}, {}).ok() && node->cancel(nullptr));
    }
  });
  EXPECT_LT(for_peers, 8 * kPeers + (80 << 10));
}

}  // namespace
}  // namespace sennit::messaging::test
