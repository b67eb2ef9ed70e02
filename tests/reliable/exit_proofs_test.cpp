#include "reliable/pair.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::reliable::testing {
namespace {

class ExitProofs : public ::testing::TestWithParam<bool> {
 protected:
  ExitProofs() {
    wire_.state = [this](const Side& from, Packet& packet) -> std::optional<Duration> {
      if (&from == &a_) sent_.push_back(packet);
      return cut_ ? std::nullopt : std::optional<Duration>(20us);
    };
    a_.send_to(*b_, 100);
    run(10ms);
  }

  void run(Duration time) { wire_.run(a_, *b_, time); }
  wire::ExitNotice notice(std::uint64_t echo = 0) const {
    return {b_->address(), b_->transport->incarnation(), 7, echo};
  }
  void deliver(const wire::ExitNotice& notice, std::string_view key = "key") {
    const auto packet = wire::sign(notice, Secret::from_text(key));
    a_.incoming.emplace_back(packet.begin(), packet.end());
    run(10us);
  }
  std::optional<std::uint64_t> last_words() {
    return a_.transport->last_words_of(a_.peers.intern(b_->address()), wire_.now);
  }
  /// Begins an attempt that nobody answers, and replays an old notice. Returns the challenge that this draws.
  std::uint64_t challenge_after(const wire::ExitNotice& old) {
    cut_ = true;
    a_.send_to(*b_, 100);
    run(1ms);
    deliver(old);
    const auto query = std::ranges::find(sent_.rbegin(), sent_.rend(), wire::Kind::exit_query, wire::kind_of);
    return query != sent_.rend() ? wire::id_of(*query) : 0;
  }

  Side a_{1, "a", "key", GetParam()};
  std::optional<Side> b_{std::in_place, 2, "b", "key", GetParam()};
  Wire wire_;
  std::vector<Packet> sent_;
  bool cut_ = false;
};
INSTANTIATE_TEST_SUITE_P(Encrypted, ExitProofs, ::testing::Bool());

TEST_P(ExitProofs, OnlyASignedNoticeAboutTheSessionsIncarnationEndsIt) {
  wire::ExitNotice of_another = notice(wire::id_of(sent_.back()));
  ++of_another.incarnation;
  deliver(of_another);
  deliver(notice(), "another key");
  EXPECT_TRUE(a_.endings.empty());
  EXPECT_EQ(last_words(), std::nullopt);
  deliver(notice());
  EXPECT_EQ(a_.endings, std::vector{Errc::peer_exited});
  EXPECT_EQ(last_words(), 7U);
}

TEST_P(ExitProofs, ARecordedNoticeEndsNeitherALaterAttemptNorALaterIncarnationsSession) {
  const wire::ExitNotice unasked = notice();
  deliver(unasked);
  const wire::ExitNotice answer = notice(challenge_after(unasked));
  EXPECT_EQ(a_.endings.size(), 1U);
  deliver(answer);
  EXPECT_EQ(a_.endings, std::vector(2, Errc::peer_exited));

  EXPECT_NE(challenge_after(answer), answer.echo);
  b_.emplace(2, "b again", "key", GetParam());
  cut_ = false;
  run(1s);
  deliver(unasked);
  deliver(answer);
  EXPECT_EQ(b_->received, 100U);
  EXPECT_EQ(a_.endings.size(), 2U);
  EXPECT_EQ(last_words(), std::nullopt);
}

TEST_P(ExitProofs, IcmpErrorsFailNoSessionEarlyAndNeverProveAnExit) {
  cut_ = true;
  a_.send_to(*b_, 100);
  const Time began = wire_.now;
  while (a_.endings.empty() && wire_.now < began + 10s) {
    run(100ms);
    a_.incoming.push_back(sent_.back());
    a_.next_bounced = true;
  }
  EXPECT_GT(wire_.now - began, 5s);
  EXPECT_EQ(a_.endings, std::vector{Errc::peer_unreachable});
  EXPECT_EQ(last_words(), 0U);
}

// A machine sends one ICMP error a second to all of ours together, so few attempts draw one just before their end.
TEST_P(ExitProofs, AnIcmpErrorEarlyInAnAttemptCountsOnlyIfThePeerWasJustGivenUp) {
  cut_ = true;
  for (const auto& [rest, expected] :
       {std::pair<Duration, std::optional<std::uint64_t>>{0s, std::nullopt}, {0s, 0}, {20s, std::nullopt}}) {
    run(rest);
    a_.endings.clear();
    a_.send_to(*b_, 100);
    run(1s);
    a_.incoming.push_back(sent_.back());
    a_.next_bounced = true;
    for (const Time began = wire_.now; a_.endings.empty() && wire_.now < began + 10s;) run(100ms);
    EXPECT_EQ(a_.endings, std::vector{Errc::peer_unreachable});
    EXPECT_EQ(last_words(), expected);
  }
}

TEST_P(ExitProofs, IcmpErrorsDuringAShortOutageAreForgotten) {
  a_.incoming.push_back(sent_.back());
  a_.next_bounced = true;
  run(1ms);
  b_->transport->begin_close();
  run(1s);
  EXPECT_EQ(a_.endings, std::vector{Errc::peer_closed});
  EXPECT_EQ(last_words(), std::nullopt);
}

TEST(Witness, NeverAnswersWithMoreThanItWasSentNorAnswersAnAnswer) {
  const Secret key = Secret::from_text("key");
  const Address from = Address::ipv4(0x0a000001, 9);
  for (std::size_t size = 0; size < 2 * wire::ExitNotice::kBytes; ++size) {
    for (int kind = 0; kind <= wire::kKindMask; ++kind) {
      const auto reply = wire::answer_for({}, from, Packet(size, std::byte(kind)), key);
      if (!reply) continue;
      EXPECT_LE(reply->packet.size(), size);
      EXPECT_EQ(reply->to.ip, from.ip);
      EXPECT_FALSE(wire::answer_for({}, from, reply->packet, key));
    }
  }
}

}  // namespace
}  // namespace sennit::reliable::testing
