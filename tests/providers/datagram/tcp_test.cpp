#include <gtest/gtest.h>

#include "base/file_descriptor.hpp"
#include "base/socket_address.hpp"
#include "providers/datagram/packets.hpp"
#include "providers/tcp/tcp_provider.hpp"

namespace sennit::test {
namespace {

using Packets = std::vector<std::string>;

constexpr std::ptrdiff_t kConnections = 4;

std::unique_ptr<DatagramProvider> open_tcp(const char* key = "a key") {
  Settings settings = on_loopback();
  settings.key = key;
  settings.tcp_connections = kConnections;
  return tcp::make_provider(settings);
}

Address source_of_next(DatagramProvider& receiver) {
  Arrival arrival;
  while (receiver.receive({&arrival, 1}) == 0 && becomes_readable(receiver.wait_descriptor(), kPacketPatience))
    continue;
  return arrival.from;
}

TEST(Tcp, ReachesMorePeersThanItKeepsConnections) {
  const auto hub = open_tcp();
  const std::ptrdiff_t before = open_descriptors();
  std::vector<std::unique_ptr<DatagramProvider>> peers(5 * kConnections);
  for (auto& peer : peers) {
    peer = open_tcp();
    send_text(*hub, peer->address(), "call", 512);
    EXPECT_EQ(collect(*peer, 1), Packets{"call"});
  }
  for (auto& peer : peers) {
    Arrival none;
    EXPECT_EQ(peer->receive({&none, 1}), 0U);  // It finds its connection closed.
    send_text(*peer, hub->address(), "answer", 512);
    EXPECT_EQ(source_of_next(*hub), peer->address());
  }
  peers.clear();
  EXPECT_LE(open_descriptors() - before, kConnections);
}

TEST(Tcp, OnlyACallerWithTheKeyIsKnownByThePortThatItNames) {
  const auto receiver = open_tcp(), member = open_tcp(), stranger = open_tcp("another key");
  send_text(*stranger, receiver->address(), "hello", 512);
  EXPECT_NE(source_of_next(*receiver), stranger->address());
  send_text(*member, receiver->address(), "hello", 512);
  EXPECT_EQ(source_of_next(*receiver), member->address());
}

TEST(Tcp, CallersThatAreSilentOrSendRubbishKeepNobodyOut) {
  const auto receiver = open_tcp(), member = open_tcp();
  const SocketAddress listener = SocketAddress::from(receiver->address());
  std::vector<FileDescriptor> callers;
  for (std::size_t size = 0; size < 50; ++size) {
    const int caller = callers.emplace_back(::socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(::connect(caller, &listener.generic, listener.size()), 0);
    ASSERT_EQ(::write(caller, random_text(size, size).data(), size), static_cast<ssize_t>(size));
  }
  send_text(*member, receiver->address(), "hello", 512);
  EXPECT_EQ(collect(*receiver, 1), Packets{"hello"});
}

}  // namespace
}  // namespace sennit::test
