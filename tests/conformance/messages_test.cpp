// Sends and receives: sizes, buffers, and what a completion means (P1).
#include <algorithm>
#include <array>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

void send_every_size(Rank& rank) {
  std::vector<Buffer> messages;
  for (const std::size_t size : awkward_sizes()) {
    rank.endpoint.send(rank.other(), size, messages.emplace_back(pattern(size, size))).check();
  }
  for (const Completion& sent : rank.finish(messages.size())) {
    EXPECT_EQ(sent.operation, Operation::send);
    EXPECT_EQ(sent.size, sent.tag);
  }
}

void receive_every_size(Rank& rank, const std::function<void()>& once_posted) {
  constexpr std::size_t kGuard = 16;
  std::vector<Buffer> buffers;
  for (const std::size_t size : awkward_sizes()) {
    rank.endpoint.receive(rank.other(), size, buffers.emplace_back(size + kGuard)).check();
  }
  once_posted();
  for (const Completion& received : rank.finish(buffers.size())) {
    EXPECT_EQ(received.size, received.tag);
    EXPECT_EQ(received.message_size, received.tag);
  }
  for (const Buffer& buffer : buffers) {
    Buffer expected = pattern(buffer.size() - kGuard, buffer.size() - kGuard);
    expected.resize(buffer.size());
    EXPECT_TRUE(buffer == expected) << buffer.size() - kGuard << " bytes";
  }
}

TEST_P(Conformance, ExpectedMessagesOfEverySizeArriveIntact) {
  run(
      [](Rank& rank) {
        rank.barrier();
        send_every_size(rank);
      },
      [](Rank& rank) { receive_every_size(rank, [&] { rank.barrier(); }); });
}

TEST_P(Conformance, UnexpectedMessagesOfEverySizeArriveIntact) {
  run(send_every_size, [](Rank& rank) {
    rank.await_message(rank.other(), awkward_sizes().back());
    receive_every_size(rank, [] {});
  });
}

TEST_P(Conformance, AMessageMayExceedFourGiB) {
  if (!GetParam().carries_gigabytes) GTEST_SKIP() << "it would take minutes here";
  constexpr std::size_t kSize = (std::size_t{4} << 30) + (5 << 20) + 13;
  constexpr std::size_t kEdge = Mapping::kVastEnd + Mapping::kVastPeriod;
  const Mapping source = Mapping::vast(kSize), target = Mapping::vast(kSize);
  std::ranges::copy(pattern(kEdge, 1), source.bytes().begin());
  std::ranges::copy(pattern(kEdge, 2), source.bytes().last(kEdge).begin());
  run(2, [&](Rank& rank) {
    (rank.id == 0 ? rank.endpoint.send(rank.other(), 1, source.bytes())
                  : rank.endpoint.receive(rank.other(), 1, target.bytes()))
        .check();
    EXPECT_EQ(rank.queue.next(Channel::kPatience).value().check().size, kSize);
  });
  EXPECT_TRUE(std::ranges::equal(source.bytes().first(kEdge), target.bytes().first(kEdge)));
  EXPECT_TRUE(std::ranges::equal(source.bytes().last(kEdge), target.bytes().last(kEdge)));
}

TEST_P(Conformance, ASendCompletesOnlyOnceItsBytesAreInTheReceiversBuffer) {
  for (const std::size_t size : {8, 700'000}) {
    const Mapping buffer(size);  // The sender looks for itself.
    run(
        [&](Rank& rank) {
          const Buffer message = pattern(size, 3);
          rank.endpoint.send(rank.other(), 1, message).check();
          rank.barrier();
          EXPECT_TRUE(rank.stays_quiet());
          rank.barrier();
          rank.finish(1);
          EXPECT_TRUE(std::ranges::equal(buffer.bytes(), message));
        },
        [&](Rank& rank) {
          rank.await_message(rank.other(), 1);
          rank.barrier();
          rank.barrier();
          rank.finish(rank.endpoint.receive(rank.other(), 1, buffer.bytes()));
        });
  }
}

TEST_P(Conformance, ACompletionCarriesWhatWasPosted) {
  static constexpr Tag kTag = 0xfedc'ba98'7654'3210;
  static constexpr std::uint64_t kData = 0x8123'4567'89ab'cdef;
  run(2, [](Rank& rank) {
    int value = rank.id == 0 ? 42 : 0;
    const Completion done = rank.finish(
        rank.id == 0
            ? rank.endpoint.send(rank.other(), kTag, bytes_of(value), {.context = &rank, .data = kData, .label = 7})
            : rank.endpoint.receive(kAnyPeer, kTag, bytes_of(value), {.context = &rank, .label = 7}));
    EXPECT_EQ(value, 42);
    EXPECT_EQ(done.operation, rank.id == 0 ? Operation::send : Operation::receive);
    EXPECT_EQ(done.peer, rank.other());
    EXPECT_EQ(done.context, &rank);
    EXPECT_EQ(done.label, 7U);
    EXPECT_EQ(done.tag, kTag);
    EXPECT_EQ(done.size, sizeof value);
    EXPECT_EQ(done.status.outcome(), Outcome::happened);
    if (rank.id == 0) return;
    EXPECT_TRUE(done.has_data);
    EXPECT_EQ(done.data, kData);
    EXPECT_EQ(done.buffer, bytes_of(value).data());
  });
}

TEST_P(Conformance, SenderAndReceiverMaySplitAMessageIntoDifferentPieces) {
  run(2, [](Rank& rank) {
    for (const std::size_t size : {300, 9'000, 600'000}) {
      const Buffer message = pattern(size, 4);
      const ConstBytes whole(message);
      if (rank.id == 0) {
        const std::array gather{whole.first(1), whole.subspan(1, 0), whole.subspan(1, size / 3),
                                whole.subspan(1 + size / 3)};
        rank.finish(rank.endpoint.send(rank.other(), 1, gather));
        continue;
      }
      std::vector<Buffer> parts(Limits::pieces, Buffer(size / Limits::pieces + 1));
      const std::vector<Bytes> scatter(parts.begin(), parts.end());
      EXPECT_EQ(rank.finish(rank.endpoint.receive(rank.other(), 1, scatter)).size, size);
      Buffer joined;
      for (const Buffer& part : parts) joined.insert(joined.end(), part.begin(), part.end());
      EXPECT_TRUE(std::ranges::equal(std::span(joined).first(size), message));
    }
  });
}

TEST_P(Conformance, ASendMayComeFromRegisteredMemory) {
  run(2, [](Rank& rank) {
    Buffer memory = pattern(500'000, rank.id), received(memory.size());
    const MemoryRegion region(rank.domain, memory, {.rights = Rights::none});
    rank.endpoint.send(rank.other(), 1, memory).check();
    rank.endpoint.receive(rank.other(), 1, received).check();
    rank.finish(2);
    EXPECT_TRUE(received == pattern(memory.size(), 1 - rank.id));
  });
}

TEST_P(Conformance, AnEndpointReachesItself) {
  run(1, [](Rank& rank) {
    for (const std::size_t size : {8, 600'000}) {
      Buffer message = pattern(size, 5), buffer(size);
      rank.endpoint.send(Peer(0), 1, message).check();
      rank.endpoint.receive(Peer(0), 1, buffer).check();
      rank.finish(2);
      EXPECT_TRUE(buffer == message);
    }
  });
}

TEST_P(Conformance, InjectCopiesAndFlushWaitsForDelivery) {
  constexpr int kCount = 20;
  const auto size_of_message = [](int i) { return Limits::inject_bytes * i / (kCount - 1); };
  run(
      [&](Rank& rank) {
        for (int i = 0; i < kCount; ++i) rank.endpoint.inject(rank.other(), i, pattern(size_of_message(i), i)).check();
        rank.barrier();
        EXPECT_EQ(rank.endpoint.flush(kPatience), Errc::ok);
        EXPECT_TRUE(rank.stays_quiet());
      },
      [&](Rank& rank) {
        rank.barrier();
        for (int i = 0; i < kCount; ++i) {
          Buffer buffer(size_of_message(i));
          EXPECT_FALSE(rank.finish(rank.endpoint.receive(rank.other(), i, buffer)).has_data);
          EXPECT_TRUE(buffer == pattern(buffer.size(), i));
        }
      });
}

TEST_P(Conformance, ACopiedSendLeavesItsBufferFreeAtOnce) {
  run(
      [](Rank& rank) {
        Buffer message = pattern(5'000, 6);
        rank.endpoint.send(rank.other(), 1, message, {.copy = true}).check();
        std::ranges::fill(message, std::byte{0});
        rank.barrier();
        rank.finish(1);
      },
      [](Rank& rank) {
        Buffer buffer(5'000);
        rank.barrier();
        rank.finish(rank.endpoint.receive(rank.other(), 1, buffer));
        EXPECT_TRUE(buffer == pattern(5'000, 6));
      });
}

TEST_P(Conformance, ASendWithTheMoreFlagLeavesEvenIfNoOtherFollows) {
  run(2, [](Rank& rank) {
    if (rank.id == 0) rank.endpoint.send(rank.other(), 1, {}, {.more = true}).check();
    if (rank.id == 1) rank.finish(rank.endpoint.receive(kAnyPeer, 1, {}));
    rank.barrier();
    if (rank.id == 0) rank.finish(1);
  });
}

TEST_P(Conformance, AnUnlistedSenderIsNamedByItsAddress) {
  run(
      [](Rank& rank) {
        rank.barrier();
        rank.finish(rank.endpoint.send(rank.other(), 1, {}));
        rank.finish(rank.endpoint.receive(rank.other(), 2, {}));
      },
      [](Rank& rank) {
        const Address sender = rank.peers.address_of(Peer(0)).value();
        rank.peers.remove(Peer(0)).check();
        rank.barrier();
        const Completion received = rank.finish(rank.endpoint.receive(kAnyPeer, 1, {}));
        EXPECT_EQ(received.peer, kUnlistedPeer);
        EXPECT_EQ(received.address, sender);
        EXPECT_EQ(rank.peers.size(), 1U);
        rank.finish(rank.endpoint.send(rank.peers.insert(received.address), 2, {}));
      });
}

TEST_P(Conformance, TheRouteAndTheStatisticsCanBeAskedFor) {
  run(2, [](Rank& rank) {
    rank.finish(rank.id == 0 ? rank.endpoint.send(rank.other(), 1, {}) : rank.endpoint.receive(kAnyPeer, 1, {}));
    const std::string& allowed = rank.fabric.settings().providers;
    EXPECT_EQ(rank.endpoint.route(rank.other()), allowed != "shm,udp"          ? allowed
                                                 : GetParam().lab_loss_percent ? "udp"
                                                                               : "shm");
    const Statistics counts = rank.endpoint.statistics();
    EXPECT_EQ(counts.messages_sent, rank.id == 0 ? 1U : 0U);
    EXPECT_EQ(counts.messages_received, rank.id == 0 ? 0U : 1U);
    EXPECT_GT(counts.bytes_sent + counts.shm_bytes_sent, 0U);
  });
}

}  // namespace
}  // namespace sennit::test
