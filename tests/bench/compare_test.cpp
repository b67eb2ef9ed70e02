// bench/run compare, and through it the baselines' back ends. Only that they are right is tested, never how fast.
#include <gmock/gmock.h>

#include <filesystem>

#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::ContainsRegex;

class Compare : public testing::Test {
 protected:
  void SetUp() override {
    SENNIT_SKIP_WITHOUT_NETLAB();
    if (!std::filesystem::exists(SENNIT_BUILD_DIR "/bin/night-mpi") ||
        !std::filesystem::exists(SENNIT_BUILD_DIR "/bin/night-libfabric")) {
      GTEST_SKIP() << "needs Open MPI and libfabric";
    }
  }

  static std::string table(const std::string& arguments) {
    return shell(SENNIT_SOURCE_DIR "/bench/run compare --build " SENNIT_BUILD_DIR
                                   " --shapes 2x1 --rounds 1 --warmup 1 --steps 10 " +
                 arguments)
        .output;
  }
};

TEST_F(Compare, EveryBackEndRunsTheNightWithCorrectResults) {
  const std::string output = table("--networks clean --contenders sennit sennit-plugin baselines");
  for (const std::string name : {"sennit", "sennit-plugin", "mpi-tcp", "mpi-ucx", "ofi-rxm"}) {
    EXPECT_THAT(output, ContainsRegex("\\| " + name + " [^\n]*\\| 1 of 1"));
  }
}

TEST_F(Compare, ReportsAWrongAnswerOrACrashInItsTable) {
  const std::string output = table("--networks wire --contenders sennit:--flip-bit sennit:--no-such-flag sennit");
  EXPECT_THAT(output, ContainsRegex("\\| sennit:--flip-bit [^\n]*\\| 0 of 1; 1 wrong"));
  EXPECT_THAT(output, ContainsRegex("\\| sennit:--no-such-flag [^\n]*\\| 0 of 1; 1 crash"));
  EXPECT_THAT(output, ContainsRegex("\\| sennit [^\n]*\\| 1 of 1"));
}

TEST_F(Compare, ReportsATimeoutInItsTable) {
  EXPECT_THAT(table("--networks loss-100 --contenders sennit --timeout 1"), testing::HasSubstr("0 of 1; 1 over 1 s"));
}

}  // namespace
}  // namespace sennit::test
