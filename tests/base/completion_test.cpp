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

TEST(Completion, ATruncationGivesBothSizes) {
  const Completion failed{.size = 8, .message_size = 100, .status = Errc::truncated, .operation = Operation::receive};
  EXPECT_THAT(failed.describe(), HasSubstr("of 100 bytes into a buffer of 8"));
}

TEST(PeerEvent, SaysWhatWasLost) {
  const PeerEvent event{.kind = PeerEvent::Kind::restarted, .peer = Peer{3}, .lost_injects = 2};
  EXPECT_EQ(event.describe(), "peer 3 restarted; 2 injected operations may be lost");
}

}  // namespace
}  // namespace sennit
