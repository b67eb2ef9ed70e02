// Short trials of the recording clients. tests/clients/long-run runs long ones.
#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

void expect_no_violation(const std::string& variables, const std::string& options) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = shell(variables +
                                   " " SENNIT_SOURCE_DIR "/tests/clients/trial.py --build " SENNIT_BUILD_DIR
                                   " --seed 1 --seconds 4 --gap 1 --longest 1 --calm 1 " +
                                   options);
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Clients, KeepThePromisesInEveryLanguage) {
  expect_no_violation("", "--hosts 3 --largest 12000000 --clients " SENNIT_CLIENTS);
}

TEST(Clients, KeepThePromisesUnderEncryption) {
  expect_no_violation("SENNIT_ENCRYPT=1", "--hosts 4 --per-host 1 --largest 12000000 --clients cpp cpp c");
}

TEST(Clients, ASurvivingJobGetsEveryCollectiveRight) {
  expect_no_violation("", "--hosts 3 --largest 2000000 --clients job --kinds kill cut loss --calm 3");
}

}  // namespace
}  // namespace sennit::test
