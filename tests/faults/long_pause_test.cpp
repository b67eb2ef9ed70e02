// P5 at a receiver that has been paused for longer than the peer timeout.
#include <thread>

#include "faults/scene.hpp"

namespace sennit::test {
namespace {

constexpr std::uint64_t kValue = 111;
constexpr Tag kFirst = 1, kSecond = 2;
constexpr Duration kTimeout = 3s;

class LongPause : public testing::TestWithParam<const char*> {
 protected:
  LongPause() { settings.peer_timeout = kTimeout; }

  /// The receiver posts a receive for a waiting message as it wakes. Returns what it gets, or 0.
  std::uint64_t receive_after_pause(bool sender_dies, bool injects) {
    Process sender([&](const Channel& test) {
      Node node(settings);
      meet(test, node);
      (injects ? node.endpoint.inject(kOther, kFirst, bytes_of(kValue))
               : node.endpoint.send(kOther, kFirst, bytes_of(kValue)))
          .check();
      test.get();
      EXPECT_EQ(injects ? node.endpoint.flush() : node.next().status, Errc::ok);
    });
    Process receiver([&](const Channel& test) {
      Node node(settings);
      meet(test, node);
      node.await_message(kOther, kFirst);
      test.put();
      test.get();
      std::uint64_t value = 0;
      node.endpoint.receive(kAnyPeer, kFirst, bytes_of(value)).check();
      const auto done = node.queue.next(sender_dies ? 1s : kPatience);
      test.put(done && done->status.ok() ? value : 0);
      test.get();
    });
    introduce(sender, receiver);
    receiver.channel().get();
    receiver.pause();
    sender_dies ? sender.kill() : sender.pause();
    std::this_thread::sleep_for(kTimeout + 1s);
    receiver.channel().put();
    if (!sender_dies) sender.resume();
    receiver.resume();
    const auto value = receiver.channel().get<std::uint64_t>();
    if (!sender_dies) {
      sender.channel().put();
      sender.join();
    }
    return value;
  }

  /// Messages wait, and the receiver wakes to take each in a way that needs no more bytes. Returns how many succeed.
  int taken_without_bytes_after_pause(bool sender_dies) {
    constexpr Tag kEmpty = 1, kSeen = 2, kClaimed = 3, kDiscarded = 4;
    Process sender([&](const Channel& test) {
      Node node(settings);
      meet(test, node);
      node.endpoint.send(kOther, kEmpty, {}).check();
      for (const Tag tag : {kSeen, kClaimed, kDiscarded}) node.endpoint.send(kOther, tag, bytes_of(kValue)).check();
      node.finish(4);
    });
    Process receiver([&](const Channel& test) {
      Node node(settings);
      meet(test, node);
      node.await_message(kOther, kDiscarded);
      test.put();
      test.get();
      node.endpoint.receive(kAnyPeer, kEmpty, {}).check();
      node.endpoint.peek(kAnyPeer, kSeen).check();
      node.endpoint.peek(kOther, kClaimed, PeekAction::claim).check();
      node.endpoint.peek(kAnyPeer, kDiscarded, PeekAction::discard).check();
      int successes = 0;
      Claim claim{};
      for (int i = 0; i < 4; ++i) {
        const auto done = node.queue.next(sender_dies ? 2s : kPatience);
        if (!done || !done->status.ok()) continue;
        ++successes;
        if (done->tag == kClaimed) claim = done->claim;
      }
      if (!sender_dies) {
        std::uint64_t seen = 0, claimed = 0;
        node.finish(node.endpoint.receive(kOther, kSeen, bytes_of(seen)));
        node.finish(node.endpoint.receive_claimed(claim, bytes_of(claimed)));
        EXPECT_EQ(seen, kValue);
        EXPECT_EQ(claimed, kValue);
      }
      test.put(successes);
    });
    introduce(sender, receiver);
    receiver.channel().get();
    receiver.pause();
    sender_dies ? sender.kill() : sender.pause();
    std::this_thread::sleep_for(kTimeout + 1s);
    receiver.channel().put();
    if (!sender_dies) sender.resume();
    receiver.resume();
    const int successes = receiver.channel().get<int>();
    receiver.join();
    if (!sender_dies) sender.join();
    return successes;
  }

  /// The sender writes while the receiver is paused, and then goes. Returns what the receiver finds in its memory.
  std::uint64_t written_during_pause(Duration pause, bool sender_closes) {
    Process sender([&](const Channel& test) {
      Node node(settings);
      const RemoteAddress remote = meet(test, node);
      node.finish(node.endpoint.send(kOther, kFirst, {}));
      test.put();
      test.get();
      node.endpoint.write(kOther, remote, bytes_of(kValue)).check();
      node.queue.next(100ms);
      if (sender_closes) node.endpoint.close(100ms);
      test.put();
      test.get();
    });
    Process receiver([&](const Channel& test) {
      Node node(settings);
      std::uint64_t memory = 0;
      const MemoryRegion region(node.domain, bytes_of(memory));
      meet(test, node, region.remote());
      node.finish(node.endpoint.receive(kOther, kFirst, {}));
      node.endpoint.receive(kOther, kSecond, {}).check();
      while (!node.queue.next(0s)) {  // So that the pause may come at any point of a pass.
      }
      test.put(memory);
    });
    introduce(sender, receiver);
    sender.channel().get();
    receiver.pause();
    sender.channel().put();
    sender.channel().get();
    sender.kill();
    std::this_thread::sleep_for(pause);
    receiver.resume();
    return receiver.channel().get<std::uint64_t>();
  }

  Settings settings = private_settings(GetParam());
};
INSTANTIATE_TEST_SUITE_P(Over, LongPause, testing::Values("shm", "udp"), [](const auto& each) { return each.param; });

TEST_P(LongPause, AWaitingMessageOfASenderThatHasDiedIsNotDelivered) {
  for (const bool injects : {false, true}) EXPECT_EQ(receive_after_pause(true, injects), 0U) << injects;
}

TEST_P(LongPause, AWaitingMessageOfASenderThatWasPausedTooIsDelivered) {
  for (const bool injects : {false, true}) EXPECT_EQ(receive_after_pause(false, injects), kValue) << injects;
}

TEST_P(LongPause, NoPeekOrEmptyReceiveGetsAMessageOfASenderThatHasDied) {
  EXPECT_EQ(taken_without_bytes_after_pause(true), 0);
}

TEST_P(LongPause, PeeksAndEmptyReceivesGetThoseOfASenderThatWasPausedToo) {
  EXPECT_EQ(taken_without_bytes_after_pause(false), 4);
}

TEST_P(LongPause, AWriteOfASenderThatHasDiedDoesNotLand) { EXPECT_EQ(written_during_pause(kTimeout + 1s, false), 0U); }

using LongPauseInMemory = LongPause;
INSTANTIATE_TEST_SUITE_P(Over, LongPauseInMemory, testing::Values("shm"), [](const auto& each) { return each.param; });

TEST_P(LongPauseInMemory, WhatAnOrderlyCloseHasLeftStillLands) {
  EXPECT_EQ(written_during_pause(kTimeout + 1s, true), kValue);
}

}  // namespace
}  // namespace sennit::test
