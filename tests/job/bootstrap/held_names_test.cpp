// A name that is free for an instant can be taken by anybody, so a recovery must keep the very same sockets.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "support/node.hpp"

namespace sennit::test {
namespace {

/// The inodes of this process's sockets that have a port, or a name in shared memory that follows from one.
std::set<ino_t> named_sockets() {
  std::set<ino_t> inodes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    sockaddr_un name{};
    socklen_t size = sizeof name;
    struct stat status{};
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0 || fstat(descriptor, &status) != 0)
      continue;
    if (name.sun_family == AF_INET || std::string_view(name.sun_path + 1).starts_with("sennit/at/"))
      inodes.insert(status.st_ino);
  }
  return inodes;
}

void expect_recoveries_keep_sockets(const Settings& settings) {
  Job job = Job::join({.settings = settings, .survive = true});
  const std::set<ino_t> at_first = named_sockets();
  ASSERT_GE(at_first.size(), 2);
  for (int round = 0; round < 3; ++round) {
    job.revoke();
    EXPECT_TRUE(std::ranges::includes(named_sockets(), at_first));
    job.recover();
    EXPECT_TRUE(std::ranges::includes(named_sockets(), at_first));
  }
  job.finish();
}

TEST(HeldNames, ARecoveryGivesUpNoSocketOnAnyProvider) {
  for (const char* providers : {"shm,udp", "shm", "udp", "direct"}) {
    SCOPED_TRACE(providers);
    expect_recoveries_keep_sockets(private_settings(providers));
  }
}

TEST(HeldNames, ARecoveryGivesUpNoSocketOnASecondAdapter) {
  Settings settings = private_settings("shm,udp");
  settings.interface += "," + private_settings("udp").interface;
  expect_recoveries_keep_sockets(settings);
}

}  // namespace
}  // namespace sennit::test
