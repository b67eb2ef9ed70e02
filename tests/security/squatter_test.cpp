// Somebody without the key who sits at an address while its owner is away, and so hears what is sent there.
#include "base/random.hpp"
#include "base/socket_address.hpp"
#include "providers/shm/local_socket.hpp"
#include "security/victim.hpp"
#include "wire/hello.hpp"
#include "wire/session_packet.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// Draws a hello from the dead process's peer, which shows both nonces, and sends a FIN under every id that follows.
void speak_for_the_dead(const Address& dead, const Address& mourner, const Channel& test) {
  const FileDescriptor port(socket(AF_INET, SOCK_DGRAM, 0));
  const auto here = SocketAddress::from(dead), there = SocketAddress::from(mourner);
  ASSERT_EQ(bind(port.get(), &here.generic, here.size()), 0);
  const auto send = [&](ConstBytes packet) {
    sendto(port.get(), packet.data(), packet.size(), 0, &there.generic, there.size());
  };
  test.put();
  std::array<std::byte, 2048> heard;
  ConstBytes hello;
  while (hello.empty()) {
    const ssize_t size = recv(port.get(), heard.data(), heard.size(), 0);
    ASSERT_GT(size, 0);
    Bytes packet = std::span(heard).first(size);
    if (wire::kind_of(packet) == wire::Kind::hello) hello = packet;
    if (wire::kind_of(packet) == wire::Kind::session) hello = wire::detach_hello(packet);
    if (hello.empty()) send(wire::make_rejection(wire::Kind::stateless_reset, wire::id_of(packet)));
  }
  const std::uint64_t nonce = wire::id_of(hello), echo = load<std::uint64_t>(&hello[wire::kPrefixBytes]);
  for (const std::uint64_t id : {nonce, echo, nonce ^ (mix(echo) >> 24 << 24)}) {
    std::array<std::byte, wire::Header::kBytes + wire::AckFrame::kFixedBytes> fin{};
    wire::write_header(fin.data(), {.session_id = id, .has_ack = true});
    wire::write_ack(&fin[wire::Header::kBytes], {.ack_request = wire::AckRequest::fin}, 0);
    wire::add_checksum(fin);
    send(fin);
  }
  test.get();  // Once it leaves the port, the machine truthfully reports that nobody is there.
}

TEST(Squatter, CannotTakeOverADeadPeersSessionByBindingItsPort) {
  Settings settings = private_settings("udp");
  settings.peer_timeout = 3s;
  Process to_be_killed([&](const Channel& test) {
    Node node(settings);
    node.endpoint.receive(kAnyPeer, 0, {}).check();
    test.put(node.endpoint.address());
    test.get();
  });
  const auto dead = to_be_killed.channel().get<Address>();
  Process mourner([&](const Channel& test) {
    Node node(settings);
    const Peer peer = node.peers.insert(dead);
    node.finish(node.endpoint.send(peer, 0, {}));
    test.put(node.endpoint.address());
    test.get();
    EXPECT_EQ(node.outcome(node.endpoint.send(peer, 0, {})), Errc::peer_unreachable);
    EXPECT_EQ(node.endpoint.statistics().dropped_no_session, 3U);
  });
  const auto address = mourner.channel().get<Address>();
  to_be_killed.kill();
  Process squatter([&](const Channel& test) { speak_for_the_dead(dead, address, test); });
  squatter.channel().get();
  mourner.channel().put();
  mourner.join();
  squatter.channel().put();
  squatter.join();
}

/// Takes a call meant for `address`, makes way for its owner, and passes the hellos on. Returns the memory it got.
std::size_t relay_a_call(const Address& address, const Channel& test) {
  const auto name = shm::SocketName::listener(address);
  FileDescriptor listener = shm::bind_local_socket(SOCK_SEQPACKET, name);
  EXPECT_EQ(listen(listener.get(), 8), 0);
  test.put();
  std::vector<std::byte> connecting(1000);
  std::array<FileDescriptor, 2> lines;
  ssize_t size = 0;
  while (size <= 0) {  // Some connections only ask who is there.
    lines[0] = FileDescriptor(accept(listener.get(), nullptr, nullptr));
    size = recv(lines[0].get(), connecting.data(), connecting.size(), MSG_PEEK);
  }
  connecting.resize(size);
  listener = {};
  test.put();
  test.get();
  lines[1] = FileDescriptor(socket(AF_UNIX, SOCK_SEQPACKET, 0));
  EXPECT_EQ(connect(lines[1].get(), name.get(), name.size()), 0);
  std::vector<FileDescriptor> files;
  for (std::size_t turn = 0; turn < 3; ++turn) {
    shm::receive_with_files(lines[turn % 2], connecting, files);
    shm::send_with_files(lines[1 - turn % 2], connecting, {});
  }
  return files.size();
}

TEST(Squatter, CannotObtainSharedMemoryByRelayingALocalHandshake) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root, to become another user";
  const Settings settings = private_settings("shm");
  const Address address = Address::parse(settings.interface + ":4000").value();
  Process squatter([&](const Channel& test) {
    ASSERT_EQ(setuid(kNobody), 0);
    EXPECT_EQ(relay_a_call(address, test), 0U);
  });
  squatter.channel().get();
  const Process caller([&](const Channel& test) {
    Node node(settings);
    node.endpoint.send(node.peers.insert(address), 0, {}).check();
    test.get();
  });
  squatter.channel().get();
  const Process owner([&](const Channel& test) {
    const Node node(settings, {address});
    test.put();
    test.get();
  });
  owner.channel().get();
  squatter.channel().put();
  squatter.join();
}

}  // namespace
}  // namespace sennit::test
