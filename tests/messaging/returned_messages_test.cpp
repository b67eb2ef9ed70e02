#include "fixture.hpp"
#include "messaging/matching/envelope.hpp"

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
  Status put_back(const Completion& received, Tag ignore = 0) {
    return b()->put_back(kA, received, bytes_of(received.data), ignore);
  }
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

TEST_F(PutBack, AMessageDoesNotOvertakeThoseThatItsSenderIsHolding) {
  settings.unexpected_messages = 0;
  for (const std::uint64_t value : {2, 1, 3}) send(value, value);
  ASSERT_OK(put_back(receive()));
  for (const std::uint64_t value : {2, 1, 3}) {
    ASSERT_OK(b()->receive(kA, 0, bytes_of(got), {.context = context(1), .ignore = ~Tag{0}}));
    EXPECT_EQ(outcome(b(), 1).data, value);
  }
}

TEST_F(PutBack, MessagesFindTheirPlacesAmongThousandsThatAreHeld) {
  constexpr std::uint64_t kCount = 4200;
  settings.unexpected_messages = 0;
  for (std::uint64_t value = 0; value < kCount; ++value) send(value, value);
  for (const Tag tag : {4100, 255, 4094, 254, 4095, 15}) {
    ASSERT_OK(b()->receive(kA, tag, bytes_of(got), {.context = context(1)}));
    ASSERT_OK(put_back(outcome(b(), 1)));
  }
  for (std::uint64_t value = 0; value < kCount; ++value) {
    ASSERT_OK(b()->receive(kA, 0, bytes_of(got), {.context = context(1), .ignore = ~Tag{0}}));
    ASSERT_EQ(outcome(b(), 1).data, value);
  }
}

// The first receive's candidate, message 3, becomes an offer that only the third receive matches.
TEST_F(PutBack, AnOfferDrawsNoMessageAwayFromAnEarlierReceive) {
  settings.unexpected_messages = 0;
  std::uint64_t count = 0;
  for (const Tag tag : {5, 2, 0, 2, 0}) send(count++, tag);
  for (const Tag tag : {2, 0}) {
    ASSERT_OK(b()->receive(kA, tag, bytes_of(got), {.context = context(1)}));
    ASSERT_OK(put_back(outcome(b(), 1)));
  }
  count = 0;
  for (const Tag ignore : {2, 0, 2})
    ASSERT_OK(b()->receive(kA, 0, bytes_of(got), {.context = context(++count), .ignore = ignore}));
  for (const std::uint64_t number : {1, 2, 3}) EXPECT_EQ(outcome(b(), number).data, number);
}

TEST_F(PutBack, AMessageBehindHeldOnesGoesAtOnceToAReceiveThatAsksForNoMoreThanItsFirst) {
  settings.unexpected_messages = 0;
  for (const std::uint64_t value : {2, 1}) send(value, value);
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got), {.context = context(1), .ignore = 4}));
  ASSERT_OK(put_back(outcome(b(), 1), 4));
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got), {.context = context(1), .ignore = 4}));
  EXPECT_EQ(b().take(1).value().data, 1);
}

TEST_F(PutBack, AMessageThatWaitsBehindHeldOnesOutlivesItsSendersClosing) {
  settings.unexpected_messages = 0;
  for (const std::uint64_t value : {2, 1}) send(value, value);
  ASSERT_OK(put_back(receive()));
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got), {.context = context(1), .ignore = 4}));
  EXPECT_FALSE(b().take(1));
  b()->session_ended(kA, Errc::peer_closed);
  EXPECT_EQ(b().take(1).value().data, 1);
}

/// Two senders, and a receiver with little room that puts back what it has received, in any order.
class RandomPutBack {
 public:
  explicit RandomPutBack(std::uint64_t seed) : random_(seed), world_(3, little_room(), seed) {}

  void play() {
    for (int turn = 0; turn < 60 && !testing::Test::HasFailure(); ++turn) {
      for (auto count = random_.below(4); count > 0; --count) send();
      for (auto steps = random_.below(30); steps > 0; --steps) world_.step();
      while (!taken_.empty() && random_.chance(0.6)) put_back();
      receive_some();
    }
  }

 private:
  struct Message {
    PeerIndex from;
    Tag tag;
    bool waiting = true;
    Tag ignore = 0;  ///< That of the receive that had it last.
  };

  Settings little_room() {
    Settings settings;
    settings.unexpected_messages = random_.below(12);
    return settings;
  }
  PeerIndex sender() { return random_.chance(0.7) ? kA : kC; }
  void send() {
    const Message message{sender(), random_.below(4)};
    const Status status = world_[message.from]->send(kB, message.tag, ConstBytes(payload_), {.data = sent_.size()});
    if (status.ok()) sent_.push_back(message);
  }
  void put_back() {
    std::swap(taken_[random_.below(taken_.size())], taken_.back());
    Message& message = sent_[taken_.back().data];
    ASSERT_OK(world_[kB]->put_back(message.from, taken_.back(), payload_, message.ignore));
    message.waiting = true;
    taken_.pop_back();
  }

  /// Posts a few receives and peeks at once. Each must get its sender's earliest match that the others have left.
  void receive_some() {
    std::vector<Pattern> patterns(random_.below(4));
    for (std::size_t i = 0; i < patterns.size(); ++i) {
      const Pattern& pattern = patterns[i] = Pattern::of(random_.chance(0.3) ? kAnySource : sender(), random_.below(4),
                                                         random_.chance(0.5) ? 0 : random_.below(4), false);
      const ReceiveOptions options{.context = context(i + 1), .ignore = pattern.ignore};
      ASSERT_OK(random_.chance(0.2) ? world_[kB]->peek(pattern.source, pattern.tag, PeekAction::look, options)
                                    : world_[kB]->receive(pattern.source, pattern.tag, Bytes(landing_), options));
      if (random_.chance(0.2)) send();
      for (auto steps = random_.below(10); steps > 0; --steps) world_.step();
    }
    if (!patterns.empty()) world_.settle();
    for (std::size_t i = 0; i < patterns.size(); ++i) {
      world_[kB]->cancel(context(i + 1));
      check(patterns[i], world_[kB].take(i + 1).value());
    }
  }
  void check(const Pattern& pattern, const Report& report) {
    const auto earliest = std::ranges::find_if(sent_, [&](const Message& each) {
      return each.waiting && pattern.matches({each.tag, each.from}) && (!report.has_data || each.from == report.from);
    });
    if (!report.has_data) {
      EXPECT_TRUE(report.operation == Operation::peek || earliest == sent_.end()) << "a receive is stuck";
      return;
    }
    ASSERT_EQ(report.data, earliest - sent_.begin());
    if (report.operation == Operation::peek) return;
    earliest->waiting = false;
    earliest->ignore = pattern.ignore;
    taken_.push_back(report);
  }

  Random random_;
  Data payload_ = Data(random_.chance(0.5) ? 40 : 100), landing_ = payload_;
  World world_;
  std::vector<Message> sent_;
  std::vector<Completion> taken_;
};

TEST(PutBackFuzz, EachSendersMessagesMatchInOrderUnderBackpressure) {
  for (std::uint64_t seed = 0; seed < fuzz_runs() && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomPutBack(seed).play();
  }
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

TEST_F(PutBack, AMessageOutlivesItsSendersFailureAndRestart) {
  for (const std::uint64_t value : {1, 2, 3}) send(value);
  const Completion first = receive(), second = receive(), third = receive();
  ASSERT_OK(put_back(first));
  world().cut(kA, kB, Errc::peer_exited);
  ASSERT_OK(put_back(second));
  b()->session_opened(kA, true);
  ASSERT_OK(put_back(third));
  for (const std::uint64_t value : {1, 2, 3}) {
    EXPECT_TRUE(receive(kA).status.ok());
    EXPECT_EQ(got, value);
  }
  EXPECT_TRUE(nothing_is_left());
}

TEST_F(PutBack, AMessageThatWasCutOffKeepsItsPlaceOnlyAheadOfALaterOneOfTheSameIncarnation) {
  for (const std::uint64_t value : {1, 2}) send(value);
  Completion cut = receive();
  cut.status = {Errc::peer_exited, Outcome::may_have_happened};
  const Completion later = receive();
  world().cut(kA, kB, Errc::peer_exited);
  b()->session_opened(kA, true);
  send(3);
  world().settle();
  EXPECT_EQ(b()->put_back(kA, cut, {}), Errc::no_message);

  ASSERT_OK(put_back(later));
  ASSERT_OK(b()->put_back(kA, cut, {}));
  EXPECT_STATUS(receive().status, peer_exited, did_not_happen);
  for (const std::uint64_t value : {2, 3}) EXPECT_EQ(receive().data, value);
}

TEST_F(PutBack, AWithdrawnReceiveHasNoCompletionAndTakesNoMessage) {
  ASSERT_OK(b()->receive(kA, 1, bytes_of(got), {.context = context(1)}));
  EXPECT_TRUE(b()->withdraw(context(1)));
  EXPECT_FALSE(b()->withdraw(context(1)));
  EXPECT_FALSE(b()->waiting_on(kA));
  send(1);
  EXPECT_TRUE(receive().status.ok());
  EXPECT_EQ(got, 1);
}

TEST_F(PutBack, TheMessagesOfTwoIncarnationsKeepTheirOrder) {
  send(1);
  ASSERT_OK(put_back(receive()));
  world().cut(kA, kB, Errc::peer_exited);
  b()->session_opened(kA, true);
  send(2);
  const Completion old_message = receive(), new_message = receive();
  ASSERT_OK(put_back(old_message));
  ASSERT_OK(put_back(new_message));
  b()->restarts().told(kA);
  EXPECT_EQ(receive().data, 1);
  EXPECT_EQ(receive().data, 2);
  EXPECT_TRUE(nothing_is_left());
}

TEST_F(PutBack, EveryMessageOutlivesTheApplicationsWordThatItsSenderHasRestarted) {
  for (const std::uint64_t value : {1, 2, 3}) send(value);
  const Completion claimed = receive(), waiting = receive(), late = receive();
  ASSERT_OK(put_back(claimed));
  ASSERT_OK(put_back(waiting));
  ASSERT_OK(b()->peek(kA, 1, PeekAction::claim, {.context = context(2)}));
  const Claim claim = outcome(b(), 2).claim;
  world().cut(kA, kB, Errc::peer_exited);
  b()->restarts().messages_precede(kA);
  b()->restarts().told(kA);

  ASSERT_OK(put_back(late));
  ASSERT_OK(b()->receive_claimed(claim, bytes_of(got), {.context = context(3)}));
  ASSERT_OK(outcome(b(), 3).status);
  EXPECT_EQ(got, 1);
  EXPECT_EQ(receive().data, 2);
  EXPECT_EQ(receive().data, 3);
  EXPECT_TRUE(nothing_is_left());
  send(4);
  ASSERT_OK(put_back(receive()));
  EXPECT_EQ(receive().data, 4);
}

TEST_F(PutBack, IsRefusedForAMessageThatAnotherEndpointReceived) {
  send(1);
  const Completion received = receive();
  EXPECT_EQ(c()->put_back(kA, received, bytes_of(got)), Errc::invalid_argument);
}

}  // namespace
}  // namespace sennit::messaging::test
