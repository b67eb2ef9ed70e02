// Sessions that end, injects and their flush, and closing.
#include "fixture.hpp"

namespace sennit::messaging::test {
namespace {

class Incarnations : public Fixture {
 protected:
  const Data payload = pattern(5000, 1);
  Data got = Data(5000);
};

TEST_F(Incarnations, AFailedOperationMayHaveHappenedOnlyIfPartOfItWasSent) {
  ASSERT_OK(a()->send(kB, 1, payload, {.context = context(1)}));
  ASSERT_OK(a()->send(kB, 1, payload, {.context = context(2)}));
  ASSERT_OK(a()->read(kB, {}, got, {.context = context(3), .fence = true}));
  ASSERT_TRUE(world().pull_record(kA, kB, 100));
  world().cut(kA, kB);
  EXPECT_STATUS(outcome(a(), 1).status, peer_unreachable, may_have_happened);
  EXPECT_STATUS(outcome(a(), 2).status, peer_unreachable, did_not_happen);
  EXPECT_STATUS(outcome(a(), 3).status, peer_unreachable, did_not_happen);
  EXPECT_EQ(a().events.at(0).kind, PeerEvent::Kind::failed);
}

TEST_F(Incarnations, ReceivesThatDependOnThePeerFailAndOthersStay) {
  ASSERT_OK(b()->receive(kA, 1, got, {.context = context(1)}));
  ASSERT_OK(b()->receive(kAnySource, 2, got, {.context = context(2)}));
  ASSERT_OK(b()->receive(kAnySource, 3, got, {.context = context(3)}));
  ASSERT_OK(a()->send(kB, 2, payload, {}));
  ASSERT_TRUE(world().pull_record(kA, kB, 100) && world().deliver(kA, kB));
  world().cut(kA, kB);
  EXPECT_STATUS(outcome(b(), 1).status, peer_unreachable, did_not_happen);
  EXPECT_STATUS(outcome(b(), 2).status, peer_unreachable, may_have_happened);
  EXPECT_TRUE(still_pending(b(), 3));
}

TEST_F(Incarnations, NothingOfAnEndedSessionIsDelivered) {
  ASSERT_OK(a()->send(kB, 1, payload, {}));
  ASSERT_OK(a()->send(kB, 1, payload, {}));
  world().settle();
  ASSERT_OK(b()->peek(kA, 1, PeekAction::claim, {.context = context(1)}));
  const Claim claim = outcome(b(), 1).claim;
  world().cut(kA, kB, Errc::peer_restarted);
  ASSERT_OK(b()->receive_claimed(claim, got, {.context = context(2)}));
  EXPECT_STATUS(outcome(b(), 2).status, peer_restarted, did_not_happen);
  ASSERT_OK(b()->receive(kAnySource, 1, got, {.context = context(3)}));
  EXPECT_TRUE(still_pending(b(), 3));
}

TEST_F(Incarnations, AFlushWaitsOnlyForEarlierInjects) {
  Data changing = payload;
  ASSERT_OK(a()->send(kB, 1, changing, {}, Posting::inject));
  changing.assign(changing.size(), {});
  const FlushMark first = a()->flush_mark();
  ASSERT_OK(a()->send(kB, 2, payload, {}, Posting::inject));
  const FlushMark second = a()->flush_mark();
  world().settle();
  EXPECT_FALSE(a()->flushed(first));
  ASSERT_OK(b()->receive(kA, 1, got, {}));
  world().settle();
  EXPECT_TRUE(a()->flushed(first) && !a()->flushed(second));
  EXPECT_EQ(got, payload);
  ASSERT_OK(a()->flush_result(first));

  world().cut(kA, kB);
  EXPECT_TRUE(a()->flushed(second) && a().reports.empty());
  EXPECT_EQ(a().events.at(0).lost_injects, 1U);
  EXPECT_EQ(a()->flush_result(second), Errc::peer_unreachable);
  ASSERT_OK(a()->flush_result(a()->flush_mark()));
}

TEST_F(Incarnations, AFailedInjectIsKeptForTheThreadThatPostedIt) {
  constexpr ThreadNumber kPoster{1}, kOther{2};
  a()->set_poster(kPoster);
  ASSERT_OK(a()->send(kB, 1, payload, {}, Posting::inject));
  world().cut(kA, kB);
  EXPECT_EQ(a()->flush_result(a()->flush_mark(kOther)), Errc::peer_unreachable);
  ASSERT_OK(a()->flush_result(a()->flush_mark(kOther)));
  EXPECT_EQ(a()->flush_result(a()->flush_mark(kPoster)), Errc::peer_unreachable);
  ASSERT_OK(a()->flush_result(a()->flush_mark(kPoster)));
}

TEST_F(Incarnations, AFlushDoesNotSayThatNothingHappenedIfOneOfItsInjectsWasDelivered) {
  ASSERT_OK(b()->receive(kA, 2, got, {}));
  for (const Tag tag : {1, 2}) ASSERT_OK(a()->send(kB, tag, payload, {}, Posting::inject));
  world().settle();
  b()->begin_close();
  const FlushMark mark = a()->flush_mark();
  world().settle();
  ASSERT_TRUE(a()->flushed(mark));
  EXPECT_EQ(got, payload);
  EXPECT_STATUS(a()->flush_result(mark), peer_closed, may_have_happened);
}

TEST_F(Incarnations, ClosingRefusesUnmatchedMessagesEvenHeldOnes) {
  settings.unexpected_messages = 1;
  for (int i = 0; i < 3; ++i) ASSERT_OK(a()->send(kB, 1, payload, {}, Posting::inject));
  ASSERT_OK(b()->receive(kAnySource, 2, got, {.context = context(1)}));
  world().settle();
  b()->begin_close();
  EXPECT_EQ(b()->send(kA, 1, payload, {}), Errc::closed);
  EXPECT_STATUS(outcome(b(), 1).status, canceled, did_not_happen);
  EXPECT_TRUE(a()->settled() && b()->settled());
  EXPECT_STATUS(a()->flush_result(a()->flush_mark()), peer_closed, did_not_happen);
  world().cut(kA, kB, Errc::peer_closed);
  EXPECT_EQ(std::pair(a().events.at(0).kind, a().events.at(0).lost_injects), std::pair(PeerEvent::Kind::closed, 3UL));
}

TEST_F(Incarnations, ASendThatAClosingPeerRefusesRaisesAnEventWithoutWaitingForTheFin) {
  b()->begin_close();
  for (const int send : {1, 2}) {
    ASSERT_OK(a()->send(kB, 1, payload, {.context = context(send)}));
    EXPECT_STATUS(outcome(a(), send).status, peer_closed, did_not_happen);
    ASSERT_EQ(a().events.size(), 1U);
  }
  world().cut(kA, kB, Errc::peer_closed);
  ASSERT_OK(a()->send(kB, 1, payload, {}));
  world().settle();
  ASSERT_EQ(a().events.size(), 3U);
  EXPECT_EQ(a().events[0].kind, PeerEvent::Kind::closing);
  EXPECT_EQ(a().events[1].kind, PeerEvent::Kind::closed);
  EXPECT_EQ(a().events[2].kind, PeerEvent::Kind::closing) << "the next session has an event of its own";
}

TEST_F(Incarnations, AbandoningCompletesEverythingAtOnce) {
  world().hold_loans = true;
  ASSERT_OK(a()->send(kB, 1, payload, {}));
  ASSERT_OK(a()->send(kB, 1, payload, {}, Posting::inject));
  ASSERT_OK(a()->receive(kC, 1, got, {}));
  world().settle();
  const CloseReport report = a()->abandon();
  EXPECT_EQ(std::pair(report.undelivered_injects, report.canceled), std::pair(1UL, 2UL));
  EXPECT_EQ(a().reports.size(), 2U);
  EXPECT_TRUE(a()->settled());
}

TEST_F(Incarnations, AFenceHoldsBackAllThatFollowsIt) {
  ASSERT_OK(a()->send(kB, 1, payload, {}));
  ASSERT_OK(a()->send(kB, 2, payload, {.context = context(2), .fence = true}));
  ASSERT_OK(a()->send(kB, 3, payload, {.context = context(3)}));
  ASSERT_OK(a()->send(kC, 3, payload, {.context = context(4), .fence = true}));
  for (const Tag tag : {2, 3}) ASSERT_OK(b()->receive(kA, tag, got, {}));
  ASSERT_OK(c()->receive(kA, 3, got, {}));
  EXPECT_TRUE(still_pending(a(), 2) && still_pending(a(), 3) && !still_pending(a(), 4));
  ASSERT_OK(b()->receive(kA, 1, got, {}));
  ASSERT_OK(outcome(a(), 2).status);
  ASSERT_OK(outcome(a(), 3).status);
}

}  // namespace
}  // namespace sennit::messaging::test
