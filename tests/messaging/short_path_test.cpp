// Sends that the transport takes straight from their post. The fuzzes mix them with all else.
#include "fixture.hpp"

namespace sennit::messaging::test {
namespace {

class ShortPath : public Fixture {
 protected:
  void SetUp() override { world().share_of_pushes_taken = 1; }

  const Data payload = pattern(8, 1);
  Data buffer = Data(8);
};

TEST_F(ShortPath, SendLeavesFromItsPostAndCompletesOnlyOnceReceived) {
  ASSERT_OK(a()->send(kB, 7, payload, {.context = context(1)}));
  EXPECT_EQ(world().wire_records, 1U);
  EXPECT_TRUE(a()->take_transmit_due());  // A datagram session only queues what is pushed to it.
  EXPECT_TRUE(still_pending(a(), 1));
  ASSERT_OK(b()->receive(kAnySource, 0, buffer, {.context = context(2), .ignore = 7}));
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_EQ(buffer, payload);
}

TEST_F(ShortPath, ReplyCarriesTheDeliveryAckOfAMessageThatCameEarly) {
  ASSERT_OK(a()->send(kB, 7, payload, {.context = context(1)}));
  ASSERT_TRUE(world().deliver(kA, kB));
  ASSERT_OK(b()->receive(kA, 7, buffer, {}));
  ASSERT_OK(b()->send(kA, 7, payload, {}));
  EXPECT_EQ(b()->backlog(kA).bytes, 0U);
  ASSERT_TRUE(world().deliver(kB, kA));
  EXPECT_TRUE(a().take(1));
}

TEST_F(ShortPath, AnExpectedMessageIsAnsweredByNoRecord) {
  ASSERT_OK(b()->receive(kA, 7, buffer, {.context = context(2)}));
  ASSERT_OK(a()->send(kB, 7, payload, {.context = context(1)}));
  ASSERT_OK(outcome(a(), 1).status);
  EXPECT_EQ(outcome(b(), 2).size, payload.size());
  EXPECT_EQ(buffer, payload);
  EXPECT_EQ(world().wire_records, 1U);
}

TEST_F(ShortPath, APlainInjectIsFlushedOnlyOnceReceivedEvenIfItsReceiverHadNoRoom) {
  settings.unexpected_messages = 0;
  ASSERT_OK(a()->watch(kB, {}));
  Data reused = payload;
  ASSERT_TRUE(a()->send_plain<PlainSend::inject>(kB, 7, reused, {}));
  std::ranges::fill(reused, std::byte{});
  const FlushMark mark = a()->flush_mark();
  world().settle();
  EXPECT_FALSE(a()->flushed(mark));
  ASSERT_OK(b()->receive(kA, 7, buffer, {}));
  world().settle();
  EXPECT_TRUE(a()->flushed(mark));
  EXPECT_EQ(buffer, payload);
}

TEST_F(ShortPath, SendOvertakesNeitherAQueuedMessageNorAFence) {
  ASSERT_OK(a()->send(kB, 7, payload, {.more = true}));
  ASSERT_OK(a()->send(kB, 7, payload, {}));
  EXPECT_EQ(world().wire_records, 0U);
  ASSERT_OK(a()->send(kC, 7, payload, {}));
  ASSERT_OK(a()->send(kC, 7, payload, {.fence = true}));
  ASSERT_OK(a()->send(kC, 7, payload, {}));
  EXPECT_EQ(world().wire_records, 1U);
}

TEST_F(ShortPath, SendWhoseSessionEndsMayHaveHappened) {
  ASSERT_OK(a()->send(kB, 7, payload, {.context = context(1)}));
  EXPECT_FALSE(a()->session_lapsed(kB, true));
  world().cut(kA, kB);
  EXPECT_STATUS(outcome(a(), 1).status, peer_unreachable, may_have_happened);
}

}  // namespace
}  // namespace sennit::messaging::test
