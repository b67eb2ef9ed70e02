#include "job/bootstrap/rank_record.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

namespace sennit::bootstrap {
namespace {

/// Writes a record from a child that has closed the file, as a rank behind a wrapper does. Returns the file's size.
off_t size_after_writing_to(const FileDescriptor& file) {
  const std::string location = RankRecord::location(file, 0);
  const pid_t child = fork();
  if (child == 0) {
    close(file.get());
    RankRecord(location).write({});
    _exit(0);
  }
  EXPECT_EQ(waitpid(child, nullptr, 0), child);
  struct stat status{};
  EXPECT_EQ(fstat(file.get(), &status), 0);
  return status.st_size;
}

TEST(RankRecord, IsReachedThroughTheLauncher) { EXPECT_GT(size_after_writing_to(RankRecord::make_file()), 0); }

TEST(RankRecord, OpensNoFileThatHasAName) {
  const std::string path = fmt::format("{}sennit-record-{}", testing::TempDir(), getpid());
  const FileDescriptor file(open(path.c_str(), O_CREAT | O_RDONLY | O_CLOEXEC, S_IRUSR | S_IWUSR));
  EXPECT_EQ(size_after_writing_to(file), 0);
  unlink(path.c_str());
}

TEST(RankRecord, OpensNoFileOfAnotherUser) {
  const FileDescriptor file = RankRecord::make_file();
  if (fchown(file.get(), getuid() + 1, getgid()) != 0) GTEST_SKIP() << "this needs root";
  EXPECT_EQ(size_after_writing_to(file), 0);
}

}  // namespace
}  // namespace sennit::bootstrap
