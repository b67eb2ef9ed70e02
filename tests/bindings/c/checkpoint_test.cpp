#include "support/jobs.hpp"

namespace sennit::test {
namespace {

TEST(CCheckpoint, RestoresAReplacement) { expect_all_ok(shell("sennit run -n 3 --restart 1 -- c_checkpoint"), 3); }

TEST(CCheckpoint, HandsALostRanksPartToOneSurvivor) {
  const ShellResult result = shell("sennit run -n 3 --keep-going -- c_checkpoint shrink || true");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "inherited 1"), 1) << result;
}

}  // namespace
}  // namespace sennit::test
