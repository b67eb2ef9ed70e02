// What somebody without the key, or with bad memory, can do.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/clock.hpp"
#include "providers/shm/bounce_pool.hpp"
#include "providers/shm/local_socket.hpp"
#include "providers/shm/station.hpp"
#include "support/descriptors.hpp"
#include "support/process.hpp"

namespace sennit::shm {
namespace {

using test::open_descriptors;

FileDescriptor connect_to(const Address& address) {
  FileDescriptor socket = open_local_socket(SOCK_SEQPACKET);
  const SocketName name = SocketName::listener(address);
  EXPECT_EQ(connect(socket.get(), name.get(), name.size()), 0);
  return socket;
}

TEST(Unauthenticated, SilentConnectionsHoldFewDescriptorsAndKeepNobodyOut) {
  Station a, b;
  const std::ptrdiff_t before = open_descriptors();
  std::vector<FileDescriptor> connections(100);
  for (FileDescriptor& connection : connections) connection = connect_to(b.address());
  EXPECT_TRUE(delivers(a, b, 100));
  EXPECT_LE(open_descriptors() - before - std::ssize(connections), 16);
}

// The attacker accepts a connection at the address of an endpoint that is not up yet, and plays it to that endpoint
// later.
TEST(Unauthenticated, AReplayedHelloIsGivenNoSharedMemory) {
  Station a;
  const Address address = fresh_address();
  std::array<std::byte, 512> buffer;
  std::vector<std::byte> hello;
  {
    const FileDescriptor squatter = bind_local_socket(SOCK_SEQPACKET, SocketName::listener(address));
    ASSERT_EQ(listen(squatter.get(), 1), 0);
    EXPECT_EQ(a.transport().locate(a.index_of(address)), Presence::foreign);
    const FileDescriptor located(accept(squatter.get(), nullptr, nullptr));
    a.send(address, 1);
    FileDescriptor call;
    ASSERT_TRUE(run_until({&a}, [&] { return bool(call = FileDescriptor(accept(squatter.get(), nullptr, nullptr))); }));
    hello.assign(buffer.begin(), buffer.begin() + recv(call.get(), buffer.data(), buffer.size(), 0));
  }
  Station b({.address = address});
  const FileDescriptor replay = connect_to(address);
  std::vector<FileDescriptor> files;
  for (int turn = 0; turn < 2; ++turn) {
    ASSERT_TRUE(send_with_files(replay, hello, {}));
    ASSERT_TRUE(run_until({&b}, [&] { return receive_with_files(replay, hello, files) != Arrival::nothing_yet; }));
  }
  EXPECT_TRUE(files.empty());
  EXPECT_EQ(b.known_peers(), 0U);
}

TEST(Unauthenticated, MemoryThatCouldShrinkIsNotMapped) {
  const FileDescriptor file(memfd_create("unsealed", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(file.get(), sizeof(DoorbellFlags)), 0);
  EXPECT_THROW(Segment::map(file, sizeof(DoorbellFlags), Access::read_write), Error);
}

TEST(Unauthenticated, NoPeerCanWriteToABouncePool) {
  const BouncePool bounce_pool;
  EXPECT_THROW(Segment::map(bounce_pool.file(), kBouncePoolBytes, Access::read_write), Error);
  EXPECT_LT(write(bounce_pool.file().get(), "x", 1), 0);
}

// The kernel counts the descriptors that a user has under way in sockets against the open-file limit, except for root.
TEST(Descriptors, AHandshakeWaitsWhileTooManyAreUnderWay) {
  test::Process([](const test::Channel&) {
    const rlimit few{64, 64};
    ASSERT_TRUE(setrlimit(RLIMIT_NOFILE, &few) == 0 && (geteuid() != 0 || setuid(65533) == 0));
    for (int steps_before_clog = 0; steps_before_clog < 4; ++steps_before_clog) {
      Station a, b;
      a.send(b.address(), 1);
      for (int i = 0; i < steps_before_clog; ++i) (i % 2 == 0 ? a : b).step();
      int pair[2];
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair), 0);
      FileDescriptor in(pair[0]), out(pair[1]);
      while (send_with_files(in, bytes_of(few), std::array{STDERR_FILENO})) continue;
      const Time end = now() + std::chrono::milliseconds(30);
      run_until({&a, &b}, [&] { return now() > end; });
      out = {};
      ASSERT_TRUE(run_until({&a, &b}, [&] { return b.log(a.address()).received == 1; }));
      EXPECT_EQ(a.log(b.address()).endings.size() + b.log(a.address()).endings.size(), 0U);
    }
  }).join();
}

TEST(Descriptors, RunningOutIsATemporaryError) {
  Station a, b;
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit none{0, before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  a.send(b.address(), 1);
  const bool ended = ends(a, b.address());
  setrlimit(RLIMIT_NOFILE, &before);
  ASSERT_TRUE(ended);
  EXPECT_EQ(a.log(b.address()).endings.front(), Errc::out_of_resources);
  EXPECT_TRUE(delivers(a, b, 1));
}

}  // namespace
}  // namespace sennit::shm
