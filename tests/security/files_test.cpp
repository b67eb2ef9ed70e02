// Files through which another user of the machine could reach a process or the `sennit` command.
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/file_descriptor.hpp"
#include "base/secret.hpp"
#include "observe/stat_channel.hpp"
#include "support/node.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

class SharedFolder : public testing::Test {
 protected:
  SharedFolder() {
    fs::create_directory(folder);
    fs::permissions(folder, fs::perms::all);
    settings.trace = file;
  }
  ~SharedFolder() override { fs::remove_all(folder); }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "needs root, to become another user";
  }

  const fs::path folder = fmt::format("/tmp/sennit-test-{}", getpid()), file = folder / "file";
  Settings settings = private_settings("udp");
};

TEST_F(SharedFolder, AnotherUserCannotHoldTheLockOfATrace) {
  Process owner([&](const Channel& test) {
    umask(022);
    const Node node(settings);
    test.put();
    test.get();
  });
  owner.channel().get();
  Process([&](const Channel&) {
    ASSERT_TRUE(setgid(kNobody) == 0 && setuid(kNobody) == 0);
    const FileDescriptor trace(open(file.c_str(), O_RDONLY));
    EXPECT_NE(flock(trace.get(), LOCK_EX), 0) << "closing the endpoint would wait for as long as we like";
  }).join();
  owner.channel().put();
  owner.join();
}

TEST_F(SharedFolder, ATraceGoesNeitherToAnotherUsersFileNorThroughALink) {
  std::ofstream(file).close();
  ASSERT_EQ(chown(file.c_str(), kNobody, kNobody), 0);
  Process([&](const Channel&) { EXPECT_THROW(Node{settings}, Error); }).join();
  fs::remove(file);
  fs::create_symlink(folder / "elsewhere", file);
  Process([&](const Channel&) { EXPECT_THROW(Node{settings}, Error); }).join();
  EXPECT_FALSE(fs::exists(folder / "elsewhere"));
}

/// Makes whoever else opens the file wait for 45 s. Returns whether the file system allows that.
bool take_lease(const FileDescriptor& file) {
  std::signal(SIGIO, SIG_IGN);
  return fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0;
}

/// The call must fail of its own accord, and long before a lease would be broken.
void expect_prompt_error(const std::function<void()>& call) {
  Process([&](const Channel&) {
    alarm(20);
    EXPECT_THROW(call(), Error);
  }).join();
}

TEST_F(SharedFolder, AnotherUsersLeaseOnATracesNameBlocksNothing) {
  Process stranger([&](const Channel& test) {
    ASSERT_TRUE(setgid(kNobody) == 0 && setuid(kNobody) == 0);
    const FileDescriptor bait(open(file.c_str(), O_RDWR | O_CREAT, 0666));
    test.put(take_lease(bait));
    test.get();
  });
  if (!stranger.channel().get<bool>()) GTEST_SKIP() << "needs leases";
  expect_prompt_error([&] { const Node node(settings); });
}

// A process with a mount namespace of its own can give any file, or device, the name of a memfd.
TEST_F(SharedFolder, StatOpensNothingElseThatAProcessPassesOffAsItsReport) {
  Process impostor([&](const Channel& test) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const std::string name = fmt::format("/memfd:sennit-stat:{}", ends[0]);
    const bool has_own_root = unshare(CLONE_NEWNS) == 0 && mount("", "/", "", MS_REC | MS_PRIVATE, "") == 0 &&
                              mount("", folder.c_str(), "tmpfs", 0, "") == 0 && chdir(folder.c_str()) == 0 &&
                              mkfifo(&name[1], 0600) == 0;
    const FileDescriptor report(open(&name[1], O_PATH));
    test.put(has_own_root && umount2(".", MNT_DETACH) == 0);
    test.get();
  });
  if (!impostor.channel().get<bool>()) GTEST_SKIP() << "needs a mount namespace";
  expect_prompt_error([&] { observe::query_stat_channels(impostor.id(), 300ms); });
}

TEST(Stat, IsNotHeldUpByALeaseOnAReport) {
  Process impostor([&](const Channel& test) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    FileDescriptor report(memfd_create(fmt::format("sennit-stat:{}", ends[0]).c_str(), 0));
    report = FileDescriptor(open(fmt::format("/proc/self/fd/{}", report.get()).c_str(), O_RDWR));
    test.put(take_lease(report));
    test.get();
  });
  if (!impostor.channel().get<bool>()) GTEST_SKIP() << "needs leases";
  expect_prompt_error([&] { observe::query_stat_channels(impostor.id(), 300ms); });
}

TEST_F(SharedFolder, StatWritesToNoFileThatAProcessPassesOffAsItsPipe) {
  std::ofstream(file) << "precious";
  fs::permissions(file, fs::perms(0644));
  Process impostor([&](const Channel& test) {
    ASSERT_TRUE(setgid(kNobody) == 0 && setuid(kNobody) == 0);
    const FileDescriptor readable(open(file.c_str(), O_RDONLY));
    const FileDescriptor report(memfd_create(fmt::format("sennit-stat:{}", readable.get()).c_str(), 0));
    test.put();
    test.get();
  });
  impostor.channel().get();
  EXPECT_THROW(observe::query_stat_channels(impostor.id(), 300ms), Error);
  std::string text;
  std::ifstream(file) >> text;
  EXPECT_EQ(text, "precious");
}

TEST(Stat, DoesNotReadAllOfAHugeFileThatAProcessPassesOffAsItsReport) {
  Process impostor([&](const Channel& test) {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe(ends.data()), 0);
    const FileDescriptor report(memfd_create(fmt::format("sennit-stat:{}", ends[0]).c_str(), 0));
    ASSERT_EQ(ftruncate(report.get(), 256 << 20), 0);  // It is all a hole, and costs its owner nothing.
    test.put();
    test.get();
  });
  impostor.channel().get();
  try {
    observe::query_stat_channels(impostor.id(), 300ms);
    ADD_FAILURE();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::too_large);
  }
}

}  // namespace
}  // namespace sennit::test
