#include "reliable/send/send_state.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

// A receiver with thousands of waiting senders answers each long after its next probe has left.
TEST(SendState, StopsProbingOnceAnyCopyOfItsRequestIsAnswered) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter(1);
  Time now = Time{} + 1s;
  SendState out(0, network, jitter, now);
  const auto request = [&] {
    const wire::Timestamp timestamp = out.next_timestamp(now);
    wire::AckFrame ack;
    out.describe(ack, 100'000, 1'400, TurnEnd{});
    out.arm_pto(wire::AckRequest::ack_soon, now);
    return timestamp;
  };
  wire::AckFrame answer;
  answer.echo = request();
  now = out.next_deadline();
  out.run_timers(now, 1'400);
  ASSERT_TRUE(out.must_probe());
  request();

  ASSERT_TRUE(out.take(answer, true, now, now));
  EXPECT_EQ(out.next_deadline(), kNever);
}

TEST(SendState, ADormantSessionAsksForAnAnswerAndNoGrantIfOnePacketWaits) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter(1);
  const Time now = Time{} + 1s;
  SendState out(0, network, jitter, now);
  out.set_withheld(true);
  wire::AckFrame request, answer;
  answer.echo = out.next_timestamp(now);
  out.describe(request, 500, 1'400, TurnEnd{});
  out.arm_pto(request.ack_request, now);
  EXPECT_EQ(request.backlog, 0U);
  EXPECT_EQ(request.ack_request, wire::AckRequest::ack_soon);
  EXPECT_NE(out.next_deadline(), kNever);
  EXPECT_EQ(out.credit(500, 1'400), 0U);

  ASSERT_TRUE(out.take(answer, true, now, now));
  out.set_withheld(false);
  EXPECT_GE(out.credit(500, 1'400), 500U);
  EXPECT_TRUE(out.must_request()) << "in case more has been posted meanwhile";
}

// A sender that may neither send nor ask would wait for a delayed ACK.
TEST(SendState, TheLastBytesOfABacklogLeaveOrAskForAGrantWhateverIsLeftOfIt) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter(1);
  const Time now = Time{} + 1s;
  constexpr std::uint64_t kBacklog = 50, kPayload = 10;
  for (wire::Offset limit = 0; limit < 300; ++limit) {
    SendState out(0, network, jitter, now);
    ASSERT_TRUE(out.take({.limit = limit, .echo = out.next_timestamp(now)}, true, now, now));
    wire::AckFrame frame;
    out.describe(frame, kBacklog, kPayload, TurnEnd{});
    EXPECT_NE(out.credit(kBacklog, kPayload) > kBacklog, frame.ack_request == wire::AckRequest::ack_soon) << limit;
  }
}

TEST(SendState, OnceTheRetransmissionBudgetIsSpentEachAckAllowsOneRetransmission) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter(1);
  network.retransmission_budget().on_retransmitted(network.retransmission_budget().bytes());
  const Time now = Time{} + 1s;
  SendState out(0, network, jitter, now);
  out.sent_new(100'000, out.next_timestamp(now));
  for (int answers = 0; answers < 3; ++answers) {
    ASSERT_TRUE(out.take({.echo = out.next_timestamp(now)}, true, now, now));
    ASSERT_TRUE(out.must_retransmit());
    out.sent_retransmission(1'400, out.next_timestamp(now));
    EXPECT_FALSE(out.must_retransmit());
  }
}

// In a lock-step job both sides speak at once, so each echoes a timestamp from the step before.
TEST(SendState, IdleTimeBetweenStepsIsNotMeasuredAsDelay) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter(1);
  Time now = Time{} + 1s;
  SendState out(0, network, jitter, now);
  for (int step = 0; step < 20; ++step) {
    wire::AckFrame crossing;
    crossing.cumulative_ack = out.sent();
    crossing.echo = out.next_timestamp(now);
    now += 40ms;
    const wire::Timestamp timestamp = out.next_timestamp(now);
    out.sent_new(100, timestamp);
    ASSERT_TRUE(out.take(crossing, true, now, now));
    wire::AckFrame answer;
    answer.cumulative_ack = out.sent();
    answer.echo = timestamp;
    now += 1ms;
    ASSERT_TRUE(out.take(answer, true, now, now));
  }
  EXPECT_EQ(network.ack_allowance(), Duration::zero());
}

/// One sender of single packets, on a network with no delay, whose peer answers when it is told to.
struct LatePeer : ::testing::Test {
  /// Returns how many probes left before the peer, which reads them all together, answered.
  int answered_after(Duration wait) {
    const Time arrived = now, answered = now + wait;
    out.sent_new(100, out.next_timestamp(now));
    wire::AckFrame answer{.cumulative_ack = out.sent(), .echo = send_frame(), .ack_delay = answered - arrived};
    int probes = 0;
    for (; out.next_deadline() < answered; ++probes) {
      now = out.next_deadline();
      out.run_timers(now, 0);
      answer.echo = send_frame();
      answer.ack_delay = answered - now;
    }
    now = answered;
    EXPECT_TRUE(out.take(answer, true, now, now));
    return probes;
  }
  wire::Timestamp send_frame() {
    const wire::Timestamp timestamp = out.next_timestamp(now);
    wire::AckFrame frame;
    out.describe(frame, 0, 1'400, TurnEnd{.has_data = true});
    out.arm_pto(frame.ack_request, now);
    return timestamp;
  }

  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  Random jitter{1};
  Random random{1};
  Time now = Time{} + 1s;
  SendState out{0, network, jitter, now};
};

TEST_F(LatePeer, IsHardlyProbedAlthoughAPacketWasLostOnce) {
  network.saw_loss();
  for (int i = 0; i < 50; ++i) answered_after(random.between(1ms, 200ms));
  int probes = 0;
  for (int i = 0; i < 1000; ++i) probes += answered_after(random.between(1ms, 200ms));
  EXPECT_LT(probes, 100);
}

TEST_F(LatePeer, IsProbedQuicklyAgainOnceLossIsCommon) {
  for (int i = 0; i < 50; ++i) answered_after(200ms);
  for (int i = 0; i < 40; ++i) {
    network.saw_loss();
    answered_after(10us);
  }
  EXPECT_GT(answered_after(1ms), 0);
}

TEST_F(LatePeer, IsProbedQuicklyAgainWhileTheSameBytesAreLostAndOthersWaitForTheBudget) {
  for (int i = 0; i < 50; ++i) answered_after(200ms);
  network.retransmission_budget().on_retransmitted(network.retransmission_budget().bytes());
  const wire::Offset arrived = out.sent();
  out.sent_new(100'000, out.next_timestamp(now));
  for (int i = 0; i < 40; ++i) {
    ASSERT_TRUE(out.take({.cumulative_ack = arrived, .echo = out.next_timestamp(now)}, true, now, now));
    out.sent_retransmission(100, out.next_timestamp(now));
  }
  EXPECT_LT(network.ack_allowance(), 1ms);
}

}  // namespace
}  // namespace sennit::reliable
