// A checkpoint belongs to a job, so these cells run between processes. Version 1 is saved and version 2 is under way
// when the ending comes. The scripts are those of tests/programs/checkpointing_rank.cpp.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

ShellResult expect_version(int version, const std::string& scripts) {
  const ShellResult result =
      shell("SENNIT_PEER_TIMEOUT=2s MACHINES=012 sennit run -n 3 --restart 1 -- checkpointing_rank " + scripts);
  expect_all_ok(result, 3);
  EXPECT_GE(occurrences(result, fmt::format("restored {} in", version)), 3) << result;
  EXPECT_EQ(occurrences(result, "wrong"), 0) << result;
  return result;
}

TEST(CheckpointLifetimes, AFailureAbandonsTheSaveUnderWay) {
  expect_version(1, "save,begin,pause=1,end abandoned,restore,save");
}

TEST(CheckpointLifetimes, ARestartAbandonsTheSaveUnderWay) {
  expect_version(1, "save,begin,kill=1,end abandoned,restore,save");
}

TEST(CheckpointLifetimes, ANewEpochAbandonsTheSaveUnderWay) {
  expect_version(1, "save,begin,revoke=1,barrier abandoned,restore,save");
}

TEST(CheckpointLifetimes, AForkDoesNotDisturbTheSaveUnderWay) { expect_version(2, "save,begin,fork,end,restore"); }

// Rank 1 destroys its checkpoint, and with it the copies that it kept for others. That ends the epoch.
TEST(CheckpointLifetimes, ClosingOnOneRankLeavesTheLastVersionRestorable) {
  expect_version(1, "save,begin,barrier,close=1,refused=02,barrier kill=1,barrier restore,save");
}

// The rank wakes with a version that the job has left behind, and tries to restore it.
TEST(CheckpointLifetimes, ASuspendedRankCannotRestoreAStaleVersion) {
  const ShellResult result = expect_version(1, "save,begin,pause=1,restore=1,end restore,save");
  EXPECT_THAT(result.output, testing::HasSubstr("rank 1 was written off"));
  EXPECT_EQ(occurrences(result, "in epoch 0"), 0) << result;
}

}  // namespace
}  // namespace sennit::test
