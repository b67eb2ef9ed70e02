#include "sennit/completion.hpp"

#include <gmock/gmock.h>

namespace sennit {
namespace {

using testing::HasSubstr;

TEST(Completion, AFailureSaysWhoWhyAndWhetherItHappened) {
  const Completion failed{.tag = 42,
                          .peer = Peer{17},
                          .address = Address::parse("192.0.2.7:4000").value(),
                          .status = {Errc::peer_unreachable, Outcome::may_have_happened}};
  EXPECT_THAT(failed.describe(),
              HasSubstr("send to peer 17 at 192.0.2.7:4000, tag 0x2a, failed and may have happened: peer_unreachable"));
  EXPECT_THAT([&] { failed.check(); }, testing::ThrowsMessage<Error>(failed.describe()));
}

TEST(Completion, OnlyAPeersFailureIsThrownAsPeerFailedAndItNamesTheRank) {
  const auto names = [](int rank) { return testing::Throws<PeerFailed>(testing::Property(&PeerFailed::rank, rank)); };
  const Status revoked = Status(Errc::revoked).caused_by(1'048'575);
  EXPECT_THAT([] { (Completion{.peer = Peer{17}, .status = Errc::peer_exited}).check(); }, names(17));
  EXPECT_THAT([&] { (Completion{.peer = Peer{17}, .status = revoked}).check(); }, names(1'048'575));
  EXPECT_THAT([&] { revoked.check(); }, testing::ThrowsMessage<PeerFailed>(HasSubstr("rank 1048575 has failed")));
  const auto truncated = [] { (Completion{.peer = Peer{17}, .status = Errc::truncated}).check(); };
  EXPECT_THAT(truncated, testing::AllOf(testing::Throws<Error>(), testing::Not(testing::Throws<PeerFailed>())));
}

TEST(Completion, ATruncationGivesBothSizes) {
  const Completion failed{.size = 8, .message_size = 100, .status = Errc::truncated, .operation = Operation::receive};
  EXPECT_THAT(failed.describe(), HasSubstr("of 100 bytes into a buffer of 8"));
}

TEST(PeerEvent, ItsDescriptionSaysWhatWasLost) {
  const PeerEvent event{.kind = PeerEvent::Kind::restarted, .peer = Peer{3}, .lost_injects = 2};
  EXPECT_EQ(event.describe(), "peer 3 restarted; 2 injected operations may be lost");
}

}  // namespace
}  // namespace sennit
