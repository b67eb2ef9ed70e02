#include "fixture.hpp"

namespace sennit::messaging::test {
namespace {

class PutBack : public Fixture {
 protected:
  void send(const std::uint64_t& value, Tag tag = 1) {
    ASSERT_OK(a()->send(kB, tag, bytes_of(value), {.data = value}, Posting::inject));
  }
  Completion receive(PeerIndex from = kAnySource) {
    EXPECT_TRUE(b()->receive(from, 1, bytes_of(got), {.context = context(1)}).ok());
    return outcome(b(), 1);
  }
  Status put_back(const Completion& received) { return b()->put_back(kA, received, bytes_of(received.data)); }
  bool nothing_is_left() {
    EXPECT_TRUE(b()->peek(kAnySource, 1, PeekAction::look, {.context = context(9)}).ok());
    return outcome(b(), 9).status == Errc::no_message;
  }

  std::uint64_t got = 0;
};

TEST_F(PutBack, MessagesKeepTheirOrderAheadOfAllOthersHoweverOftenTheyReturn) {
  for (const std::uint64_t value : {1, 2, 3}) send(value);
  const Completion first = receive(), second = receive();
  ASSERT_OK(put_back(first));
  ASSERT_OK(put_back(second));
  EXPECT_EQ(put_back(second), Errc::invalid_argument);
  ASSERT_OK(put_back(receive(kA)));
  for (const std::uint64_t value : {1, 2, 3}) {
    EXPECT_EQ(receive().data, value);
    EXPECT_EQ(got, value);
  }
  EXPECT_TRUE(nothing_is_left());
}

TEST_F(PutBack, AMessageThatMatchedOutOfTurnGoesBackToItsPlaceAmongThoseOfOtherTags) {
  const auto receive_tag = [&](Tag tag, Tag ignore = 0) {
    EXPECT_TRUE(b()->receive(kA, tag, bytes_of(got), {.context = context(1), .ignore = ignore}).ok());
    return outcome(b(), 1);
  };
  for (const std::uint64_t value : {1, 2, 3, 4, 5}) send(value, value);
  const Completion fourth = receive_tag(4), second = receive_tag(2);
  ASSERT_OK(put_back(fourth));
  ASSERT_OK(put_back(second));
  for (const std::uint64_t value : {1, 2, 3, 4, 5}) EXPECT_EQ(receive_tag(0, ~Tag{0}).data, value);
}

TEST_F(PutBack, AMessageGoesToAReceiveThatIsPostedAndIsTruncatedIfThatIsSmall) {
  send(1);
  const Completion first = receive();
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got).first(2), {.context = context(2)}));
  ASSERT_OK(put_back(first));
  EXPECT_STATUS(outcome(b(), 2).status, truncated, happened);
  EXPECT_TRUE(nothing_is_left());
}

TEST_F(PutBack, AMessageOutlivesItsSendersClosing) {
  send(1);
  ASSERT_OK(put_back(receive()));
  world().cut(kA, kB, Errc::peer_closed);
  EXPECT_EQ(receive().data, 1);
}

TEST_F(PutBack, AMessageThatIsLostWithItsSessionFailsTheReceiveThatItWouldHaveHad) {
  for (const std::uint64_t value : {1, 2}) send(value);
  const Completion early = receive(), late = receive();
  ASSERT_OK(put_back(early));
  world().cut(kA, kB, Errc::peer_exited);
  ASSERT_OK(put_back(late));
  got = 0;
  for (int i = 0; i < 2; ++i) {
    const Completion lost = receive();
    EXPECT_EQ(lost.status, Errc::peer_exited);
    EXPECT_EQ(lost.size, 0);
  }
  EXPECT_EQ(got, 0);
  EXPECT_TRUE(nothing_is_left());
}

TEST_F(PutBack, NothingOutlivesItsSendersIncarnation) {
  for (const std::uint64_t value : {1, 2, 3}) send(value);
  const Completion claimed = receive(), waiting = receive(), late = receive();
  ASSERT_OK(put_back(claimed));
  ASSERT_OK(put_back(waiting));
  ASSERT_OK(b()->peek(kA, 1, PeekAction::claim, {.context = context(2)}));
  const Claim claim = outcome(b(), 2).claim;
  world().cut(kA, kB, Errc::peer_exited);
  b()->session_opened(kA, true);

  EXPECT_EQ(put_back(late), Errc::peer_restarted);
  ASSERT_OK(b()->receive_claimed(claim, bytes_of(got), {.context = context(3)}));
  EXPECT_STATUS(outcome(b(), 3).status, peer_restarted, did_not_happen);
  EXPECT_TRUE(nothing_is_left());
  send(4);
  ASSERT_OK(put_back(receive()));
  EXPECT_EQ(receive().data, 4);
}

TEST_F(PutBack, NoOtherEndpointTakesTheMessage) {
  send(1);
  const Completion received = receive();
  EXPECT_EQ(c()->put_back(kA, received, bytes_of(got)), Errc::invalid_argument);
}

}  // namespace
}  // namespace sennit::messaging::test
