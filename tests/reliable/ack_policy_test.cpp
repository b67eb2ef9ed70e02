#include "reliable/loss/ack_policy.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using namespace std::chrono_literals;
using wire::AckRequest;

TEST(AckPolicy, UnderLossASmallPacketRequestsTheLeastUrgentAckThatSuffices) {
  Statistics statistics;
  NetworkEstimates network{PacketClock(statistics)};
  const auto lone = [&](TurnEnd turn) {
    turn.has_data = turn.lone_packet = true;
    return ack_request_under_loss(turn, network);
  };
  EXPECT_EQ(ack_request_under_loss({}, network), AckRequest::nothing);
  EXPECT_EQ(ack_request_under_loss({.has_data = true, .peer_times_it = true}, network), AckRequest::ack_soon);
  EXPECT_EQ(lone({}), AckRequest::ack_shortly);
  EXPECT_EQ(lone({.draws_response = true}), AckRequest::ack_soon);
  EXPECT_EQ(lone({.deferrable = true}), AckRequest::nothing);
  EXPECT_EQ(lone({.peer_times_it = true}), AckRequest::nothing);
  network.set_random_loss(0.3);
  EXPECT_EQ(lone({.peer_times_it = true}), AckRequest::ack_soon);
}

TEST(AckPolicy, SchedulingAnotherAckNeverPostponesTheDeadline) {
  const Time start{1s};
  AckSchedule acks;
  acks.schedule(AckUrgency::delayed, start);
  acks.schedule(AckUrgency::shortly, start + 10us);
  acks.schedule(AckUrgency::shortly, start + 20us);
  EXPECT_EQ(acks.deadline(), start + 10us + wire::kShortAckDelay);
  acks.run_timer(acks.deadline());
  EXPECT_EQ(acks.urgency(), AckUrgency::soon);
}

TEST(AckPolicy, ThePeersProbeTimerCoversOnlyOurFirstPromptReply) {
  const Time start{1s};
  AckSchedule acks;
  acks.peer_started_timer(start);
  EXPECT_TRUE(acks.peer_times_next_packet(start + 5us));
  EXPECT_FALSE(acks.peer_times_next_packet(start + 1ms));
  acks.sent();
  EXPECT_FALSE(acks.peer_times_next_packet(start + 5us));
}

}  // namespace
}  // namespace sennit::reliable
