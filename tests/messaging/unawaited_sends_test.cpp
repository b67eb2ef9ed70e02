#include "fixture.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging::test {
namespace {

class UnawaitedSends : public Fixture {
 protected:
  void inject(Tag tag, const SendOptions& options = {}) {
    ASSERT_OK(a()->send(kB, tag, sent, options, Posting::inject));
  }
  void receive(Tag tag) { ASSERT_OK(b()->receive(kA, tag, got, {.quiet = true})); }
  /// Hands over what `a` has, and returns whether `b` then owes delivery ACKs that may all wait.
  bool acks_are_deferrable() {
    world().drain(kA, kB);
    EXPECT_NE(b()->backlog(kA).bytes, 0U);
    return b()->backlog(kA).deferrable;
  }

  const Data sent = pattern(1000, 1);
  Data got = Data(sent.size());
};

TEST_F(UnawaitedSends, OnlyDeliveryAcksThatNobodyWaitsForMayBeDeferred) {
  const auto deferrable = [&](const SendOptions& options, Posting posting) {
    world().settle();
    receive(1);
    EXPECT_TRUE(a()->send(kB, 1, sent, options, posting).ok());
    return acks_are_deferrable();
  };
  EXPECT_TRUE(deferrable({}, Posting::inject));
  EXPECT_TRUE(deferrable({.quiet = true}, Posting::normal));
  EXPECT_TRUE(deferrable({.buffered = true}, Posting::normal));
  EXPECT_FALSE(deferrable({}, Posting::normal));
  EXPECT_FALSE(deferrable({.counter = some_counter()}, Posting::inject));
  EXPECT_FALSE(deferrable({.counter = some_counter(), .quiet = true}, Posting::normal));
}

TEST_F(UnawaitedSends, AnAwaitedAckQueuedBehindDeferredOnesTriggersATransmit) {
  receive(1);
  receive(2);
  inject(1);
  ASSERT_TRUE(acks_are_deferrable());
  b()->take_transmit_due();
  ASSERT_OK(a()->send(kB, 2, sent, {}));
  EXPECT_FALSE(acks_are_deferrable());
  EXPECT_TRUE(b()->take_transmit_due());
}

TEST_F(UnawaitedSends, AFlushHastensQueuedAcksAndThoseOfMessagesThatMatchLater) {
  receive(1);
  inject(1);
  inject(2);
  ASSERT_TRUE(acks_are_deferrable());
  const FlushMark mark = a()->flush_mark();
  EXPECT_FALSE(acks_are_deferrable());
  world().settle();
  receive(2);
  EXPECT_FALSE(acks_are_deferrable());
  world().settle();
  EXPECT_TRUE(a()->flushed(mark));
}

TEST_F(UnawaitedSends, AFenceOrACloseHastensTheAcks) {
  for (const bool closing : {false, true}) {
    receive(1);
    inject(1);
    ASSERT_TRUE(acks_are_deferrable());
    closing ? a()->begin_close() : inject(2, {.fence = true});
    EXPECT_FALSE(acks_are_deferrable());
    world().settle();
  }
}

TEST_F(UnawaitedSends, ASenderAsksForPromptAcksBeforeItsQueueIsFull) {
  settings.send_queue = 8;
  for (Tag tag = 0; tag < 5; ++tag) {
    receive(tag);
    inject(tag);
    EXPECT_EQ(acks_are_deferrable(), tag < 4);
  }
}

using BufferedSends = Fixture;

TEST_F(BufferedSends, CompleteAtOnceAndDeliverTheCopy) {
  Data sent = pattern(Limits::buffered_bytes, 1), got(sent.size());
  ASSERT_OK(a()->send(kB, 1, sent, {.context = context(1), .buffered = true}));
  const std::optional<Report> report = a().take(1);
  ASSERT_TRUE(report && report->status.ok() && report->buffered && report->size == sent.size());
  const Data original = std::exchange(sent, Data(sent.size()));
  const FlushMark mark = a()->flush_mark();
  world().settle();
  EXPECT_FALSE(a()->flushed(mark));
  ASSERT_OK(b()->receive(kA, 1, got, {}));
  world().settle();
  EXPECT_EQ(got, original);
  EXPECT_TRUE(a()->flushed(mark));
  EXPECT_TRUE(a().reports.empty());
}

TEST_F(BufferedSends, ReportALaterFailureWithoutTheirContext) {
  const auto sent = pattern(100, 1);
  ASSERT_OK(a()->send(kB, 7, sent, {.context = context(1), .buffered = true}));
  ASSERT_OK(outcome(a(), 1).status);
  world().cut(kA, kB);
  const Report failure = outcome(a(), 0);
  EXPECT_STATUS(failure.status, peer_unreachable, may_have_happened);
  EXPECT_TRUE(failure.buffered);
  EXPECT_EQ(failure.tag, 7U);
  EXPECT_EQ(a().events.at(0).lost_injects, 1U);
}

TEST_F(BufferedSends, WaitForDeliveryWhenTooLongOrWhenTheRoomForCopiesIsSpent) {
  const Data too_long(Limits::buffered_bytes + 1), longest(Limits::buffered_bytes);
  ASSERT_OK(a()->send(kB, 1, too_long, {.context = context(1), .buffered = true}));
  EXPECT_TRUE(still_pending(a(), 1));
  for (int i = 0; i < 64; ++i) ASSERT_OK(a()->send(kB, 1, longest, {.buffered = true}));
  EXPECT_EQ(a().reports.size() * longest.size(), 2U << 20);
}

}  // namespace
}  // namespace sennit::messaging::test
