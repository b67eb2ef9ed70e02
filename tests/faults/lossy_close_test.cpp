// The last acknowledgement is as likely to be lost as any other, and nobody is left to repeat it unless close lingers.
#include <deque>

#include "faults/scene.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

constexpr int kPairs = 20, kRoundsEach = 50;

void play_rounds(const Team& team, const Settings& settings) {
  for (int round = 0; round < kRoundsEach; ++round) {
    Node node(settings);
    node.peers.insert(team.all_gather(node.endpoint.address())[1 - team.rank()]);
    const Buffer message = pattern(round % 5 == 0 ? 20'000 : 100, round);
    Buffer buffer(message.size());
    node.endpoint.send(kOther, 1, message).check();
    node.endpoint.receive(kOther, 1, buffer).check();
    node.finish(2);
    const CloseReport report = node.endpoint.close();
    EXPECT_TRUE(buffer == message);
    EXPECT_EQ(report.canceled, 0U);
    EXPECT_EQ(report.unconfirmed_peers, 0U);
    while (const auto event = node.endpoint.next_event()) {
      EXPECT_EQ(event->kind, PeerEvent::Kind::closed) << event->describe();
    }
  }
}

TEST(LossyClose, AThousandRoundsOfSendReceiveAndCloseAtThirtyPercentLoss) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(2, "wire");
  lab.run("loss 30");
  Settings settings = private_settings("shm,udp");
  settings.interface = "eth0";
  std::deque<Process> pairs;
  for (int pair = 0; pair < kPairs; ++pair) {
    pairs.emplace_back([&](const Channel&) {
      Team::run(2, [&](const Team& team) {
        lab.enter(team.rank());
        play_rounds(team, settings);
      });
    });
  }
  for (Process& pair : pairs) pair.join();
}

}  // namespace
}  // namespace sennit::test
