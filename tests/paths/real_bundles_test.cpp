// Bundles between whole endpoints, over real sockets and shared memory. Two loopback addresses stand for two machines.
#include <gtest/gtest.h>

#include <list>

#include "support/memory.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

class RealBundles : public testing::TestWithParam<const char*> {
 protected:
  RealBundles() {
    Settings elsewhere = settings;
    elsewhere.interface.replace(0, 5, "127.");  // 127.128.x.y becomes 127.28.x.y.
    for (int number = 0; number < 5; ++number) receivers.emplace_back(elsewhere);
  }

  /// Sends each receiver a message of its own, and checks every byte.
  void scatter(std::size_t bytes) {
    std::vector<std::vector<std::byte>> buffers(receivers.size(), std::vector<std::byte>(bytes));
    const std::uint64_t first = sent;
    for (Node& receiver : receivers) {
      ASSERT_EQ(receiver.endpoint.receive(kAnyPeer, 0, buffers[sent - first]), Errc::ok);
      const Peer peer = sender.peers.insert(receiver.endpoint.address());
      ASSERT_EQ(sender.endpoint.send(peer, 0, stream_bytes(sent++, bytes), {.more = true}), Errc::ok);
    }
    std::size_t left = 2 * receivers.size();
    const auto poll = [&](Node& node) {
      Completion completion;
      if (node.queue.poll({&completion, 1}) == 0) return;
      EXPECT_EQ(completion.status, Errc::ok);
      --left;
    };
    for (const auto end = std::chrono::steady_clock::now() + kPatience; left != 0;) {
      ASSERT_LT(std::chrono::steady_clock::now(), end);
      poll(sender);
      for (Node& receiver : receivers) poll(receiver);
    }
    for (std::size_t i = 0; i < buffers.size(); ++i)
      EXPECT_TRUE(std::ranges::equal(buffers[i], stream_bytes(first + i, bytes)));
  }

  /// How many packets the receivers have put in inboxes.
  std::uint64_t posted() {
    std::uint64_t total = 0;
    for (Node& receiver : receivers) {
      const Statistics statistics = receiver.endpoint.statistics();
      total += statistics.packets_handed_on - statistics.packets_sent_on;
    }
    return total;
  }

  const Settings settings = private_settings(GetParam());
  Node sender{settings};
  std::list<Node> receivers;
  std::uint64_t sent = 0;
};

TEST_P(RealBundles, CarryEveryByteWhileTheirCarriersLeaveOneByOne) {
  const auto end = std::chrono::steady_clock::now() + kPatience;
  for (; receivers.size() >= 2; receivers.pop_front()) {
    for (const std::uint64_t before = posted(); posted() < before + 30;) {
      ASSERT_NO_FATAL_FAILURE(scatter(1 + sent * 131 % 9000));
      ASSERT_LT(std::chrono::steady_clock::now(), end);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Over, RealBundles, testing::Values("udp", "direct"));

}  // namespace
}  // namespace sennit::test
