#include "providers/shm/delivery_ack_hold.hpp"

#include <gtest/gtest.h>

namespace sennit::shm {
namespace {

using namespace std::chrono_literals;

/// Of 10,000 delivery ACKs, each followed by a post after `computing`, how many are held.
int acks_held(Duration computing) {
  DeliveryAckHold hold;
  Time now{};
  int held = 0;
  for (int message = 0; message < 10000; ++message) {
    held += hold.begin({.bytes = 6, .only_delivery_acks = true}, now) ? 1 : 0;
    now += computing;
    hold.end(Moment::posting);
    hold.polled(now);
  }
  return held;
}

TEST(DeliveryAckHold, HoldsForPromptReplies) { EXPECT_GT(acks_held(200ns), 9500); }

// Two ranks that exchange messages and then compute would otherwise take turns at computing.
TEST(DeliveryAckHold, DoesNotKeepAPeerWaitingWhileWeCompute) { EXPECT_LT(acks_held(100us), 100); }

}  // namespace
}  // namespace sennit::shm
