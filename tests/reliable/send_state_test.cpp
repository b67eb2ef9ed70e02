#include "reliable/send/send_state.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

// A receiver with thousands of waiting senders answers each long after its next probe has left.
TEST(SendState, StopsProbingOnceAnyCopyOfItsRequestIsAnswered) {
  Statistics statistics;
  NetworkEstimates network(statistics, 1);
  Time now = Time{} + 1s;
  SendState out(0, network, now);
  const auto request = [&] {
    const wire::Timestamp timestamp = out.next_timestamp(now);
    wire::AckFrame ack;
    out.describe(ack, 100'000, TurnEnd{}, network);
    out.arm_pto(wire::AckRequest::ack_soon, now, network);
    return timestamp;
  };
  wire::AckFrame answer;
  answer.echo = request();
  now = out.next_deadline();
  out.run_timers(now, 1'400, network);
  ASSERT_TRUE(out.must_probe());
  request();

  ASSERT_TRUE(out.take(answer, true, now, now, network));
  EXPECT_EQ(out.next_deadline(), kNever);
}

TEST(SendState, WithASpentBudgetEachAnswerIsWorthOneRetransmission) {
  Statistics statistics;
  NetworkEstimates network(statistics, 1);
  network.retransmission_budget.on_retransmitted(network.retransmission_budget.bytes());
  const Time now = Time{} + 1s;
  SendState out(0, network, now);
  out.sent_new(100'000, out.next_timestamp(now));
  for (int answers = 0; answers < 3; ++answers) {
    ASSERT_TRUE(out.take({.echo = out.next_timestamp(now)}, true, now, now, network));
    ASSERT_TRUE(out.must_retransmit());
    out.sent_retransmission(1'400, out.next_timestamp(now));
    EXPECT_FALSE(out.must_retransmit());
  }
}

// In a lock-step job both sides speak at once, so each echoes a timestamp from the step before.
TEST(SendState, TheQuietBetweenStepsIsNoLag) {
  Statistics statistics;
  NetworkEstimates network(statistics, 1);
  Time now = Time{} + 1s;
  SendState out(0, network, now);
  for (int step = 0; step < 20; ++step) {
    wire::AckFrame crossing;
    crossing.cumulative_ack = out.sent();
    crossing.echo = out.next_timestamp(now);
    now += 40ms;
    const wire::Timestamp timestamp = out.next_timestamp(now);
    out.sent_new(100, timestamp);
    ASSERT_TRUE(out.take(crossing, true, now, now, network));
    wire::AckFrame answer;
    answer.cumulative_ack = out.sent();
    answer.echo = timestamp;
    now += 1ms;
    ASSERT_TRUE(out.take(answer, true, now, now, network));
  }
  EXPECT_EQ(network.ack_latency.allowance(), Duration::zero());
}

}  // namespace
}  // namespace sennit::reliable
