// What a peer that holds the key can say to the reliable layer's mechanisms, and what a recording can.
#include "reliable/congestion/receiver_credit.hpp"
#include "reliable/loss/loss_detector.hpp"
#include "reliable/pair.hpp"
#include "reliable/receive/reassembly.hpp"

namespace sennit::reliable::testing {
namespace {

TEST(Hostile, ARangeThatWrapsCannotAcknowledgeWhatWasNeverSent) {
  const wire::Offset just_below_zero = -wire::Offset{5};
  const std::vector<wire::Range> ranges{{just_below_zero + 2, 7}};
  const wire::AckFrame ack{.cumulative_ack = just_below_zero, .sack_blocks = ranges};
  Packet packet(wire::Header::kBytes + ack.size_bytes());
  wire::write_header(packet.data(), {.has_ack = true});
  wire::write_ack(&packet[wire::Header::kBytes], ack, 0);
  std::vector<wire::Range> storage;
  wire::SessionPacket parsed;
  EXPECT_FALSE(wire::parse(packet, {.outgoing = 100}, storage, parsed));
}

TEST(Hostile, AcknowledgingEveryOtherByteKeepsLittleState) {
  LossDetector loss_detector;
  loss_detector.sent({0, 1 << 24}, 1);
  std::vector<wire::Range> ranges(250);
  for (wire::Offset at = 1; at < 100'000;) {
    for (wire::Range& range : ranges) range = {at, at + 1}, at += 2;
    loss_detector.acknowledge({.sack_blocks = ranges, .echo = 2});
  }
  loss_detector.detect_lost(Time{}, 0s);
  std::size_t runs = 0;
  for (; loss_detector.has_losses(); ++runs) loss_detector.retransmitted(loss_detector.first_loss().size(), 3 + runs);
  EXPECT_LT(runs, 10'000U);
}

TEST(Hostile, APeerThatHoardsAllCreditDelaysOthersForOnlyASecond) {
  CongestionWindow cwnd(1472, 1 << 20);
  GrantScheduler grants(cwnd, 1448);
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

// Timestamps are short, so a recording that is two days old seems to come from the future.
TEST(Hostile, ReplayingVeryOldPacketsKeepsNoDeadPeerAlive) {
  Side a{1, "a", "key", true}, b{2, "b", "key", true};
  Wire wire;
  Packet recorded;
  wire.state = [&](const Side& from, Packet& packet) {
    if (&from == &b) recorded = packet;
    return 20us;
  };
  a.send_to(b, 100);
  wire.run(a, b, 50h);
  wire.state = [&](const Side&, Packet&) {
    a.incoming.push_back(recorded);
    return std::nullopt;
  };
  a.waiting = true;
  a.transport->watch(PeerIndex{0});
  EXPECT_TRUE(wire.run(a, b, 10s, [&] { return !a.endings.empty(); }));
}

}  // namespace
}  // namespace sennit::reliable::testing
