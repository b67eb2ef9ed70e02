// No operation waits for room that only unrelated ones can free, and no traffic keeps another from its turn.
#include "fixture.hpp"
#include "messaging/transfer/requests.hpp"

namespace sennit::messaging::test {
namespace {

constexpr RemoteAddress kWord{RegionKey{1}, 0};

class Room : public Fixture {
 protected:
  const Data largest = pattern(Limits::inject_bytes, 1);
  std::uint64_t word = 1;
};

TEST_F(Room, UnmatchedMessagesToManyPeersStopNeitherAtomicsNorAnIdlePeer) {
  constexpr std::uint32_t kPeers = 200;
  for (const Posting posting : {Posting::inject, Posting::normal}) {
    Node node({}, kPeers + 1);
    node.take_pushed = [](PeerIndex, const PushedMessage&, const PushTerms&) { return false; };
    for (std::uint32_t peer = 0; peer < kPeers; ++peer) {
      while (node->send(PeerIndex{peer}, 1, largest, {}, posting).ok()) {
      }
    }
    for (int i = 0; i < 1000; ++i) ASSERT_OK(node->atomic(kA, kWord, {.operand = &word}, {}));
    ASSERT_OK(node->send(PeerIndex{kPeers}, 1, largest, {}, posting));
    EXPECT_EQ(node->send(PeerIndex{kPeers}, 1, largest, {}, posting), Errc::try_again);
  }
}

TEST_F(Room, BufferedSendsLeaveInjectsTheirRoom) {
  for (int i = 0; i < 1000; ++i) ASSERT_OK(a()->send(kB, 1, largest, {.buffered = true}));
  EXPECT_EQ(a().reports.size(), kCopyBytes / largest.size());
  for (std::size_t i = 0; i < kCopyBytes / largest.size(); ++i) {
    ASSERT_OK(a()->send(kB, 2, largest, {}, Posting::inject));
  }
}

TEST_F(Room, TheDeepestQueueStillHoldsBackEvenEmptyInjects) {
  a()->apply({.deepest_queues = true});
  for (int i = 0; i < 100'000; ++i) ASSERT_OK(a()->send(kB, 1, largest, {}));
  std::size_t injects = 0;
  while (injects < kCopyBytes && a()->send(kB, 2, {}, {}, Posting::inject).ok()) ++injects;
  EXPECT_EQ(injects, kCopyBytes / BufferPool::cost(1));
}

TEST_F(Room, AnUnlimitedCopyNeitherNeedsRoomNorTakesAny) {
  const SendOptions unlimited{.unlimited_copy = true};
  for (int i = 0; i < 1000; ++i) ASSERT_OK(a()->send(kB, 1, largest, unlimited, Posting::inject));
  std::size_t limited = 0;
  while (limited < 1000 && a()->send(kB, 1, largest, {}, Posting::inject).ok()) ++limited;
  EXPECT_EQ(limited, kCopyBytes / largest.size());
  ASSERT_OK(a()->send(kB, 1, largest, unlimited, Posting::inject));
  Data got(largest.size());
  for (std::size_t i = 0; i < 1001 + limited; ++i) ASSERT_OK(b()->receive(kA, 1, got, {}));
  world().settle();
  EXPECT_TRUE(a()->settled());
}

TEST_F(Room, UnlimitedCopiesFollowWhatWasPostedAndAllArrive) {
  a()->apply({.unlimited_copies = true});
  for (Tag tag = 0; tag < 1000; ++tag) ASSERT_OK(a()->send(kB, tag, largest, {}, Posting::inject));
  Data got(largest.size());
  for (Tag tag = 0; tag < 1000; ++tag) ASSERT_OK(b()->receive(kA, tag, got, {}));
  world().settle();
  EXPECT_EQ(b().reports.size(), 1000U);
  EXPECT_TRUE(a()->settled());
}

// The messages are forged, since a real sender would need 300 MB to have so many pending.
TEST_F(Room, ASenderMayLeaveTheDeliveryAcksOfADeepQueueUnread) {
  std::array<std::byte, 1 + sizeof(MessageFields)> header{};
  store(header.data(), RecordKind::message);
  for (std::uint32_t id = 0; id < 2'200'000; ++id) {
    store(&header[1], MessageFields{id, 1});
    ASSERT_TRUE(a()->receive(kB, 1, {}, {.quiet = true}).ok());
    a()->record_arrived(kB, header, 0, {});
  }
  EXPECT_EQ(a().aborted[number(kB)], Errc::ok);
}

class Turns : public Fixture {
 protected:
  /// Moves all that `from` has for `to`, and then all that `to` has for `from`.
  void exchange(PeerIndex from, PeerIndex to) {
    world().drain(from, to);
    world().drain(to, from);
  }

  /// B holds a tagged message, and keeps A's multi-receive busy. Returns whether a receive gets that message meanwhile.
  bool reaches_held_message(bool multi_receive_first, bool untagged_receive_too) {
    settings.unexpected_messages = 4;
    const auto post_multi_receive = [&] {
      a()->receive(kB, 0, buffer, {.untagged = true, .multi_min_free = 1}).check();
    };
    if (multi_receive_first) post_multi_receive();
    for (Tag tag = 0; tag < 10; ++tag) b()->send(kA, tag, {}, {}).check();
    world().settle();
    const auto stream = [&] {
      for (int i = 0; i < 200; ++i) (void)b()->send(kA, 0, {}, {.untagged = true, .quiet = true});
    };
    stream();
    world().drain(kB, kA);
    if (!multi_receive_first) post_multi_receive();
    if (untagged_receive_too) a()->receive(kB, 0, {}, {.untagged = true}).check();
    a()->receive(kB, 9, {}, {.context = context(1)}).check();
    for (int round = 0; round < 20; ++round) {
      stream();
      exchange(kB, kA);
    }
    return a().take(1).has_value();
  }

  Data buffer = Data(64);
};

TEST_F(Turns, AStreamIntoAnOlderMultiReceiveLetsAHeldMessageThrough) { EXPECT_TRUE(reaches_held_message(true, false)); }
TEST_F(Turns, AStreamIntoANewerMultiReceiveLetsAHeldMessageThrough) { EXPECT_TRUE(reaches_held_message(false, false)); }
TEST_F(Turns, AReceiveBehindAMultiReceiveLetsAHeldMessageThrough) { EXPECT_TRUE(reaches_held_message(true, true)); }

TEST_F(Turns, AnUntaggedPeekEndsThoughAStreamFlowsIntoAnOlderMultiReceive) {
  settings.unexpected_messages = 4;
  ASSERT_OK(a()->receive(kB, 0, buffer, {.untagged = true, .multi_min_free = 1}));
  for (Tag tag = 0; tag < 10; ++tag) ASSERT_OK(b()->send(kA, tag, {}, {}));
  world().settle();
  ASSERT_OK(a()->peek(kB, 0, PeekAction::look, {.context = context(1), .untagged = true}));
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK(b()->send(kA, 0, {}, {.untagged = true}));
    ASSERT_TRUE(world().pull_record(kB, kA, 1400));
    exchange(kA, kB);
  }
  EXPECT_EQ(a().take(1).value_or(Report{}).status, Errc::no_message);
}

TEST_F(Turns, ASendLeavesThoughDeliveryAcksNeverRunOut) {
  const auto produce = [&](int count) {
    for (int i = 0; i < count; ++i) {
      a()->receive(kB, 1, {}, {.quiet = true}).check();
      b()->send(kA, 1, {}, {.quiet = true}).check();
    }
    world().drain(kB, kA);
  };
  ASSERT_OK(b()->receive(kA, 2, {}, {.context = context(1)}));
  produce(100);
  ASSERT_OK(a()->send(kB, 2, {}, {}));
  for (int records = 0; records < 1000; ++records) {
    ASSERT_TRUE(world().pull_record(kA, kB, 1400) && world().deliver(kA, kB));
    produce(16);
  }
  EXPECT_TRUE(b().take(1));
}

TEST_F(Turns, ANewcomerGetsRoomFromPeersThatKeepAllOfItBusy) {
  constexpr std::uint32_t kFlooders = 12;
  constexpr PeerIndex kNewcomer{kFlooders + 1};
  World crowd(kFlooders + 2, {.unexpected_messages = 8});
  for (std::uint32_t peer = 1; peer <= kFlooders; ++peer) {
    for (int i = 0; i < 100; ++i) ASSERT_OK(crowd[PeerIndex{peer}]->send(kA, 1, {}, {}));
  }
  crowd.settle();
  ASSERT_OK(crowd[kNewcomer]->send(kA, 1, {}, {.context = context(1)}));
  for (std::uint32_t received = 0; received < 4 * kFlooders; ++received) {
    crowd.settle();
    ASSERT_OK(crowd[kA]->receive(kAnySource, 1, {}, {}));
  }
  crowd.settle();
  EXPECT_TRUE(crowd[kNewcomer].take(1));
}

}  // namespace
}  // namespace sennit::messaging::test
