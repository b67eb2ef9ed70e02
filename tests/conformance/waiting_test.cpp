// The ways to learn of a completion, also from several threads.
#include <array>
#include <atomic>
#include <thread>

#include "conformance/suite.hpp"
#include "support/descriptors.hpp"

namespace sennit::test {
namespace {

/// Sends messages with tags from 0, each after a barrier and a pause in which the receiver can fall asleep.
auto sends_late(Tag count) {
  return [count](Rank& rank) {
    for (Tag tag = 0; tag < count; ++tag) {
      rank.barrier();
      std::this_thread::sleep_for(20ms);
      rank.finish(rank.endpoint.send(rank.other(), tag, {}));
    }
  };
}

TEST_P(Conformance, PollingAloneMakesProgress) {
  run(sends_late(1), [](Rank& rank) {
    std::array<Completion, 4> done;
    rank.endpoint.receive(kAnyPeer, 0, {}).check();
    EXPECT_EQ(rank.queue.poll(done), 0U);
    rank.barrier();
    while (rank.queue.poll(done) == 0) std::this_thread::yield();
    done[0].check();
  });
}

TEST_P(Conformance, AWaitTimesOutOrSleepsUntilItsCompletion) {
  run(sends_late(1), [](Rank& rank) {
    rank.endpoint.receive(kAnyPeer, 0, {}).check();
    const auto start = std::chrono::steady_clock::now();
    EXPECT_FALSE(rank.queue.next(30ms));
    EXPECT_GE(std::chrono::steady_clock::now() - start, 30ms);
    EXPECT_FALSE(rank.queue.next(0ms));
    rank.barrier();
    rank.queue.next().value().check();
  });
}

TEST_P(Conformance, TheQueuesDescriptorIsReadableExactlyWhileItHoldsSomething) {
  run(sends_late(2), [](Rank& rank) {
    const int descriptor = rank.queue.descriptor();
    for (const Tag tag : {0, 1}) {
      rank.endpoint.receive(kAnyPeer, tag, {}).check();
      EXPECT_TRUE(tag == 0 || rank.queue.prepare_to_sleep());
      EXPECT_FALSE(is_readable(descriptor));
      rank.barrier();
      ASSERT_TRUE(becomes_readable(descriptor, kPatience));
      EXPECT_FALSE(rank.queue.prepare_to_sleep());
      std::array<Completion, 4> done;
      EXPECT_EQ(rank.queue.poll(done), 1U);
    }
  });
}

TEST_P(Conformance, ACountersDescriptorIsReadableAfterAChange) {
  run(sends_late(1), [](Rank& rank) {
    Counter received(rank.domain);
    rank.endpoint.receive(kAnyPeer, 0, {}, {.counter = &received, .quiet = true}).check();
    EXPECT_FALSE(is_readable(received.descriptor()));
    rank.barrier();
    EXPECT_TRUE(becomes_readable(received.descriptor(), kPatience));
    EXPECT_EQ(received.value(), 1U);
    EXPECT_FALSE(is_readable(received.descriptor()));
  });
}

TEST_P(Conformance, QuietOperationsAreCountedAndOnlyTheirFailuresQueued) {
  run(1, [](Rank& rank) {
    Counter counter(rank.domain);
    for (int i = 0; i < 50; ++i) {
      rank.endpoint.receive(Peer(0), 1, {}, {.counter = &counter, .quiet = true}).check();
      rank.endpoint.send(Peer(0), 1, {}, {.counter = &counter, .quiet = true, .more = i < 49}).check();
    }
    EXPECT_EQ(counter.wait(100, kPatience), Errc::ok);
    EXPECT_EQ(counter.wait(101, 10ms), Errc::timed_out);
    EXPECT_TRUE(rank.stays_quiet());
    rank.endpoint.write(Peer(0), {}, bytes_of(rank.id), {.counter = &counter, .quiet = true}).check();
    EXPECT_EQ(rank.next().status, Errc::bad_key);
    EXPECT_EQ(counter.wait(101, kPatience), Errc::bad_key);
    EXPECT_EQ(counter.value(), 100U);
    EXPECT_EQ(counter.errors(), 1U);
  });
}

TEST_P(Conformance, AnEndpointAnswersOnceEnabledAndReportsWhereItIsBound) {
  run(1, [](Rank& rank) {
    CompletionQueue sends(rank.domain), receives(rank.domain);
    Endpoint late(rank.domain);
    EXPECT_EQ(late.send(Peer(0), 1, {}), Errc::invalid_argument);
    late.enable(rank.peers, {.send_queue = &sends, .receive_queue = &receives});
    const Peer itself = rank.peers.insert(late.address());
    late.send(itself, 1, {}).check();
    late.receive(itself, 1, {}).check();
    EXPECT_EQ(receives.next(kPatience).value().check().operation, Operation::receive);
    EXPECT_EQ(sends.next(kPatience).value().check().operation, Operation::send);
  });
}

TEST_P(Conformance, ThreadsShareOneEndpointAndWaitEachForItsOwn) {
  run(2, [](Rank& rank) {
    const auto converse = [&](Tag tag) {
      Counter ended(rank.domain);
      for (std::size_t round = 1; round <= 30; ++round) {
        const std::size_t size = round % 10 == 0 ? 300'000 : round * 100;
        Buffer message = pattern(size, tag + round), buffer(size);
        rank.endpoint.receive(rank.other(), tag, buffer, {.counter = &ended, .quiet = true}).check();
        rank.endpoint.send(rank.other(), tag, message, {.counter = &ended, .quiet = true}).check();
        ended.wait(2 * round, kPatience).check();
        EXPECT_TRUE(buffer == message);
      }
    };
    std::vector<std::jthread> threads;
    for (const Tag tag : {100, 200, 300, 400}) threads.emplace_back(converse, tag);
  });
}

TEST_P(Conformance, ThreadsThatShareAQueueGetEachCompletionOnce) {
  static constexpr std::uint32_t kMessages = 1'000;
  run(2, [](Rank& rank) {
    std::array<std::atomic<int>, 2 * kMessages> seen{};
    Counter taken(rank.domain);
    const auto take = [&](const std::stop_token& stop, Duration timeout) {
      while (!stop.stop_requested()) {
        if (const auto done = rank.queue.next(timeout)) {
          ++seen.at(done->check().label);
          taken.add(1);
        }
      }
    };
    const std::array takers{std::jthread(take, 100ms), std::jthread(take, 20ms), std::jthread(take, 1ms)};
    for (std::uint32_t i = 0; i < kMessages; ++i) {
      rank.endpoint.receive(rank.other(), i, {}, {.label = 2 * i}).check();
      rank.endpoint.send(rank.other(), i, {}, {.label = 2 * i + 1}).check();
    }
    taken.wait(seen.size(), kPatience).check();
    for (const std::atomic<int>& times : seen) ASSERT_EQ(times, 1);
  });
}

TEST_P(Conformance, ASleepingThreadSeesWhatAnotherPostsOrInterrupts) {
  run(1, [](Rank& rank) {
    std::jthread sleeper([&] {
      rank.finish(2);
      EXPECT_FALSE(rank.queue.next());
    });
    std::this_thread::sleep_for(20ms);
    Counter ended(rank.domain);
    rank.endpoint.receive(Peer(0), 1, {}, {.counter = &ended}).check();
    rank.endpoint.send(Peer(0), 1, {}, {.counter = &ended}).check();
    ended.wait(2, kPatience).check();
    while (!rank.queue.prepare_to_sleep()) std::this_thread::yield();
    rank.queue.interrupt();
    sleeper.join();
  });
}

}  // namespace
}  // namespace sennit::test
