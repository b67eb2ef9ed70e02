#include "reliable/outflow.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;

// A receiver with thousands of waiting senders answers each long after its next probe has left.
TEST(Outflow, StopsProbingOnceAnyCopyOfItsRequestIsAnswered) {
  Statistics statistics;
  Weather weather(statistics, 1);
  Time now = Time{} + 1s;
  Outflow out(0, weather, now);
  const auto request = [&] {
    const wire::Stamp stamp = out.next_stamp(now);
    wire::Control control;
    out.describe(control, 100'000, true, weather);
    out.await_answer(true, now, weather);
    return stamp;
  };
  wire::Control answer;
  answer.echo = request();
  now = out.next_deadline();
  out.run_timers(now, 1'400, weather);
  ASSERT_TRUE(out.must_probe());
  request();

  ASSERT_TRUE(out.take(answer, true, now, now, weather));
  EXPECT_GE(out.next_deadline() - now, Backoff::kLongest);
}

// In a lock-step job both sides speak at once, so each echoes a stamp from the step before.
TEST(Outflow, TheQuietBetweenStepsIsNoLag) {
  Statistics statistics;
  Weather weather(statistics, 1);
  Time now = Time{} + 1s;
  Outflow out(0, weather, now);
  for (int step = 0; step < 20; ++step) {
    wire::Control crossing;
    crossing.received = out.sent();
    crossing.echo = out.next_stamp(now);
    now += 40ms;
    const wire::Stamp stamp = out.next_stamp(now);
    out.sent_new(100, stamp);
    ASSERT_TRUE(out.take(crossing, true, now, now, weather));
    wire::Control answer;
    answer.received = out.sent();
    answer.echo = stamp;
    now += 1ms;
    ASSERT_TRUE(out.take(answer, true, now, now, weather));
  }
  EXPECT_EQ(weather.lag.allowance(), Duration::zero());
}

}  // namespace
}  // namespace sennit::reliable
