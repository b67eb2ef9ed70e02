// In a large job, a peer is spared probes until it has advertised its own gap. Outages under 5 s must fail nothing.
#include "reliable/pair.hpp"

namespace sennit::reliable::testing {
namespace {

constexpr std::uint32_t kBystanders = 1100;
constexpr int kSessions = 100;
constexpr Duration kCut = 4900ms, kPrompt = 1ms, kLagging = 20ms;

/// How many sessions in a large job fail, if their path is cut once for each of `intervals` and then works for so long.
int failures(Duration round_trip, std::initializer_list<Duration> intervals) {
  int failed = 0;
  for (int session = 0; session < kSessions; ++session) {
    Side a{1, "a" + std::to_string(session)}, b{2, "b" + std::to_string(session)};
    for (std::uint32_t i = 0; i < kBystanders; ++i) a.peers.intern(Address::ipv4(0x7f400000 + i, 9));
    Wire wire;
    bool cut = false;
    wire.state = [&](const Side&, Packet&) { return cut ? std::nullopt : std::optional(round_trip / 2); };
    for (int step = 0; step < 20; ++step) {
      a.send_to(b, 100);
      wire.run(a, b, 2 * round_trip + 10ms);
    }
    a.waiting = true;
    wire.run(a, b, session * 23ms);
    a.send_to(b, 100);
    for (const Duration interval : intervals) {
      cut = true;
      wire.run(a, b, kCut);
      cut = false;
      wire.run(a, b, interval);
    }
    failed += !a.endings.empty() || !b.endings.empty();
  }
  return failed;
}

TEST(LargeJob, AShortCutFailsNothing) {
  EXPECT_EQ(failures(kPrompt, {10s}), 0);
  EXPECT_EQ(failures(kLagging, {10s}), 0);
}

TEST(LargeJob, TwoShortCutsFailNothingAt1msRtt) {
  for (const Duration interval : {1100ms, 2000ms, 3000ms})
    EXPECT_EQ(failures(kPrompt, {interval, 10s}), 0) << interval / 1ms;
}

TEST(LargeJob, TwoShortCutsFailNothingAt20msRtt) {
  for (const Duration interval : {1100ms, 2000ms, 3000ms})
    EXPECT_EQ(failures(kLagging, {interval, 10s}), 0) << interval / 1ms;
}

// Once a probe fell in the interval, and yet the data stayed unacknowledged until the deadline.
TEST(LargeJob, TwoShortCutsFailNothingAt100msRtt) {
  for (const Duration interval : {1000ms, 1100ms, 1500ms})
    EXPECT_EQ(failures(100ms, {interval, 10s}), 0) << interval / 1ms;
}

TEST(LargeJob, TwoShortCutsFailNothingAt300msRtt) { EXPECT_EQ(failures(300ms, {1s, 10s}), 0); }

}  // namespace
}  // namespace sennit::reliable::testing
