#include "fixture.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging::test {
namespace {

using Messages = Fixture;

TEST_F(Messages, ArriveAtEverySizeWhetherUnexpectedOrExpected) {
  const std::size_t eager = settings.eager_bytes;
  for (const std::size_t size : {0UL, 1UL, kInlineBytes, kInlineBytes + 1, 4096UL, eager, eager + 1, 3 * eager + 7}) {
    for (const bool unexpected : {false, true}) {
      const Data sent = pattern(size, size);
      Data got(size + 5);
      ASSERT_OK(a()->send(kB, 7, sent, {.context = context(1), .label = 3}));
      if (unexpected) {
        EXPECT_TRUE(still_pending(a(), 1));
      }
      ASSERT_OK(b()->receive(kAnySource, 0, got, {.context = context(2), .ignore = 7}));
      const Report received = outcome(b(), 2);
      ASSERT_OK(received.status);
      EXPECT_EQ(std::tuple(received.from, received.tag, received.size, received.has_data, received.buffer),
                std::tuple(kA, 7U, size, false, got.data()));
      EXPECT_TRUE(std::equal(sent.begin(), sent.end(), got.begin()));
      EXPECT_EQ(outcome(a(), 1).label, 3U);
    }
  }
  EXPECT_FALSE(a()->waiting_on(kB) || b()->waiting_on(kA));
}

TEST_F(Messages, AnEightByteMessageAndItsDeliveryAckAreSmall) {
  std::uint64_t value = 5, got = 0;
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got), {}));
  ASSERT_OK(a()->send(kB, 1, bytes_of(value), {}));
  world().drain(kA, kB);
  EXPECT_EQ(world().wire_bytes, 21U);
  EXPECT_TRUE(b()->backlog(kA).only_delivery_acks);
  world().drain(kB, kA);
  EXPECT_EQ(world().wire_bytes, 21U + 6U);
}

TEST_F(Messages, ClearToSendIsSentBeforeTheEagerPartHasAllArrived) {
  const Data sent = pattern(1 << 20, 1);
  Data got(sent.size());
  ASSERT_OK(b()->receive(kA, 1, got, {}));
  ASSERT_OK(a()->send(kB, 1, sent, {}));
  ASSERT_TRUE(world().pull_record(kA, kB, 1000) && world().deliver(kA, kB));
  EXPECT_TRUE(world().pull_record(kB, kA, 0));
  world().settle();
  EXPECT_EQ(got, sent);
  EXPECT_LT(world().wire_bytes, sent.size() + 4096) << "something travelled twice";
}

TEST_F(Messages, AShortReceiveFailsOnBothSides) {
  const Data sent = pattern(600 << 10, 1);
  for (const std::size_t room : {0UL, 100UL, 300UL << 10}) {
    Data got(room);
    ASSERT_OK(b()->receive(kA, 1, got, {.context = context(2)}));
    ASSERT_OK(a()->send(kB, 1, sent, {.context = context(1)}));
    const Report received = outcome(b(), 2);
    EXPECT_STATUS(received.status, truncated, happened);
    EXPECT_EQ(std::pair(received.size, received.message_size), std::pair(room, sent.size()));
    EXPECT_TRUE(std::equal(got.begin(), got.end(), sent.begin()));
    EXPECT_STATUS(outcome(a(), 1).status, truncated, happened);
  }
}

TEST_F(Messages, MayBeLargerThanFourGibibytes) {
  // Never read beyond what the receive takes.
  const Data start = pattern(1 << 20, 1);
  Data got(start.size());
  ASSERT_OK(a()->send(kB, 1, ConstIoVec(start.data(), 5ULL << 30), {}));
  ASSERT_OK(b()->receive(kA, 1, got, {.context = context(2)}));
  EXPECT_EQ(outcome(b(), 2).message_size, 5ULL << 30);
  EXPECT_EQ(got, start);
}

TEST_F(Messages, EvenAFailedSendWaitsForTheTransportToReleaseItsBuffer) {
  const Data sent = pattern(1000, 1);
  Data got(1000);
  world().hold_loans = true;
  ASSERT_OK(b()->receive(kA, 1, got, {}));
  ASSERT_OK(a()->send(kB, 1, sent, {.context = context(1)}));
  ASSERT_OK(a()->send(kB, 2, sent, {.context = context(2)}));
  EXPECT_TRUE(still_pending(a(), 1));
  world().cut(kA, kB, Errc::peer_closed);
  EXPECT_TRUE(still_pending(a(), 1) && still_pending(a(), 2));
  world().hold_loans = false;
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_STATUS(outcome(a(), 2).status, peer_closed, may_have_happened);
}

TEST_F(Messages, QuietOperationsReportOnlyFailureButAreCounted) {
  const Data sent = pattern(8, 1);
  Data got(8);
  for (const std::size_t room : {8, 4}) {
    ASSERT_OK(b()->receive(kA, 1, Bytes(got).first(room), {.counter = some_counter(), .quiet = true}));
    ASSERT_OK(a()->send(kB, 1, sent, {.counter = some_counter(), .quiet = true}));
  }
  world().settle();
  EXPECT_EQ(std::tuple(a().reports.size(), a().counted, b().reports.size(), b().counted), std::tuple(1U, 2U, 1U, 2U));
}

TEST_F(Messages, AMultiReceiveReleasesItsBufferLast) {
  settings.eager_bytes = 100;
  const Data large = pattern(900, 1), small = pattern(30, 2);
  Data got(1000);
  ASSERT_OK(b()->receive(kAnySource, 0, got, {.untagged = true, .multi_min_free = 80}));
  ASSERT_OK(a()->send(kB, 0, large, {.untagged = true}));
  world().drain(kA, kB);
  ASSERT_OK(c()->send(kB, 0, small, {.untagged = true}));
  world().drain(kC, kB);
  world().settle();
  ASSERT_EQ(b().reports.size(), 2U);
  EXPECT_EQ(std::pair(b().reports[0].buffer, b().reports[0].buffer_released), std::pair(&got[900], false));
  EXPECT_EQ(std::pair(b().reports[1].buffer, b().reports[1].buffer_released), std::pair(&got[0], true));
}

TEST_F(Messages, CancelTakesTheEarliestUnmatchedReceive) {
  Data got(8);
  ASSERT_OK(b()->receive(kA, 1, got, {.context = context(1)}));
  ASSERT_OK(b()->receive(kAnySource, 2, got, {.context = context(1)}));
  EXPECT_TRUE(b()->cancel(context(1)));
  EXPECT_EQ(outcome(b(), 1).tag, 1U);
  EXPECT_FALSE(b()->waiting_on(kA));
  EXPECT_TRUE(b()->cancel(context(1)));
  EXPECT_STATUS(outcome(b(), 1).status, canceled, did_not_happen);
  EXPECT_FALSE(b()->cancel(context(1)));
}

// A walk over all receives for each cancel would take minutes.
TEST_F(Messages, CancelKeepsItsOrderAmongVeryManyReceivesThatComeAndGo) {
  constexpr Tag kCount = 400'000;
  settings.receive_queue = 2 * kCount;
  const auto post = [&](Tag tag) { return b()->receive(kA, tag, {}, {.context = context(1 + tag % 2)}); };
  const auto cancels = [&](Tag tag) { return b()->cancel(context(1 + tag % 2)) && b().take(1 + tag % 2)->tag == tag; };
  for (Tag tag = 0; tag < kCount; ++tag) ASSERT_OK(post(tag));
  for (Tag tag = 0; tag < 100; ++tag) ASSERT_TRUE(cancels(tag));
  ASSERT_OK(a()->send(kB, 100, {}, {.context = context(1)}));
  ASSERT_OK(outcome(b(), 1).status);
  // The first of these takes the slot of the receive that has matched, and has its context too.
  for (Tag tag = kCount; tag < kCount + 100; ++tag) ASSERT_OK(post(tag));
  for (Tag tag = 101; tag < kCount + 100; ++tag) ASSERT_TRUE(cancels(tag));
  EXPECT_FALSE(b()->cancel(context(1)));
  EXPECT_FALSE(b()->waiting_on(kA));
  ASSERT_OK(post(0));
  EXPECT_TRUE(cancels(0));
}

TEST_F(Messages, AClaimCanBeUsedOnlyOnce) {
  ASSERT_OK(a()->send(kB, 1, {}, {.context = context(1)}));
  world().settle();
  ASSERT_OK(b()->peek(kA, 1, PeekAction::claim, {.context = context(2)}));
  const Claim claim = outcome(b(), 2).claim;
  EXPECT_TRUE(still_pending(a(), 1));
  ASSERT_OK(b()->discard(claim, {}));
  ASSERT_OK(outcome(a(), 1).status);
  for (const Claim stale : {claim, Claim{}, Claim{~0ULL}}) EXPECT_EQ(b()->discard(stale, {}), Errc::invalid_argument);
}

TEST_F(Messages, BadCallsAreRefused) {
  Data data(Limits::inject_bytes + 1);
  const std::vector<Bytes> pieces(Limits::pieces + 1);
  EXPECT_EQ(a()->send(kB, 1, data, {}, Posting::inject), Errc::too_large);
  EXPECT_EQ(a()->receive(kB, 1, pieces, {}), Errc::too_large);
  EXPECT_EQ(a()->read(kB, {}, pieces, {}), Errc::too_large);
  EXPECT_EQ(a()->receive(kB, 1, data, {.multi_min_free = 1}), Errc::invalid_argument);
  EXPECT_TRUE(a()->settled());
}

TEST_F(Messages, SmallMessagesAreNotHeldUpByAHugeOne) {
  const Data huge(32 << 20), small = pattern(2000, 1);
  Data got_huge(huge.size()), got_small(small.size());
  ASSERT_OK(b()->receive(kA, 1, got_huge, {}));
  ASSERT_OK(a()->send(kB, 1, huge, {}));
  world().drain(kA, kB);
  world().drain(kB, kA);
  const std::uint64_t before = world().wire_bytes;
  for (int i = 0; i < 10; ++i) {
    ASSERT_OK(b()->receive(kA, 2, got_small, {}));
    ASSERT_OK(a()->send(kB, 2, small, {}));
  }
  while (b().reports.size() < 10)
    ASSERT_TRUE(world().deliver(kA, kB) || world().pull_record(kA, kB, kMaxRecordPayload));
  EXPECT_LT(world().wire_bytes - before, 2 * kChunkBytes);
}

TEST_F(Messages, TheListOfPendingOperationsSaysWhatEachWaitsFor) {
  static Time clock;
  a()->observe(clock, nullptr);
  ASSERT_OK(a()->send(kB, 0x2a, {}, {}));
  world().settle();
  clock += std::chrono::seconds(3);
  const Pending send = a()->pending(10).at(0);
  EXPECT_EQ(std::tuple(send.peer, send.tag, send.waits_for), std::tuple(kB, 0x2aU, "no matching receive"));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(send.age), std::chrono::seconds(3));
  EXPECT_TRUE(b()->pending(10).at(0).unexpected);
}

}  // namespace
}  // namespace sennit::messaging::test
