#include "support/jobs.hpp"

namespace sennit::test {
namespace {

TEST(CCheckpoint, RestoresAReplacement) { expect_all_ok(shell("sennit run -n 3 --restart 1 -- c_checkpoint"), 3); }

TEST(CCheckpoint, ANewJobRestoresFromDisk) {
  const ShellResult result = job_script("for job in 1 2; do sennit run -n 2 -- c_checkpoint disk $dir || exit; done");
  EXPECT_EQ(occurrences(result, "version 1 from disk"), 2) << result;
  EXPECT_EQ(occurrences(result, "version 2 is durable"), 2) << result;
}

TEST(CCheckpoint, HandsALostRanksPartToOneSurvivor) {
  const ShellResult result = shell("sennit run -n 3 --keep-going -- c_checkpoint shrink || true");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "inherited 1"), 1) << result;
}

}  // namespace
}  // namespace sennit::test
