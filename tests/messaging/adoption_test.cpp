// What becomes of the unmatched messages of a sender that closes.
#include "fixture.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging::test {
namespace {

class Adoption : public Fixture {
 protected:
  void inject(const Data& data, Tag tag = 1) { ASSERT_OK(a()->send(kB, tag, data, {}, Posting::inject)); }
  bool hands_over(Sends which = Sends::copied) {
    a()->begin_hand_over(which);
    world().settle();
    return a()->handed_over();
  }
  void end_session() { world().cut(kA, kB, Errc::peer_closed); }
  void expect_next(const Data& sent, PeerIndex from = kAnySource, Tag tag = 1) {
    Data got(sent.size());
    ASSERT_OK(b()->receive(from, tag, got, {.context = context(9)}));
    ASSERT_OK(outcome(b(), 9).status);
    EXPECT_EQ(got, sent);
  }
  Errc peek(PeekAction action = PeekAction::look) {
    EXPECT_TRUE(b()->peek(kAnySource, 1, action, {.context = context(8)}).ok());
    const Report report = outcome(b(), 8);
    claim = report.claim;
    return report.status.code();
  }

  const Data first = pattern(1000, 1), second = pattern(1000, 2);
  Claim claim{};
};

TEST_F(Adoption, InjectsAndBufferedSendsOfEverySizeOutliveTheSession) {
  std::vector<Data> sent;
  for (const std::size_t size : {std::size_t{0}, std::size_t{18}, std::size_t{41}, Limits::inject_bytes}) {
    inject(sent.emplace_back(pattern(size, size)));
    ASSERT_OK(a()->send(kB, 1, sent.back(), {.counter = some_counter(), .quiet = true, .copy = true}));
    sent.push_back(Data(sent.back()));
  }
  ASSERT_OK(a()->send(kB, 1, sent.emplace_back(pattern(Limits::buffered_bytes, 3)), {.buffered = true}));
  ASSERT_TRUE(hands_over());
  EXPECT_TRUE(a()->settled());
  end_session();
  EXPECT_FALSE(b()->waiting_on(kA));
  for (std::size_t index = 0; index < sent.size(); ++index) {
    expect_next(sent[index], index % 2 == 0 ? kA : kAnySource);
    EXPECT_EQ(b()->backlog(kA).bytes, 0U);
  }
  EXPECT_EQ(peek(), Errc::no_message);
}

TEST_F(Adoption, APlainCloseStillWaitsForTheMatchAndCountsWhatItLeft) {
  inject(first);
  inject(second);
  world().settle();
  a()->begin_close();
  expect_next(first);
  EXPECT_FALSE(a()->settled());
  end_session();
  EXPECT_EQ(a()->abandon().undelivered_injects, 1U);
  expect_next(second);
}

TEST_F(Adoption, NothingIsKeptOfASenderThatDidNotClose) {
  inject(first);
  world().settle();
  world().cut(kA, kB);
  EXPECT_EQ(peek(), Errc::no_message);
}

TEST_F(Adoption, ACanceledSendAheadOfAnAdoptedOneFailsItsReceiveAndOneBehindIsGone) {
  ASSERT_OK(a()->send(kB, 1, first, {}));
  inject(second);
  ASSERT_OK(a()->send(kB, 1, first, {}));
  ASSERT_TRUE(hands_over());
  EXPECT_FALSE(hands_over(Sends::all));
  end_session();
  Data got(first.size());
  ASSERT_OK(b()->receive(kAnySource, 1, got, {.context = context(1)}));
  EXPECT_EQ(outcome(b(), 1).status, Errc::peer_closed);
  expect_next(second);
  EXPECT_EQ(peek(), Errc::no_message);
}

TEST_F(Adoption, AHandOverWaitsForWhatTheReceiverHasNoRoomFor) {
  settings.unexpected_bytes = 8 << 10;
  settings.unexpected_messages = 16;
  constexpr std::size_t kMessages = 100;
  for (std::size_t index = 0; index < kMessages; ++index) inject(pattern(1000, index));
  ASSERT_FALSE(hands_over());
  std::size_t received = 0;
  while (!a()->handed_over() && received < kMessages) expect_next(pattern(1000, received++));
  ASSERT_TRUE(a()->handed_over());
  end_session();
  while (received < kMessages) expect_next(pattern(1000, received++));
}

TEST_F(Adoption, AHandOverWaitsForEmptyMessagesToo) {
  inject({});
  a()->begin_hand_over(Sends::copied);
  EXPECT_FALSE(a()->handed_over());
  EXPECT_TRUE(hands_over());
}

TEST_F(Adoption, OnlyTheProgramsWordOfARestartDropsThem) {
  inject(first);
  inject(second);
  inject(second);
  inject(second);
  ASSERT_TRUE(hands_over());
  ASSERT_EQ(peek(PeekAction::claim), Errc::ok);
  end_session();
  b()->session_opened(kA, true);
  b()->session_ended(kA, Errc::peer_unreachable);
  Data got(first.size());
  ASSERT_OK(b()->receive_claimed(claim, got, {.context = context(1)}));
  ASSERT_OK(outcome(b(), 1).status);
  EXPECT_EQ(got, first);
  expect_next(second);

  ASSERT_EQ(peek(PeekAction::claim), Errc::ok);
  b()->restarts().told(kA);
  ASSERT_OK(b()->receive_claimed(claim, got, {.context = context(1)}));
  EXPECT_EQ(outcome(b(), 1).status, Errc::peer_restarted);
  EXPECT_EQ(peek(), Errc::no_message);
}

TEST_F(Adoption, ARestartThatIsOnlySuspectedKeepsThemThoughItsPingFails) {
  inject(first);
  ASSERT_TRUE(hands_over());
  b()->restarts().suspected(kA);
  ASSERT_OK(b()->ping(kA));
  end_session();
  expect_next(first);
}

TEST_F(Adoption, APeerThatIsGivenUpDuringTheCloseIsUnconfirmed) {
  a()->session_ended(kC, Errc::peer_unreachable);
  a()->begin_close();
  a()->session_ended(kB, Errc::peer_unreachable);
  a()->session_ended(kC, Errc::peer_closed);
  EXPECT_EQ(a()->abandon().unconfirmed_peers, 1U);
}

TEST_F(Adoption, AHaltedSenderSendsNothingPastALostMessage) {
  a()->apply({.halts_at_lost_message = true});
  inject(first);
  world().settle();
  end_session();
  inject(first);  // The receiver had chosen not to take the last one.
  world().cut(kA, kB);
  EXPECT_EQ(a()->send(kB, 1, second, {}, Posting::inject), Errc::try_again);
  EXPECT_EQ(a()->send(kC, 1, second, {}), Errc::try_again);
}

TEST_F(Adoption, AReceiveCanOutlastItsPeersClosingButNotItsFailure) {
  Data got(1);
  ASSERT_OK(b()->receive(kA, 1, got, {.context = context(1), .outlasts_closing = true}));
  ASSERT_OK(b()->receive(kA, 1, got, {.context = context(2)}));
  b()->session_ended(kA, Errc::peer_closed);
  EXPECT_EQ(outcome(b(), 2).status, Errc::peer_closed);
  EXPECT_FALSE(b().take(1));
  b()->session_ended(kA, Errc::peer_unreachable);
  EXPECT_EQ(outcome(b(), 1).status, Errc::peer_unreachable);
}

TEST_F(Adoption, AReceiveThatCeasesToOutlastEndsAloneAtTheNextClosing) {
  Data got(1);
  for (const int each : {1, 2})
    ASSERT_OK(b()->receive(kA, 1, got, {.context = context(each), .outlasts_closing = true}));
  ASSERT_OK(b()->receive(kAnySource, 1, got, {.context = context(3), .outlasts_closing = true}));
  for (const int each : {2, 3, 4}) b()->cease_outlasting(context(each));
  b()->session_ended(kA, Errc::peer_closed);
  EXPECT_EQ(outcome(b(), 2).status, Errc::peer_closed);
  EXPECT_FALSE(b().take(1));
  EXPECT_FALSE(b().take(3));
}

}  // namespace
}  // namespace sennit::messaging::test
