#include "providers/udp/spare_sockets.hpp"

#include <gmock/gmock.h>
#include <sys/un.h>

#include <set>

#include "providers/datagram/packets.hpp"
#include "providers/udp/arrival_reader.hpp"
#include "providers/udp/udp_provider.hpp"
#include "providers/udp/vacant_port.hpp"
#include "sennit/status.hpp"

namespace sennit::test {
namespace {

constexpr std::size_t kOneBuffer = 64 << 10;

/// A socket whose kernel seems to give it a sixteenth of what it wants.
class SpareSockets : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    if (std::ranges::none_of(list_interfaces(), [](auto& each) { return host_text(each.address) == GetParam(); }))
      GTEST_SKIP() << "this machine lacks the address";
    settings.interface = GetParam();
    sender = udp::make_provider(settings);
    settings.socket_bytes = kOneBuffer;
    socket.emplace(settings).add_room(16 * kOneBuffer);
    ASSERT_EQ(socket->spares().all().size(), udp::kMostSpareSockets);
    reader.emplace(*socket);
  }

  std::vector<Arrival> read() {
    std::vector<Arrival> arrivals(udp::ArrivalReader::kBatch);
    arrivals.resize(becomes_readable(socket->wait_descriptor(), kPacketPatience) ? reader->read(space, arrivals) : 0);
    return arrivals;
  }
  /// The kernel begins to stamp packets a little after the machine's first socket has asked for it.
  void await_stamps() {
    for (bool stamped = false; !stamped;) {
      send_text(*sender, socket->address(), "first", 1000);
      const Time sent_by = now() + std::chrono::milliseconds(1);
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      stamped = read().at(0).at.value_or(kNever) < sent_by;
    }
  }

  Settings settings = on_loopback();
  std::unique_ptr<DatagramProvider> sender;
  std::optional<udp::Socket> socket;
  std::optional<udp::ArrivalReader> reader;
  std::vector<std::byte> space = std::vector<std::byte>(udp::ArrivalReader::kBatch * udp::kLargestArrival);
};

TEST_P(SpareSockets, HoldWhatTheyClaimAndGiveItBackInOrder) {
  await_stamps();
  const FileDescriptor second = socket->open_on_same_port();
  ASSERT_TRUE(second);
  ASSERT_GT(socket->limits().receive_bytes, 4 * kOneBuffer);
  const std::vector<std::string> sent = cut(random_text(socket->limits().receive_bytes), 1400);
  for (const std::string& packet : sent) send_text(*sender, socket->address(), packet, 1400);
  ASSERT_EQ(socket->drops(), 0U);

  std::vector<std::string> got;
  while (got.size() < sent.size()) {
    const std::vector<Arrival> arrivals = read();
    ASSERT_FALSE(arrivals.empty());
    for (const Arrival& arrival : arrivals) got.push_back(packets_of(arrival).at(0));
  }
  EXPECT_TRUE(got == sent);
  EXPECT_FALSE(becomes_readable(socket->wait_descriptor(), {}));
}

TEST_P(SpareSockets, KeepASendersSmallPacketsWhereTheReaderExpectsThem) {
  std::set<int> used;
  for (int senders = 0; senders < 64; ++senders) {
    sender = udp::make_provider(settings);
    send_text(*sender, socket->address(), "reply", 1000);
    const int expected = *used.insert(socket->spares().socket_for(sender->address())).first;
    ASSERT_TRUE(becomes_readable(expected, kPacketPatience));
    reader->expect_from(sender->address());
    std::array<Arrival, 1> arrival;
    ASSERT_EQ(becomes_readable(socket->wait_descriptor(), kPacketPatience) ? reader->read(space, arrival) : 0, 1U);
    EXPECT_EQ(arrival[0].from, sender->address());
    EXPECT_EQ(reader->read(space, arrival), 0U);
  }
  EXPECT_GE(used.size(), udp::kMostSpareSockets / 2) << "a hub's requests need the room of many";
}

TEST_P(SpareSockets, ReportBouncesWhicheverOfThemGetsTheMessage) {
  for (int round = 0; round < 20; ++round) {
    const Address closed = udp::Socket(settings).address();
    const SocketAddress to = SocketAddress::from(closed);
    ASSERT_EQ(::sendto(socket->descriptor(), "knock", 5, 0, &to.generic, to.size()), 5);
    const std::vector<Arrival> arrivals = read();
    ASSERT_EQ(arrivals.size(), 1U);
    EXPECT_TRUE(arrivals[0].bounced);
    EXPECT_EQ(arrivals[0].from, closed);
  }
}

TEST_P(SpareSockets, KeepOtherEndpointsAndWitnessesOffTheAddressUntilTheyClose) {
  const Address address = socket->address();
  settings.port = address.port;
  EXPECT_THROW(udp::Socket{settings}, Error);
  EXPECT_FALSE(udp::VacantPort::Finder().try_to_take(address));
  reader.reset();
  socket.reset();

  const std::optional<udp::VacantPort> stand_in = udp::VacantPort::Finder().try_to_take(address);
  ASSERT_TRUE(stand_in);
  socket.emplace(settings).add_room(16 * kOneBuffer);
  EXPECT_EQ(socket->spares().all().size(), udp::kMostSpareSockets) << "after a restart";
  reader.emplace(*socket);
  for (int round = 0; round < 50; ++round) {
    send_text(*sender, address, "hello", 1000);
    ASSERT_EQ(read().size(), 1U);
  }
}

// Anybody may send to it, and a descriptor that waited there could block our close.
TEST_P(SpareSockets, TheLockOfTheirAddressTakesNoMessage) {
  sockaddr_un name{.sun_family = AF_UNIX};
  std::ranges::copy("sennit-bind-" + socket->address().to_string(), &name.sun_path[1]);
  const FileDescriptor caller(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(::connect(caller.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
  EXPECT_LT(::send(caller.get(), "x", 1, MSG_NOSIGNAL), 0);
}

INSTANTIATE_TEST_SUITE_P(, SpareSockets, testing::Values("127.0.0.1", "::1"),
                         [](const auto& info) { return info.index == 0 ? "ipv4" : "ipv6"; });

TEST(UdpSocket, HasNoSparesWhereTheKernelGivesWhatIsAsked) {
  Settings settings = on_loopback();
  settings.socket_bytes = kOneBuffer;
  udp::Socket socket(settings);
  socket.add_room(kOneBuffer);
  EXPECT_EQ(socket.wait_descriptor(), socket.descriptor());
}

}  // namespace
}  // namespace sennit::test
