// Every benchmark runs to its end with the right data. How fast is not looked at.
#include <gmock/gmock.h>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

class Bench : public testing::TestWithParam<const char*> {
 protected:
  static void expect_output(const std::string& arguments, const std::string& expected, int ranks = 2) {
    const ShellResult result = shell("sennit run -n " + std::to_string(ranks) + " --providers " + GetParam() +
                                     " -- sennit bench " + arguments + " --seconds 0.01");
    EXPECT_EQ(result.status, 0) << arguments << ": " << result;
    EXPECT_THAT(result.output, HasSubstr(expected)) << arguments;
  }
};

TEST_P(Bench, MovesMessagesReadsAndWrites) {
  for (const std::string operation : {"send", "read", "write"}) {
    expect_output("latency --sizes 0,3,300K --op " + operation, "p99_us");
    expect_output("rate --sizes 8,4K --json --op " + operation, R"({"bytes":4096,"window":64,)");
    expect_output("bandwidth --sizes 1M --window 3 --op " + operation, "GB_per_s");
    expect_output("overlap --sizes 1M --op " + operation, "overlap_percent");
  }
}

TEST_P(Bench, RunsAtomicsBesideIdlePeers) { expect_output("atomic", "idle_peers=3", 5); }

INSTANTIATE_TEST_SUITE_P(, Bench, testing::Values("shm", "udp", "direct"), [](const auto& info) { return info.param; });

TEST(BenchAlone, SaysHowToStartIt) {
  const ShellResult result = shell("SENNIT_KEY=k sennit bench latency");
  EXPECT_EQ(result.status, 1);
  EXPECT_THAT(result.output, HasSubstr("sennit run -n 2"));
}

}  // namespace
}  // namespace sennit::test
