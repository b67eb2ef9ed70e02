// More busy peers than there are open peer states.
#include <gtest/gtest.h>

#include "base/byte_order.hpp"
#include "messaging/records.hpp"
#include "scarce_memory.hpp"
#include "world.hpp"

namespace sennit::messaging::test {
namespace {

constexpr std::uint32_t kPeers = 10 * kMostExpandedPeers;

/// An empty message.
void arrive(Node& node, std::uint32_t peer, Tag tag) {
  std::array<std::byte, 1 + sizeof(MessageFields)> header;
  store(header.data(), RecordKind::message);
  store(header.data() + 1, MessageFields{peer, tag});
  node->record_arrived(PeerIndex{peer}, header, 0, {});
}

void receive_from_each(Node& node, Tag tag) {
  for (std::uint32_t peer = 0; peer < kPeers; ++peer) {
    ASSERT_TRUE(node->receive(PeerIndex{peer}, tag, {}, {.context = context(peer)}).ok());
  }
}

void expect_one_from_each(Node& node, Tag tag) {
  ASSERT_EQ(node.reports.size(), kPeers);
  for (std::uint32_t peer = 0; peer < kPeers; ++peer, node.reports.pop_front()) {
    const Report& report = node.reports.front();
    ASSERT_TRUE(report.status.ok() && report.tag == tag && report.context == context(peer) &&
                report.from == PeerIndex{peer});
  }
}

TEST(ManyPeers, ReceivesAndUnexpectedMessagesSurviveCompaction) {
  Node node({}, kPeers);
  receive_from_each(node, 1);
  for (std::uint32_t peer = 0; peer < kPeers; ++peer) arrive(node, peer, 2);
  for (std::uint32_t peer = 0; peer < kPeers; ++peer) ASSERT_TRUE(node->waiting_on(PeerIndex{peer}));
  for (std::uint32_t peer = 0; peer < kPeers; ++peer) arrive(node, peer, 1);
  expect_one_from_each(node, 1);
  receive_from_each(node, 2);
  expect_one_from_each(node, 2);
  for (std::uint32_t peer = 0; peer < kPeers; ++peer) ASSERT_NE(node->backlog(PeerIndex{peer}).bytes, 0U);
}

TEST(ManyPeers, APeerThatOnlyAReceiveNamesCostsLittleBeyondThatReceive) {
  Node node({}, kPeers);
  const std::uint64_t before = ScarceMemory::requested_bytes;
  with_scarce_memory([&] { receive_from_each(node, 1); });
  EXPECT_LT((ScarceMemory::requested_bytes - before) / kPeers, 128U + 128U);
}

TEST(ManyPeers, EveryReceiveEndsOnceEvenWithoutMemoryToExpandPeerStates) {
  Node node({}, kPeers);
  receive_from_each(node, 1);
  ASSERT_TRUE(node->receive(kAnySource, 1, {}, {}).ok());
  const ScarceMemory none(1, 1);
  with_scarce_memory([&] { return node->abandon(); });
  EXPECT_EQ(node.reports.size(), kPeers + 1);
  EXPECT_TRUE(node->settled());
}

}  // namespace
}  // namespace sennit::messaging::test
