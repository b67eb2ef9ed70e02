// Somebody on the sender's machine who captures the packets of a job that encrypts, and keeps looking at them. The
// kernel may give a packet socket the very pages that were sent, so their bytes must never change.
#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <linux/if_ether.h>
#include <sys/socket.h>

#include "support/netlab.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

constexpr std::size_t kBurstBytes = 16'000;

/// The first captured packet that is a whole burst, which stays in the socket.
std::string peek_at_burst(int capture) {
  std::string packet(1 << 16, 0);
  for (ssize_t size = 0; (size = recv(capture, packet.data(), packet.size(), MSG_PEEK)) >= 0;) {
    if (static_cast<std::size_t>(size) >= kBurstBytes) return packet.substr(0, size);
    recv(capture, nullptr, 0, 0);
  }
  return {};
}

TEST(Capture, APacketThatWasSentNeverShowsALaterMessage) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(1);
  Process host([&](const Channel& test) {
    lab.enter(0);
    std::system("ip link set lo mtu 1500");
    Settings settings = private_settings("udp");
    settings.encrypt = true;
    Node sender(settings), receiver(settings);
    const Peer to = sender.peers.insert(receiver.endpoint.address());
    const auto send_secret = [&] {
      const std::string secret(1 << 20, 's');
      std::string inbox(secret.size(), 0);
      Request receive = receiver.endpoint.async_receive(kAnyPeer, 1, inbox);
      sender.finish(sender.endpoint.send(to, 1, secret));
      receive.wait().check();
    };
    const int capture = socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, htons(ETH_P_IP));
    std::string captured;
    for (int tries = 0; tries < 100 && captured.empty(); ++tries) {
      send_secret();
      captured = peek_at_burst(capture);
    }
    for (int more = 0; more < 10; ++more) send_secret();
    test.put(!captured.empty());
    test.put(peek_at_burst(capture) == captured);
  });
  ASSERT_TRUE(host.channel().get<bool>()) << "no burst was captured";
  EXPECT_TRUE(host.channel().get<bool>());
}

}  // namespace
}  // namespace sennit::test
