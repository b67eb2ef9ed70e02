// Descriptors whose close blocks, sent to each socket of an endpoint. A test that fails here hangs for an hour.
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <list>

#include "providers/shm/background_close.hpp"
#include "providers/shm/doorbell.hpp"
#include "providers/shm/local_socket.hpp"
#include "providers/shm/station.hpp"
#include "support/descriptors.hpp"

namespace sennit::shm {
namespace {

/// A descriptor whose last close blocks until the trap is destroyed.
class Trap {
 public:
  Trap() {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* name = reinterpret_cast<sockaddr*>(&address);
    const int small = 4096;
    setsockopt(listener.get(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small);
    EXPECT_TRUE(bind(listener.get(), name, size) == 0 && listen(listener.get(), 1) == 0 &&
                getsockname(listener.get(), name, &size) == 0);
    const FileDescriptor lingering(socket(AF_INET, SOCK_STREAM, 0));
    setsockopt(lingering.get(), SOL_SOCKET, SO_SNDBUF, &small, sizeof small);
    EXPECT_EQ(connect(lingering.get(), name, size), 0);
    reader_ = FileDescriptor(accept(listener.get(), nullptr, nullptr));
    const std::array<char, 4096> filler{};
    while (send(lingering.get(), filler.data(), filler.size(), MSG_DONTWAIT) > 0) continue;
    const linger hour{1, 3600};
    setsockopt(lingering.get(), SOL_SOCKET, SO_LINGER, &hour, sizeof hour);
    // It travels inside a socket pair, so that whoever closes that holds its last reference.
    int pair[2];
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair), 0);
    bait_ = FileDescriptor(pair[1]);
    EXPECT_TRUE(send_with_files(FileDescriptor(pair[0]), {}, std::array{lingering.get()}));
  }

  /// Returns false if the kernel refused the descriptor, which then stays ours.
  bool send_over(const FileDescriptor& socket, ConstBytes message) {
    if (!send_with_files(socket, message, std::array{bait_.get()})) return false;
    bait_ = {};
    return true;
  }
  FileDescriptor take() { return std::move(bait_); }

 private:
  FileDescriptor bait_;
  FileDescriptor reader_;  ///< Closed first, which resets the connection.
};

FileDescriptor connect_to(const SocketName& name, int type) {
  FileDescriptor socket = open_local_socket(type);
  EXPECT_EQ(connect(socket.get(), name.get(), name.size()), 0);
  return socket;
}

TEST(LingeringDescriptor, SentToTheListenerBlocksNeitherProgressNorClosing) {
  std::list<Trap> traps;
  std::vector<FileDescriptor> connections;
  Station a, b;
  for (const bool then_step : {true, false}) {
    connections.push_back(connect_to(SocketName::listener(b.address()), SOCK_SEQPACKET));
    traps.emplace_back().send_over(connections.back(), bytes_of("x"));
    EXPECT_TRUE(!then_step || delivers(a, b, 100));
  }
}

// Whoever has held an address before its owner has seen a valid hello, after which any kernel lets descriptors pass.
TEST(LingeringDescriptor, SentAfterARecordedHelloBlocksNothing) {
  std::list<Trap> traps;
  const Address address = fresh_address();
  std::vector<std::byte> hello(512);
  {
    Station caller;
    const FileDescriptor squatter = bind_local_socket(SOCK_SEQPACKET, SocketName::listener(address));
    ASSERT_EQ(listen(squatter.get(), 1), 0);
    caller.send(address, 1);
    FileDescriptor call;
    ASSERT_TRUE(
        run_until({&caller}, [&] { return bool(call = FileDescriptor(accept(squatter.get(), nullptr, nullptr))); }));
    hello.resize(recv(call.get(), hello.data(), hello.size(), 0));
    traps.emplace_back().send_over(call, hello);
    for (int i = 0; i < 100; ++i) caller.step();
  }
  Station a, b({.address = address});
  for (const std::size_t size : {hello.size(), std::size_t{1}, std::size_t{0}}) {
    const FileDescriptor replay = connect_to(SocketName::listener(address), SOCK_SEQPACKET);
    ASSERT_TRUE(send_with_files(replay, hello, {}));
    std::vector<std::byte> challenge(hello.size());
    ASSERT_TRUE(run_until({&b}, [&] { return recv(replay.get(), challenge.data(), challenge.size(), 0) > 0; }));
    ASSERT_TRUE(send_with_files(replay, ConstBytes(hello).first(size), {}));
    ASSERT_TRUE(traps.emplace_back().send_over(replay, ConstBytes(hello).first(size)));
    EXPECT_TRUE(delivers(a, b, 100));
  }
}

TEST(LingeringDescriptor, IsDroppedByADoorbellUnlessItComesWithTheToken) {
  const Incarnation incarnation{unguessable_number()};
  const DoorbellToken token{unguessable_number()};
  Doorbell doorbell(incarnation, token);
  allow_files(doorbell.socket(), true);  // As on a kernel that cannot refuse them.
  const FileDescriptor outsider = connect_to(SocketName::doorbell(incarnation), SOCK_DGRAM);
  EXPECT_TRUE(send_with_files(outsider, bytes_of(incarnation), std::array{STDERR_FILENO}));
  EXPECT_TRUE(send_with_files(outsider, bytes_of(token).first(4), {}));
  EXPECT_TRUE(send_with_files(outsider, {}, {}));
  EXPECT_FALSE(test::is_readable(doorbell.socket().get()));
  EXPECT_TRUE(Notifier().notify(incarnation, token));
  EXPECT_TRUE(test::is_readable(doorbell.socket().get()));
}

TEST(LingeringDescriptor, WaitingInAListenersBacklogDoesNotBlockItsClose) {
  Trap trap;
  const SocketName name = SocketName::listener(fresh_address());
  {
    const UntrustedSocket listener(bind_local_socket(SOCK_SEQPACKET, name));
    ASSERT_EQ(listen(listener.get(), 4), 0);
    EXPECT_TRUE(trap.send_over(connect_to(name, SOCK_SEQPACKET), {}));
  }
  EXPECT_TRUE(bind_local_socket(SOCK_SEQPACKET, name)) << "the name is free at once";
}

TEST(LingeringDescriptor, ManyOfThemTakeABoundedNumberOfThreadsAndGoOnceTheyStopLingering) {
  {
    std::list<Trap> traps(80);
    for (Trap& trap : traps) close_in_background(trap.take());
    EXPECT_TRUE(background_close_is_backlogged());
  }
  Station a, b;
  EXPECT_TRUE(delivers(a, b, 100));
}

}  // namespace
}  // namespace sennit::shm
