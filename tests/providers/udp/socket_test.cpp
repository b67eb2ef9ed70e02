#include "providers/udp/socket.hpp"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstdlib>
#include <functional>
#include <map>

#include "base/socket_address.hpp"
#include "providers/datagram/packets.hpp"
#include "providers/udp/udp_provider.hpp"
#include "sennit/status.hpp"

namespace sennit::test {
namespace {

/// It asks for so little room that it needs no spare sockets, so its wait descriptor is the socket that sends.
std::unique_ptr<DatagramProvider> provider_with_one_socket() {
  Settings settings = on_loopback();
  settings.socket_bytes = 208 << 10;
  return udp::make_provider(settings);
}

TEST(UdpSocket, PacketsFollowTheMtu) {
  Settings settings = on_loopback();
  EXPECT_EQ(udp::Socket(settings).limits().packet_bytes, 1472u);
  settings.mtu = 0;
  EXPECT_EQ(udp::Socket(settings).limits().packet_bytes, 8972u);
  settings.mtu = 300;
  EXPECT_THAT([&] { udp::Socket{settings}; }, testing::ThrowsMessage<Error>(testing::HasSubstr("SENNIT_MTU")));
}

TEST(UdpSocket, SegmentsBurstsItselfWhenKernelOffloadStopsWorking) {
  const auto sender = provider_with_one_socket(), receiver = udp::make_provider(on_loopback());
  // Without checksums the kernel refuses to segment, as it does on some adapters and tunnels.
  const int on = 1;
  ASSERT_EQ(::setsockopt(sender->wait_descriptor(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  for (int round = 0; round < 2; ++round) {
    const std::string text = random_text(20500, round);
    send_text(*sender, receiver->address(), text, 1000, 777);
    EXPECT_EQ(collect(*receiver, 21), cut(text, 1000));
  }
}

TEST(UdpSocket, ARefusalOfOffloadConcernsOnlyItsDestination) {
  Settings elsewhere = on_loopback();
  elsewhere.interface = "127.0.0.2";
  const auto sender = provider_with_one_socket(), refused = udp::make_provider(on_loopback()),
             other = udp::make_provider(elsewhere);
  const std::string text = random_text(20000);
  for (const int refuses : {1, 0}) {
    ASSERT_EQ(::setsockopt(sender->wait_descriptor(), SOL_SOCKET, SO_NO_CHECK, &refuses, sizeof refuses), 0);
    send_text(*sender, (refuses != 0 ? refused : other)->address(), text, 1000);
  }
  Arrival arrival;
  ASSERT_TRUE(becomes_readable(other->wait_descriptor(), kPacketPatience));
  ASSERT_EQ(other->receive({&arrival, 1}), 1U);
  EXPECT_EQ(arrival.bytes.size(), text.size());
}

TEST(UdpSocket, AnotherUserCannotBindThePortWhileASecondSocketIsOpened) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root, to become another user";
  const udp::Socket socket(on_loopback());
  std::atomic<bool> done = false;
  std::jthread thief([&] {
    ::syscall(SYS_setresuid, 65534, 65534, 65534);  // The system call changes only this thread.
    const FileDescriptor own(::socket(AF_INET, SOCK_DGRAM, 0));
    const auto wanted = SocketAddress::from(socket.address());
    const int on = 1;
    for (const int option : {SO_REUSEADDR, SO_REUSEPORT}) ::setsockopt(own.get(), SOL_SOCKET, option, &on, sizeof on);
    while (!done) ASSERT_NE(::bind(own.get(), &wanted.generic, wanted.size()), 0);
  });
  for (int round = 0; round < 20'000 && !HasFailure(); ++round) EXPECT_TRUE(socket.open_on_same_port());
  done = true;
}

// A witness stands in for a socket on the wildcard address, where any other with the same port would be in its way.
TEST(UdpSocket, PicksNoPortThatIsInUseAtAnotherAddressOfTheMachine) {
  Settings elsewhere = on_loopback();
  elsewhere.interface = "127.0.0.9";
  std::set<std::uint16_t> in_use;
  std::vector<std::pair<std::unique_ptr<udp::Socket>, FileDescriptor>> holders;
  while (holders.size() < 300) {  // Endpoints have even ports, and flows odd ones.
    auto socket = std::make_unique<udp::Socket>(elsewhere);
    FileDescriptor flow = socket->open_flow();
    SocketAddress bound{};
    socklen_t size = sizeof bound;
    ASSERT_EQ(::getsockname(flow.get(), &bound.generic, &size), 0);
    in_use.insert({socket->address().port, to_address(bound.generic).port});
    holders.emplace_back(std::move(socket), std::move(flow));
  }
  for (int round = 0; round < 1000; ++round) {
    const udp::Socket socket(on_loopback());
    ASSERT_FALSE(in_use.contains(socket.address().port));
    SocketAddress flow{};
    socklen_t size = sizeof flow;
    ASSERT_EQ(::getsockname(socket.open_flow().get(), &flow.generic, &size), 0);
    ASSERT_FALSE(in_use.contains(to_address(flow.generic).port));
  }
}

TEST(UdpSocket, AFlowNeverDrawsThePortOfAnEndpointThatHasGone) {
  std::set<std::uint16_t> gone;
  for (int i = 0; i < 1000; ++i) gone.insert(udp::Socket(on_loopback()).address().port);
  const udp::Socket socket(on_loopback());
  for (int i = 0; i < 1000; ++i) {
    SocketAddress flow{};
    socklen_t size = sizeof flow;
    ASSERT_EQ(::getsockname(socket.open_flow().get(), &flow.generic, &size), 0);
    ASSERT_FALSE(gone.contains(to_address(flow.generic).port));
  }
}

TEST(UdpSocket, ARestartedEndpointGetsItsPortAndAllItsPacketsThoughAFlowHasTakenIt) {
  for (const char* interface : {"127.0.0.1", "::1"}) {
    if (std::ranges::none_of(list_interfaces(), [&](auto& each) { return host_text(each.address) == interface; }))
      continue;
    Settings settings = on_loopback();
    settings.interface = interface;
    const Settings anywhere = settings;
    const udp::Socket neighbour(anywhere);
    const FileDescriptor flow = neighbour.open_flow();
    SocketAddress taken{};
    socklen_t size = sizeof taken;
    ASSERT_EQ(::getsockname(flow.get(), &taken.generic, &size), 0);
    settings.port = to_address(taken.generic).port;
    for (int life = 0; life < 2; ++life) {
      const auto restarted = udp::make_provider(settings);
      EXPECT_THROW(udp::Socket{settings}, Error);
      for (int sender = 0; sender < 20; ++sender)
        send_text(*udp::make_provider(anywhere), restarted->address(), "hello", 1000);
      EXPECT_EQ(collect(*restarted, 20).size(), 20U) << interface;
    }
  }
}

TEST(UdpSocket, NeverFragmentsAndReportsANarrowPath) {
  std::thread([] {
    if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs root, for a network namespace";
    ASSERT_EQ(std::system("ip link set lo up && ip route add local 127.0.0.9 dev lo table local mtu lock 1000"), 0);
    Settings narrow = on_loopback();
    narrow.interface = "127.0.0.9";
    const auto sender = udp::make_provider(on_loopback()), receiver = udp::make_provider(narrow);
    EXPECT_EQ(sender->path_packet_bytes(receiver->address()), 972u);
    EXPECT_EQ(sender->path_packet_bytes(sender->address()), 1472u);

    const std::string fits = random_text(972 * 3);
    send_text(*sender, receiver->address(), random_text(973 * 3), 973);
    send_text(*sender, receiver->address(), random_text(973), 973);
    send_text(*sender, receiver->address(), fits, 972);
    EXPECT_EQ(collect(*receiver, 3), cut(fits, 972));
  }).join();
}

/// Sends ten bursts of ten packets, and one last packet, through a slow device whose queue holds `limit`.
void send_through_a_small_queue(const std::string& limit, const std::function<void(DatagramProvider&)>& check) {
  std::thread([&] {
    if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs root, for a network namespace";
    const std::string shape = "ip link set lo up && tc qdisc add dev lo root tbf rate 20mbit burst 20kb limit " + limit;
    if (std::system(shape.c_str()) != 0) GTEST_SKIP() << "needs the kernel's token bucket filter";
    const auto sender = udp::make_provider(on_loopback()), receiver = udp::make_provider(on_loopback());
    for (int burst = 0; burst < 10; ++burst) send_text(*sender, receiver->address(), random_text(10'000), 1000);
    send_text(*sender, receiver->address(), "the end", 1000);
    check(*receiver);
  }).join();
}

std::vector<std::string> collect_to_the_end(DatagramProvider& receiver) {
  return collect_until(receiver, [](const auto& packets) { return !packets.empty() && packets.back() == "the end"; });
}

TEST(UdpSocket, DoesNotCountABurstThatTheDeviceDroppedAsSent) {
  send_through_a_small_queue("25kb", [](auto& receiver) { EXPECT_EQ(collect_to_the_end(receiver).size(), 101U); });
}

TEST(UdpSocket, IsNotHeldUpForGoodByABurstThatTheDeviceNeverTakes) {
  send_through_a_small_queue("5kb", [](auto& receiver) { EXPECT_EQ(collect_to_the_end(receiver).size(), 1U); });
}

}  // namespace
}  // namespace sennit::test
