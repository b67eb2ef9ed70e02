// Somebody without the key who takes a port that a peer's earlier incarnation had, and its present one has not.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "support/node.hpp"

namespace sennit::test {
namespace {

/// The same host on another network.
std::string second_adapter(const std::string& first) { return "127.64" + first.substr(first.find('.', 4)); }

void send_bulk(Node& from, Peer to, Node& receiver) {
  std::vector<std::byte> message(1 << 20), inbox(message.size());
  Request receive = receiver.endpoint.async_receive(kAnyPeer, 1, inbox);
  from.finish(from.endpoint.send(to, 1, message));
  receive.wait().check();
}

TEST(VacatedPort, IsSentNothingOfTheNextIncarnationsSession) {
  const Settings one_adapter = private_settings("udp");
  Settings two_adapters = one_adapter;
  two_adapters.interface += "," + second_adapter(one_adapter.interface);
  Node sender(two_adapters);
  std::optional<Node> receiver(std::in_place, two_adapters);
  const Address address = receiver->endpoint.address();
  const Peer peer = sender.peers.insert(address);
  for (int sent = 0; sender.endpoint.statistics().bytes_striped == 0; ++sent) {
    ASSERT_LT(sent, 10'000);
    send_bulk(sender, peer, *receiver);
  }
  receiver.reset();
  receiver.emplace(one_adapter, EndpointOptions{.address = address});
  sender.peers.restarted(peer, address).check();

  sockaddr_in vacated{.sin_family = AF_INET, .sin_port = htons(address.port)};
  std::memcpy(&vacated.sin_addr, &Address::parse(second_adapter(one_adapter.interface) + ":1")->ip[12], 4);
  const int stranger = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  ASSERT_EQ(bind(stranger, reinterpret_cast<const sockaddr*>(&vacated), sizeof vacated), 0);
  for (int sent = 0; sent < 20; ++sent) send_bulk(sender, peer, *receiver);
  char byte = 0;
  EXPECT_EQ(recv(stranger, &byte, 1, 0), -1);
  close(stranger);
}

}  // namespace
}  // namespace sennit::test
