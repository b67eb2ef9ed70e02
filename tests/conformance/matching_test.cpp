// Which receive gets which message (P2).
#include <algorithm>
#include <array>
#include <numeric>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

/// A body that sends one message for each tag. Each holds its place in the list.
auto sends_tags(std::vector<Tag> tags) {
  return [tags = std::move(tags)](Rank& rank) {
    for (std::size_t i = 0; i < tags.size(); ++i) {
      rank.endpoint.send(rank.other(), tags[i], bytes_of(i), {.copy = true}).check();
    }
    rank.finish(tags.size());
  };
}

std::size_t place_received(Rank& rank, Peer from, Tag tag, Tag ignore = 0) {
  std::size_t place = 0;
  rank.finish(rank.endpoint.receive(from, tag, bytes_of(place), {.ignore = ignore}));
  return place;
}

TEST_P(Conformance, AReceiveGetsTheEarliestMessageThatItsMaskAdmits) {
  constexpr Tag kHigh = Tag{1} << 63;
  run(sends_tags({0x10, kHigh | 0x21, 0x21, 0x22, 0x21}), [](Rank& rank) {
    EXPECT_EQ(place_received(rank, rank.other(), 0x22), 3U);
    EXPECT_EQ(place_received(rank, kAnyPeer, 0x2f, 0x0f), 2U);
    EXPECT_EQ(place_received(rank, rank.other(), 0x21, kHigh), 1U);
    EXPECT_EQ(place_received(rank, kAnyPeer, 0, kAnyTag), 0U);
    EXPECT_EQ(place_received(rank, kAnyPeer, 0, kAnyTag), 4U);
  });
}

TEST_P(Conformance, AMessageGoesToTheEarliestReceiveThatAdmitsIt) {
  run(
      [](Rank& rank) {
        rank.barrier();
        sends_tags({5, 5, 5, 6})(rank);
      },
      [](Rank& rank) {
        std::array<std::size_t, 4> got{};
        rank.endpoint.receive(kAnyPeer, 6, bytes_of(got[0])).check();
        rank.endpoint.receive(rank.other(), 4, bytes_of(got[1]), {.ignore = 1}).check();
        rank.endpoint.receive(kAnyPeer, 5, bytes_of(got[2])).check();
        rank.endpoint.receive(kAnyPeer, 0, bytes_of(got[3]), {.ignore = kAnyTag}).check();
        rank.barrier();
        rank.finish(4);
        EXPECT_EQ(got, (std::array<std::size_t, 4>{3, 0, 1, 2}));
      });
}

TEST_P(Conformance, AReceiveThatNamesASourcePassesOverTheOthers) {
  run(3, [](Rank& rank) {
    if (rank.id == 1) rank.endpoint.send(Peer(0), 1, {}).check();
    if (rank.id == 0) rank.await_message(Peer(1), 1);
    rank.barrier();
    if (rank.id == 2) rank.endpoint.send(Peer(0), 1, {}).check();
    if (rank.id != 0) return void(rank.finish(1));
    EXPECT_EQ(rank.finish(rank.endpoint.receive(Peer(2), 1, {})).peer, Peer(2));
    EXPECT_EQ(rank.finish(rank.endpoint.receive(kAnyPeer, 1, {})).peer, Peer(1));
  });
}

TEST_P(Conformance, EachSendersMessagesMatchInOrderWhateverTheirSizes) {
  static constexpr std::size_t kEach = 40;
  static constexpr std::array<std::size_t, 5> kSizes{300'000, 8, 20'000, 0, 3'000};
  run(3, [](Rank& rank) {
    std::vector<Buffer> buffers;
    for (std::uint32_t i = 0; i < (rank.id == 0 ? 2 * kEach : kEach); ++i) {
      if (rank.id == 0) {
        rank.endpoint.receive(kAnyPeer, 1, buffers.emplace_back(kSizes[0]), {.label = i}).check();
      } else {
        const Buffer& message = buffers.emplace_back(pattern(kSizes[i % kSizes.size()], i + rank.id * kEach));
        rank.endpoint.send(Peer(0), 1, message, {.data = i}).check();
      }
    }
    std::vector<Completion> done = rank.finish(buffers.size());
    if (rank.id != 0) return;
    std::ranges::sort(done, {}, &Completion::label);
    std::array<std::uint64_t, 3> expected{};
    for (const Completion& received : done) {
      const auto sender = static_cast<std::size_t>(received.peer);
      ASSERT_EQ(received.data, expected.at(sender)++);
      buffers[received.label].resize(received.size);
      EXPECT_TRUE(buffers[received.label] ==
                  pattern(kSizes[received.data % kSizes.size()], received.data + sender * kEach));
    }
  });
}

TEST_P(Conformance, PeekLooksWithoutTaking) {
  run(
      [](Rank& rank) {
        rank.finish(rank.endpoint.send(rank.other(), 0x35, pattern(1'000, 1), {.data = 9, .copy = true}));
      },
      [](Rank& rank) {
        const Completion seen = rank.await_message(kAnyPeer, 0x30, PeekAction::look, {.ignore = 0xf});
        EXPECT_EQ(seen.operation, Operation::peek);
        EXPECT_EQ(seen.peer, rank.other());
        EXPECT_EQ(seen.tag, 0x35U);
        EXPECT_EQ(seen.message_size, 1'000U);
        EXPECT_EQ(seen.data, 9U);
        EXPECT_EQ(rank.outcome(rank.endpoint.peek(kAnyPeer, 0x36)), Errc::no_message);
        Buffer buffer(seen.message_size);
        rank.finish(rank.endpoint.receive(seen.peer, seen.tag, buffer));
        EXPECT_EQ(rank.outcome(rank.endpoint.peek(kAnyPeer, 0x35)), Errc::no_message);
      });
}

TEST_P(Conformance, AClaimedMessageMatchesNoOtherReceive) {
  run(sends_tags({1, 1}), [](Rank& rank) {
    const Claim claim = rank.await_message(rank.other(), 1, PeekAction::claim).claim;
    EXPECT_EQ(place_received(rank, rank.other(), 1), 1U);
    std::size_t place = 9;
    rank.finish(rank.endpoint.receive_claimed(claim, bytes_of(place)));
    EXPECT_EQ(place, 0U);
    EXPECT_EQ(rank.outcome(rank.endpoint.receive_claimed(claim, bytes_of(place))), Errc::invalid_argument);
  });
}

TEST_P(Conformance, LargeMessagesCanBeClaimedOrDiscarded) {
  const Buffer message = pattern(600'000, 2);
  run(
      [&](Rank& rank) {
        for (const Tag tag : {1, 2, 3}) rank.endpoint.send(rank.other(), tag, message).check();
        rank.finish(3);
      },
      [&](Rank& rank) {
        rank.await_message(rank.other(), 1, PeekAction::discard);
        const Claim second = rank.await_message(rank.other(), 2, PeekAction::claim).claim;
        const Claim third = rank.await_message(rank.other(), 3, PeekAction::claim).claim;
        EXPECT_EQ(rank.finish(rank.endpoint.discard(second)).operation, Operation::discard);
        Buffer buffer(message.size());
        rank.finish(rank.endpoint.receive_claimed(third, buffer));
        EXPECT_TRUE(buffer == message);
        EXPECT_EQ(rank.outcome(rank.endpoint.peek(kAnyPeer, 0, PeekAction::look, {.ignore = kAnyTag})),
                  Errc::no_message);
      });
}

TEST_P(Conformance, ACanceledReceiveGetsNothing) {
  run(
      [](Rank& rank) {
        rank.barrier();
        sends_tags({1})(rank);
      },
      [](Rank& rank) {
        std::size_t untouched = 9;
        rank.endpoint.receive(rank.other(), 1, bytes_of(untouched), {.context = &untouched}).check();
        EXPECT_TRUE(rank.endpoint.cancel(&untouched));
        EXPECT_FALSE(rank.endpoint.cancel(&untouched));
        const Completion canceled = rank.next();
        EXPECT_EQ(canceled.status, Errc::canceled);
        EXPECT_EQ(canceled.context, &untouched);
        rank.barrier();
        EXPECT_EQ(place_received(rank, rank.other(), 1), 0U);
        EXPECT_EQ(untouched, 9U);
      });
}

TEST_P(Conformance, TaggedAndUntaggedMessagesNeverMeet) {
  run(
      [](Rank& rank) {
        rank.endpoint.send(rank.other(), 1, {}, {.data = 1, .untagged = true}).check();
        rank.endpoint.send(rank.other(), 1, {}, {.data = 2}).check();
        rank.finish(2);
      },
      [](Rank& rank) {
        EXPECT_EQ(rank.finish(rank.endpoint.receive(kAnyPeer, 0, {}, {.ignore = kAnyTag})).data, 2U);
        const Completion untagged = rank.finish(rank.endpoint.receive(kAnyPeer, 77, {}, {.untagged = true}));
        EXPECT_EQ(untagged.data, 1U);
        EXPECT_TRUE(untagged.untagged);
      });
}

TEST_P(Conformance, AMultiReceiveTakesMessagesUntilItsBufferRunsLow) {
  static constexpr std::size_t kSize = 2'000, kCount = 10;
  run(
      [](Rank& rank) {
        for (std::size_t i = 0; i <= kCount; ++i) {
          rank.endpoint.send(rank.other(), 0, pattern(kSize, i), {.data = i, .untagged = true, .copy = true}).check();
        }
        rank.finish(kCount + 1);
      },
      [](Rank& rank) {
        Buffer buffer(kCount * kSize + kSize / 2);
        rank.endpoint.receive(kAnyPeer, 0, buffer, {.untagged = true, .multi_min_free = kSize}).check();
        const std::vector<Completion> done = rank.finish(kCount);
        for (const Completion& one : done) {
          EXPECT_TRUE(std::ranges::equal(Bytes(one.buffer, one.size), pattern(kSize, one.data)));
          EXPECT_EQ(one.buffer_released, &one == &done.back());
        }
        EXPECT_EQ(rank.finish(rank.endpoint.receive(kAnyPeer, 0, buffer, {.untagged = true})).data, kCount);
      });
}

TEST_P(Conformance, BackpressureNeverHoldsBackAMessageThatAPostedReceiveMatches) {
  static constexpr Tag kQueue = 100;
  settings.unexpected_bytes = 16 << 10;
  settings.unexpected_messages = 8;
  settings.send_queue = kQueue;
  run(
      [](Rank& rank) {
        const Buffer message = pattern(4'000, 3);
        Tag accepted = 0;
        while (accepted <= kQueue && rank.endpoint.send(rank.other(), accepted, message).ok()) ++accepted;
        EXPECT_EQ(rank.endpoint.send(rank.other(), accepted, message), Errc::try_again);
        rank.from(0, accepted);
        rank.finish(accepted);
      },
      [](Rank& rank) {
        const Tag accepted = rank.from(0, Tag{});
        Buffer buffer(4'000);
        rank.await_message(kAnyPeer, accepted - 1);
        rank.finish(rank.endpoint.receive(kAnyPeer, accepted - 1, buffer));
        rank.finish(rank.endpoint.receive(rank.other(), accepted - 2, buffer));
        for (Tag tag = 0; tag < accepted - 2; ++tag) {
          EXPECT_EQ(rank.finish(rank.endpoint.receive(kAnyPeer, 0, buffer, {.ignore = kAnyTag})).tag, tag);
        }
        EXPECT_TRUE(buffer == pattern(4'000, 3));
      });
}

TEST_P(Conformance, TwentyThousandSendsMayPrecedeTheirReceives) {
  run(2, [](Rank& rank) {
    std::vector<Tag> sent(20'000), received(sent.size());
    std::iota(sent.begin(), sent.end(), 0);
    for (const Tag& tag : sent) rank.endpoint.send(rank.other(), tag, bytes_of(tag)).check();
    rank.barrier();
    for (Tag tag = sent.size(); tag-- > 0;) rank.endpoint.receive(rank.other(), tag, bytes_of(received[tag])).check();
    rank.finish(2 * sent.size());
    EXPECT_TRUE(received == sent);
  });
}

}  // namespace
}  // namespace sennit::test
