// What a peer that holds the key can say to the reliable layer's mechanisms, and what a recording can.
#include "reliable/grants.hpp"
#include "reliable/loss_recovery.hpp"
#include "reliable/pair.hpp"
#include "reliable/reassembly.hpp"

namespace sennit::reliable::testing {
namespace {

TEST(Hostile, ARangeThatWrapsCannotAcknowledgeWhatWasNeverSent) {
  const wire::Offset just_below_zero = -wire::Offset{5};
  const std::vector<wire::Range> ranges{{just_below_zero + 2, 7}};
  const wire::Control control{.received = just_below_zero, .ranges = ranges};
  Packet packet(wire::Header::kBytes + control.size_bytes());
  wire::write_header(packet.data(), {.has_control = true});
  wire::write_control(&packet[wire::Header::kBytes], control, 0);
  std::vector<wire::Range> storage;
  wire::SessionPacket parsed;
  EXPECT_FALSE(wire::parse(packet, {.outgoing = 100}, storage, parsed));
}

TEST(Hostile, AcknowledgingEveryOtherByteKeepsLittleState) {
  LossRecovery recovery;
  recovery.sent({0, 1 << 24}, 1);
  std::vector<wire::Range> ranges(250);
  for (wire::Offset at = 1; at < 100'000;) {
    for (wire::Range& range : ranges) range = {at, at + 1}, at += 2;
    recovery.acknowledge({.ranges = ranges, .echo = 2});
  }
  recovery.judge_suspects(Time{}, 0s);
  std::size_t runs = 0;
  for (; recovery.has_losses(); ++runs) recovery.repaired(recovery.first_loss().size(), 3 + runs);
  EXPECT_LT(runs, 10'000U);
}

TEST(Hostile, AClaimToTheWholeBudgetHoldsOthersUpForOnlyASecond) {
  Congestion congestion(1472, 1 << 20);
  Grants grants(congestion, 1448);
  Credit hog{.limit = kMaxWindow, .demand = kMaxWindow, .ceiling = kMaxWindow};
  Credit honest{.demand = 1 << 20, .ceiling = kMaxWindow};
  const Time start{1h};
  Time now = start;
  for (; honest.arrived < honest.demand && now < start + 10s; now += 1ms) {
    ++hog.arrived;
    grants.update(hog);
    honest.arrived = std::min(honest.limit, honest.demand);
    grants.update(honest);
    grants.grant_next(now);
  }
  EXPECT_LT(now - start, 2s);
}

// Stamps are short, so a recording that is two days old seems to come from the future.
TEST(Hostile, AVeryOldRecordingKeepsNoDeadPeerAlive) {
  Side a{1, "a", "key", true}, b{2, "b", "key", true};
  Wire wire;
  Packet recorded;
  wire.fate = [&](const Side& from, Packet& packet) {
    if (&from == &b) recorded = packet;
    return 20us;
  };
  a.send_to(b, 100);
  wire.run(a, b, 50h);
  wire.fate = [&](const Side&, Packet&) {
    a.incoming.push_back(recorded);
    return std::nullopt;
  };
  a.waiting = true;
  a.transport->watch(PeerIndex{0});
  EXPECT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); }));
}

}  // namespace
}  // namespace sennit::reliable::testing
