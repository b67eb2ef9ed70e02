// Found by `sennit chaos --seed 4117 --hosts 16 --per-host 1 --faults 440 --gap 2 --rate 8000 --kinds narrower cut-in
// cut-out pause loss`: large packets were dropped all along, yet the deadline counted from when a paused peer woke.
#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::size_t kLargestLetThrough = 300, kAnySize = 1 << 16;
constexpr std::uint64_t kBacklog = 4 << 20;

struct Waking : ::testing::Test {
  void open_session() {
    a.send_to(b, 100'000);
    ASSERT_TRUE(wire.run(a, b, 1s, [&] { return b.received == 100'000; }));
    wire.run(a, b, 10ms);
  }

  /// `b` is paused for `first`, awake for `awake` and paused for `second`; what gets through waits in its socket.
  void schedule(Duration first, Duration awake, Duration second, std::size_t largest) {
    wire.state = [=, this, began = wire.now](const Side& from, Packet& packet) -> std::optional<Duration> {
      const Duration time = wire.now - began;
      const Duration wakes = time < first + awake ? first : first + awake + second;
      if (time >= 1ms && packet.size() > largest) return std::nullopt;
      if (time >= wakes) return 20us;
      return &from == &a ? std::optional(wakes - time) : std::nullopt;
    };
  }

  bool fails_within(Duration time) {
    return wire.run(a, b, time, [&] { return !a.endings.empty(); });
  }

  /// What `a` waits for is behind large packets of `b`'s, and nothing of its own is stuck.
  void expect_failure_for_stuck_answer() {
    schedule(3500ms, 1h, 0s, kLargestLetThrough);
    a.send_to(b, 10);
    a.waiting = true;
    EXPECT_FALSE(fails_within(3510ms));
    b.send_to(a, kBacklog);
    EXPECT_TRUE(fails_within(10s - 3510ms));
  }

  Side a{1, "a"}, b{2, "b"};
  Wire wire;
};

TEST_F(Waking, APeerThatWakesBrieflyDoesNotRestartTheDeadlineOfDroppedData) {
  open_session();
  schedule(4500ms, 40ms, 1h, kLargestLetThrough);
  a.send_to(b, kBacklog);
  EXPECT_TRUE(fails_within(10s));
}

TEST_F(Waking, APeerThatWakesForLessThanAnRttDoesNotRestartTheDeadline) {
  open_session();
  schedule(4500ms, 30us, 1h, kLargestLetThrough);
  a.send_to(b, kBacklog);
  EXPECT_TRUE(fails_within(10s));
}

TEST_F(Waking, TwoShortPausesWithABriefWakingBetweenFailNothingOnAGoodPath) {
  open_session();
  schedule(4900ms, 40ms, 4900ms, kAnySize);
  a.send_to(b, 100);
  EXPECT_FALSE(fails_within(4950ms));
  a.send_to(b, kBacklog);
  EXPECT_FALSE(fails_within(15s));
}

TEST_F(Waking, APeerThatWakesAndWhoseLargePacketsAreDroppedFailsInTime) {
  open_session();
  expect_failure_for_stuck_answer();
}

TEST_F(Waking, APeerThatWakesDuringTheHandshakeAndWhoseLargePacketsAreDroppedFailsInTime) {
  expect_failure_for_stuck_answer();
}

// Found by `sennit sim faults --seed 9376719`: a first hello counted only from the birth of the incarnation that
// answered it.
TEST_F(Waking, APeerThatStartsLateDoesNotRestartTheDeadlineOfDroppedData) {
  Side late{2, "late"};
  wire.state = [this, born = wire.now + 7s](const Side&, Packet& packet) -> std::optional<Duration> {
    return wire.now < born || packet.size() > kLargestLetThrough ? std::nullopt : std::optional<Duration>(20us);
  };
  a.send_to(late, kBacklog);
  EXPECT_TRUE(wire.run(a, late, 10s, [&] { return !a.endings.empty(); }));
}

}  // namespace
}  // namespace sennit::reliable::testing
