#include "support/jobs.hpp"

namespace sennit::test {
namespace {

class CInterface : public testing::TestWithParam<std::string> {};

TEST_P(CInterface, KeepsThePromisesAcrossARestart) {
  const ShellResult result = shell("sennit run -n 2 --restart 1 --providers " + GetParam() + " -- c_restart", 120);
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "error: "), 0) << result;
}

INSTANTIATE_TEST_SUITE_P(, CInterface, testing::Values("shm", "udp"), [](const auto& info) { return info.param; });

}  // namespace
}  // namespace sennit::test
