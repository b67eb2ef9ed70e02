// In a large job, a peer is spared probes until it has said how many peers it has. Outages under 5 s must fail nothing.
#include "base/random.hpp"
#include "reliable/pair.hpp"
#include "wire/heartbeat.hpp"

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

TEST(Successor, InheritsNothingOfItsPredecessorsSilence) {
  Side a{1, "a"}, b{2, "b"}, successor{2, "c"};
  Wire wire;
  a.waiting = true;
  a.send_to(b, 100);
  wire.run(a, b, 1s);
  wire.state = [](const Side&, Packet&) { return std::optional<Duration>(); };
  wire.run(a, b, 6s);
  wire.state = [](const Side&, Packet&) { return std::optional(kPrompt); };
  successor.send_to(a, 100);
  wire.run(a, successor, 1s, [&] { return !a.endings.empty(); });
  successor.paused = a.waiting = true;
  wire.run(a, successor, kCut);
  EXPECT_EQ(a.endings, std::vector{Errc::peer_restarted});
  wire.run(a, successor, 10s - kCut);
  EXPECT_EQ(a.endings.size(), 2U);
}

/// One that waits for a peer on whose machine 8,000 others call, so that only heartbeats keep it in touch.
struct CrowdedPeer : ::testing::Test {
  CrowdedPeer() {
    wire.state = [this](const Side& from, Packet&) {
      asked += &from == &a ? 1 : 0;
      return random.chance(loss) ? std::nullopt : std::optional(20us);
    };
    a.waiting = true;
    a.send_to(b, 100);
    run(1min, 0);
  }
  void run(Duration span, double chance_of_loss) {
    loss = chance_of_loss;
    wire.run(a, b, span);
  }

  Side a{1, "a"}, b{2, "b", "key", false, ProviderLimits{}.packet_bytes, Settings{}.reorder_bytes, 8000};
  Wire wire;
  Random random{1};
  double loss = 0;
  int asked = 0;
};

TEST_F(CrowdedPeer, IsAskedOnlyAsOftenAsTheDeadlineNeeds) {
  const std::uint64_t before = a.statistics.keepalives;
  wire.run(a, b, 2s, [&] { return a.statistics.keepalives != before; });
  run(1ms, 0);
  asked = 0;
  run(7s, 1);
  EXPECT_LE(asked, 12);
  run(1400ms, 1);
  EXPECT_TRUE(a.endings.empty());
  run(200ms, 1);
  EXPECT_GT(asked, 20);
  EXPECT_EQ(a.endings, std::vector{Errc::peer_unreachable});
}

TEST_F(CrowdedPeer, SurvivesACutOfFiveSecondsAtAnyMoment) {
  for (int i = 0; i < 200; ++i) run(4s + i * 13ms, 0), run(5s, 1);
  EXPECT_TRUE(a.endings.empty());
}

TEST_F(CrowdedPeer, SurvivesHeavyLossThatBeginsAfterACut) {
  for (int i = 0; i < 200; ++i) run(30s + i * 13ms, 0), run(5s, 1), run(4s, 0.3);
  EXPECT_TRUE(a.endings.empty());
}

TEST_F(CrowdedPeer, SurvivesTwoPausesOfFourSecondsInTurn) {
  for (int i = 0; i < 200; ++i) {
    run(4s + i * 13ms, 0);
    for (Side* side : i % 2 == 0 ? std::array{&b, &a} : std::array{&a, &b}) {
      side->paused = true;
      run(4s, 0);
      side->paused = false;
    }
    ASSERT_TRUE(a.endings.empty()) << "round " << i;
  }
}

TEST_F(CrowdedPeer, IsSoonKnownToHaveRestarted) {
  Side successor{2, "c", "key", false, ProviderLimits{}.packet_bytes, Settings{}.reorder_bytes, 8000};
  wire.run(a, successor, 2500ms);
  EXPECT_EQ(a.endings, std::vector{Errc::peer_restarted});
}

TEST_F(CrowdedPeer, IsGivenUpInTimeIfOnlyHeartbeatsPass) {
  wire.state = [](const Side&, Packet& packet) {
    return wire::is_heartbeat(packet) ? std::optional(20us) : std::nullopt;
  };
  a.send_to(b, 100);
  EXPECT_FALSE(wire.run(a, b, 7s, [&] { return !a.endings.empty(); }));
  EXPECT_TRUE(wire.run(a, b, 3s, [&] { return !a.endings.empty(); }));
}

}  // namespace
}  // namespace sennit::reliable::testing
