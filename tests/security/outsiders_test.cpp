// Those without the job's key: an attacker on the network, another job, and another user of the machine.
#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "attacker.hpp"
#include "providers/shm/local_socket.hpp"
#include "security/victim.hpp"
#include "wire/packet.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using bench::Attacker;

class Outsider : public testing::TestWithParam<std::tuple<const char*, bool>> {
 protected:
  Outsider() { settings.encrypt = std::get<1>(GetParam()); }
  Settings settings = private_settings(std::get<0>(GetParam()));
};
INSTANTIATE_TEST_SUITE_P(Over, Outsider,
                         testing::Combine(testing::Values("udp", "direct", "shm", "shm,udp"), testing::Bool()));

TEST_P(Outsider, AFloodWithoutTheKeyDoesNoHarmAndIsNotAmplified) {
  Victim victim(settings);
  Process([&](const Channel&) {
    Attacker attacker(victim.address());
    std::size_t answered = 0;
    for (int i = 0; i < 100'000; ++i) {
      attacker.send(Attacker::Trick(i % 4));
      if (i % 100 != 0) continue;
      std::this_thread::sleep_for(200us);
      for (const std::size_t size : attacker.take_answers()) {
        EXPECT_EQ(size, wire::kPrefixBytes);
        answered += size;
      }
    }
    EXPECT_LT(answered, attacker.bytes_sent() / 1000);
    EXPECT_TRUE(answered > 0 || settings.providers == "shm") << "the victim's answers were not recognised";
  }).join();
  const Statistics seen = victim.expect_unharmed();
  if (settings.providers != "shm") {
    EXPECT_GT(std::min({seen.dropped_foreign, seen.dropped_no_session, seen.dropped_malformed}), 0U);
  }
}

TEST_P(Outsider, AnotherJobIsRefusedEverything) {
  Victim victim(settings);
  Process([&](const Channel&) {
    settings.key = "another job's key";
    Node node(settings);
    const Peer peer = node.peers.insert(victim.address(), Identity::kFirst);
    std::uint64_t word = 0;
    EXPECT_EQ(node.outcome(node.endpoint.send(peer, 0, bytes_of(word))), Errc::peer_refused);
    EXPECT_EQ(node.outcome(node.endpoint.write(peer, Victim::kForPeers, bytes_of(word))), Errc::peer_refused);
    EXPECT_EQ(node.outcome(node.endpoint.read(peer, Victim::kGuessable, bytes_of(word))), Errc::peer_refused);
    EXPECT_EQ(node.outcome(node.endpoint.fetch_add(peer, Victim::kForPeers, 1, word)), Errc::peer_refused);
    EXPECT_EQ(word, 0U);
  }).join();
  victim.expect_unharmed();
}

/// The abstract sockets that a process holds: its listener, doorbell and marker. Anyone can list these names.
std::vector<std::string> socket_names(pid_t process) {
  std::set<std::string> held;
  for (const auto& file : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process))) {
    held.insert(std::filesystem::read_symlink(file));
  }
  std::vector<std::string> names;
  std::ifstream table("/proc/net/unix");
  for (std::string line; std::getline(table, line);) {
    const std::size_t name = line.find(" @sennit/");
    if (name == std::string::npos) continue;
    const std::size_t inode = line.rfind(' ', name - 1) + 1;
    if (held.contains("socket:[" + line.substr(inode, name - inode) + "]")) names.push_back(line.substr(name + 2));
  }
  return names;
}

/// Sends junk of every size with descriptors attached, and expects to be given none.
void pester(const std::string& name, int type) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size());
  std::vector<FileDescriptor> lines, given;
  for (std::size_t bytes = 0; bytes < 200; ++bytes) {
    const FileDescriptor& line = lines.emplace_back(shm::open_local_socket(type));
    if (connect(line.get(), reinterpret_cast<sockaddr*>(&address), size) != 0) continue;
    shm::send_with_files(line, pattern(bytes, bytes), std::array{STDERR_FILENO});
    std::this_thread::sleep_for(200us);
  }
  std::array<std::byte, 1000> answer;
  for (const FileDescriptor& line : lines) shm::receive_with_files(line, answer, given);
  EXPECT_TRUE(given.empty());
}

TEST(AnotherUser, GetsNoMemoryAndDoesNoHarm) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root, to become another user";
  Victim victim(private_settings("shm,udp"));
  const std::vector<std::string> names = socket_names(victim.id());
  ASSERT_GE(names.size(), 3U);
  Process([&](const Channel&) {
    ASSERT_TRUE(setgid(kNobody) == 0 && setuid(kNobody) == 0);
    for (const std::string& name : names) {
      for (const int type : {SOCK_SEQPACKET, SOCK_DGRAM}) pester(name, type);
    }
    for (int file = 0; file < 64; ++file) {
      EXPECT_LT(open(fmt::format("/proc/{}/fd/{}", victim.id(), file).c_str(), O_RDONLY), 0);
    }
  }).join();
  victim.expect_unharmed();
}

TEST(AnotherUser, CannotMakeAPeerLookLocalWithNamesCopiedFromItsMachine) {
  const Settings settings = private_settings("shm,udp");
  const Address address = Address::parse(settings.interface + ":4000").value();
  const Process on_its_machine([&](const Channel& test) {
    const bool apart = unshare(CLONE_NEWNET) == 0 && std::system("ip link set lo up") == 0;
    test.put(apart);
    if (!apart) return;
    const Node node(settings, {address});
    for (const std::string& name : socket_names(getpid())) test.put_bytes(name);
    test.hang_up();
  });
  if (!on_its_machine.channel().get()) GTEST_SKIP() << "needs a network namespace";
  std::vector<FileDescriptor> copies;
  while (const auto name = on_its_machine.channel().get_bytes()) {
    sockaddr_un copy{.sun_family = AF_UNIX};
    name->copy(copy.sun_path + 1, sizeof copy.sun_path - 1);
    const auto size = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name->size());
    ASSERT_EQ(
        bind(copies.emplace_back(shm::open_local_socket(SOCK_DGRAM)).get(), reinterpret_cast<sockaddr*>(&copy), size),
        0);
  }
  ASSERT_GE(copies.size(), 3U);

  Process([&](const Channel&) {
    Settings network_only = settings;
    network_only.providers = "udp";
    Node remote(network_only, {address}), node(settings);
    remote.endpoint.receive(kAnyPeer, 0, {}).check();
    EXPECT_EQ(node.outcome(node.endpoint.send(node.peers.insert(address), 0, {})), Errc::ok);
  }).join();
}

}  // namespace
}  // namespace sennit::test
