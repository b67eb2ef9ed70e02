// Closing an endpoint is a protocol: nothing that could be delivered is lost, and the rest is reported.
#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

TEST_P(Conformance, ClosingDeliversWhatIsUnderWay) {
  static constexpr Tag kInjects = 50;
  const Buffer large = pattern(600'000, 1);
  run(
      [&](Rank& rank) {
        for (Tag tag = 0; tag < kInjects; ++tag) rank.endpoint.inject(rank.other(), tag, bytes_of(tag)).check();
        rank.endpoint.send(rank.other(), kInjects, large).check();
        const CloseReport report = rank.endpoint.close();
        EXPECT_EQ(report.undelivered_injects, 0U);
        EXPECT_EQ(report.canceled, 0U);
        rank.finish(1);
      },
      [&](Rank& rank) {
        for (Tag tag = 0, value = 0; tag < kInjects; ++tag) {
          rank.finish(rank.endpoint.receive(rank.other(), tag, bytes_of(value)));
          EXPECT_EQ(value, tag);
        }
        Buffer buffer(large.size());
        rank.finish(rank.endpoint.receive(rank.other(), kInjects, buffer));
        EXPECT_TRUE(buffer == large);
      });
}

TEST_P(Conformance, AReceiverThatClosesAtOnceStillCompletesTheSend) {
  run([](Rank& rank) { rank.finish(rank.endpoint.send(rank.other(), 1, {})); },
      [](Rank& rank) {
        rank.finish(rank.endpoint.receive(kAnyPeer, 1, {}));
        rank.endpoint.close();
      });
}

TEST_P(Conformance, WhatWaitsForAClosedPeerFailsAndAnEventSaysWhy) {
  run(
      [](Rank& rank) {
        rank.endpoint.receive(rank.other(), 2, {}).check();
        rank.endpoint.send(rank.other(), 1, {}).check();
        EXPECT_EQ(rank.next().status, Errc::peer_closed);
        EXPECT_EQ(rank.next().status, Errc::peer_closed);
        PeerEvent event = rank.endpoint.next_event(kPatience).value();
        EXPECT_EQ(event.peer, rank.other());
        EXPECT_EQ(event.reason, Errc::peer_closed);
        if (event.kind == PeerEvent::Kind::closing) event = rank.endpoint.next_event(kPatience).value();
        EXPECT_EQ(event.kind, PeerEvent::Kind::closed);
        EXPECT_EQ(event.peer, rank.other());
      },
      [](Rank& rank) {
        rank.await_message(rank.other(), 1);
        rank.endpoint.close();
      });
}

TEST_P(Conformance, AWatchTakesNoMessageAndEndsWhenItIsCanceledOrItsPeerCloses) {
  run(
      [](Rank& rank) {
        int canceled = 0, kept = 0;
        EXPECT_EQ(rank.endpoint.watch(kAnyPeer), Errc::invalid_argument);
        rank.endpoint.watch(rank.other(), {.context = &canceled}).check();
        rank.endpoint.watch(rank.other(), {.context = &kept, .ignore = kAnyTag}).check();
        rank.await_message(rank.other(), 0);
        EXPECT_EQ(rank.finish(rank.endpoint.receive(rank.other(), 0, {})).operation, Operation::receive);
        EXPECT_TRUE(rank.endpoint.cancel(&canceled));
        EXPECT_EQ(rank.next().status, Errc::canceled);
        rank.barrier();
        const Completion end = rank.next();
        EXPECT_EQ(end.status, Errc::peer_closed);
        EXPECT_TRUE(end.context == &kept && end.operation == Operation::watch && end.peer == rank.other());
      },
      [](Rank& rank) {
        rank.finish(rank.endpoint.send(rank.other(), 0, {}));
        rank.barrier();
        rank.endpoint.close();
      });
}

TEST_P(Conformance, ClosingCancelsWhatCannotFinishAndReportsIt) {
  const Buffer large = pattern(600'000, 2);
  run(
      [&](Rank& rank) {
        rank.endpoint.receive(kAnyPeer, 5, {}).check();
        rank.endpoint.send(rank.other(), 1, large).check();
        rank.barrier();
        const CloseReport report = rank.endpoint.close(100ms);
        EXPECT_FALSE(report.clean());
        EXPECT_GE(report.canceled, 1U);
        EXPECT_EQ(rank.next().status, Errc::canceled);
        EXPECT_EQ(rank.next().status, Errc::canceled);
        EXPECT_EQ(rank.endpoint.send(rank.other(), 1, {}), Errc::closed);
        EXPECT_EQ(rank.endpoint.flush(), Errc::closed);
        EXPECT_EQ(rank.endpoint.close().canceled, report.canceled);
        EXPECT_TRUE(rank.stays_quiet());
      },
      [](Rank& rank) {
        rank.await_message(rank.other(), 1);
        rank.barrier();
      });
}

TEST_P(Conformance, InjectsThatNobodyTookAreReported) {
  settings.peer_timeout = 300ms;
  run(1, [](Rank& rank) {
    std::optional<Endpoint> peer(std::in_place, rank.domain, rank.peers, rank.queue);
    const Peer gone = rank.peers.insert(peer->address());
    rank.endpoint.inject(gone, 1, {}).check();
    peer->close(0ms);
    EXPECT_FALSE(rank.endpoint.flush(kPatience).ok());
    EXPECT_EQ(rank.endpoint.flush(kPatience), Errc::ok);
    if (rank.endpoint.inject(gone, 1, {}).ok()) {
      EXPECT_EQ(rank.endpoint.close().undelivered_injects, 1U);
    }
  });
}

}  // namespace
}  // namespace sennit::test
