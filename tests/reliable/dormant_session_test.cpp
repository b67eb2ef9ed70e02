// One end gives a session up during a partition, while the other lies idle. Long after that, a packet of the old
// session reaches the idle one just as it begins to send.
#include "reliable/pair.hpp"
#include "wire/packet.hpp"

namespace sennit::reliable::testing {
namespace {

struct DormantSession : ::testing::Test {
  void SetUp() override {
    idle.keeps_backlog_at_lapse = true;
    record_packets(20us);
    idle.send_to(other, 100);
    wire.run(idle, other, 1s);
    ack = last_packet;

    record_packets(std::nullopt);
    other.send_to(idle, 100);
    wire.run(idle, other, 12s);  // The reset is then late, but younger than the peer timeout.
    ASSERT_EQ(other.endings, std::vector{Errc::peer_unreachable});
    reset = last_packet;
    wire.state = Wire().state;
  }

  /// From now on every packet takes `delay`, or is lost, and the last of `other`'s is kept.
  void record_packets(std::optional<Duration> delay) {
    wire.state = [this, delay](const Side& from, Packet& packet) {
      if (&from == &other && sennit::wire::belongs_to_session(packet)) last_packet = packet;
      return delay;
    };
  }

  void expect_delivery() {
    wire.run(idle, other, 1s);
    EXPECT_EQ(other.received, 100U);
    EXPECT_TRUE(idle.endings.empty());
  }

  Side idle{1, "a"}, other{2, "b"};
  Wire wire;
  Packet last_packet, ack, reset;
};

TEST_F(DormantSession, StaysOffTheShortPathAfterALateCopy) {
  idle.incoming.push_back(ack);
  wire.run(idle, other, 10us);
  idle.send_to(other, 100);
  expect_delivery();
}

TEST_F(DormantSession, LosesNoUnsentOperationToALateReset) {
  idle.send_to(other, 100);
  idle.incoming.push_back(reset);
  expect_delivery();
}

TEST_F(DormantSession, EndsAtAResetIfNothingWaits) {
  idle.incoming.push_back(reset);
  wire.run(idle, other, 1ms);
  EXPECT_EQ(idle.endings, std::vector{Errc::session_reset});
}

TEST_F(DormantSession, IgnoresAResetThatIsOlderThanThePeerTimeout) {
  wire.run(idle, other, 8s);
  idle.incoming.push_back(reset);
  wire.run(idle, other, 1ms);
  EXPECT_EQ(idle.statistics.dropped_too_old, 1U);
  idle.send_to(other, 100);
  expect_delivery();
}

TEST_F(DormantSession, StillFailsInTimeIfAResetWasThePeersLastWord) {
  record_packets(std::nullopt);
  idle.send_to(other, 100);
  idle.incoming.push_back(reset);
  EXPECT_TRUE(wire.run(idle, other, 10s, [&] { return !idle.endings.empty(); }));
}

// The paused side wakes to the probes of one that has since given up. Its answer is lost, as was the reset.
TEST(LongPause, OldProbesThatAreReadOnWakingDoNotKeepTheSessionAwake) {
  Side paused{1, "a"}, other{2, "b"}, nobody{1, "nobody"};
  paused.keeps_backlog_at_lapse = true;
  Wire wire;
  other.waiting = true;
  other.send_to(paused, 100);
  ASSERT_TRUE(wire.run(paused, other, 1s, [&] { return paused.received == 100; }));
  std::deque<Packet> socket;
  wire.state = [&](const Side& from, Packet& packet) {
    if (&from == &other && other.endings.empty()) socket.push_back(packet);
    return std::nullopt;
  };
  wire.run(nobody, other, 12s);
  ASSERT_EQ(other.endings, std::vector{Errc::peer_unreachable});
  paused.incoming = socket;
  wire.run(paused, other, 3500ms);

  wire.state = Wire().state;
  paused.send_to(other, 100);
  wire.run(paused, other, 1s);
  EXPECT_EQ(other.received, 100U);
  EXPECT_TRUE(paused.endings.empty());
}

TEST(ShrunkSession, BecomesDormantAsAnyOther) {
  Side idle{1, "a"}, other{2, "b"};
  idle.keeps_backlog_at_lapse = true;
  Wire wire;
  bool cut = false;
  wire.state = [&](const Side&, Packet& packet) {
    return cut || packet.size() > 1300 ? std::nullopt : std::optional<Duration>(20us);
  };
  idle.send_to(other, 10'000);
  ASSERT_TRUE(wire.run(idle, other, 5s, [&] { return idle.loans_back != 0 && idle.loans_out == 0; }));
  wire.run(idle, other, 100ms);

  cut = true;
  other.send_to(idle, 100);
  wire.run(idle, other, 12s);
  ASSERT_EQ(other.endings, std::vector{Errc::peer_unreachable});
  cut = false;
  wire.run(idle, other, 4s);

  idle.send_to(other, 100);
  wire.run(idle, other, 1s);
  EXPECT_EQ(other.received, 100U);
  EXPECT_TRUE(idle.endings.empty());
}

}  // namespace
}  // namespace sennit::reliable::testing
