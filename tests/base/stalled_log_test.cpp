#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/log.hpp"

namespace sennit {
namespace {

[[noreturn]] void log_more_than_fits(bool may_reopen) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(2);
  constexpr uid_t kNobody = 65534;
  if (!may_reopen && (fchmod(ends[1], 0) != 0 || (getuid() == 0 && setuid(kNobody) != 0))) _exit(2);
  alarm(20);
  write_to_stderr(std::string(static_cast<std::size_t>(fcntl(ends[1], F_GETPIPE_SZ)) + 1, 'x'));
  _exit(0);
}

TEST(StalledLog, ALineDoesNotWaitIfThereIsLessRoomThanItSeemed) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_more_than_fits(true), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(log_more_than_fits(false), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace sennit
