// Checkpoints between real processes. The simulator tries the protocol itself much harder.
#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// `machines` has a digit for each rank. `scripts` are those of tests/programs/checkpointing_rank.cpp.
ShellResult run_job(const std::string& machines, const std::string& scripts, const std::string& variables = "") {
  const bool shrinks = variables.find("WAIT_SECONDS") != std::string::npos;
  return shell(fmt::format("{} MACHINES={} sennit run -n {} {} -- checkpointing_rank {} || {}", variables, machines,
                           machines.size(), shrinks ? "--keep-going" : "--restart 9", scripts, shrinks));
}

void expect_restored(const ShellResult& result, int ranks, int version) {
  expect_all_ok(result, ranks);
  EXPECT_GE(occurrences(result, fmt::format("restored {} in", version)), ranks) << result;
  EXPECT_EQ(occurrences(result, "wrong"), 0) << result;
}

TEST(Checkpoint, WorksInAJobOfOne) { expect_restored(shell("checkpointing_rank restore,save,save,restore"), 1, 2); }

TEST(Checkpoint, AJobOnOneMachineIsToldWhatItSurvives) {
  const ShellResult result = run_job("000", "save,save,kill=1,barrier restore");
  expect_restored(result, 3, 2);
  EXPECT_EQ(occurrences(result, "survives the loss of 1 of its 3 processes but of no machine"), 1) << result;
  EXPECT_EQ(occurrences(run_job("010", "save"), "survives the loss"), 0);
}

TEST(Checkpoint, OutlivesTheLargestOfUnevenMachines) {
  expect_restored(run_job("0010200", "save,save,kill=01356,barrier restore"), 7, 2);
}

TEST(Checkpoint, TwoCopiesOutliveTwoMachines) {
  expect_restored(run_job("001122", "save,kill=0145,barrier restore", "COPIES=2"), 6, 1);
}

TEST(Checkpoint, AFailureDuringASaveLeavesTheVersionBefore) {
  expect_restored(run_job("0112", "save,begin,kill=2,end restore"), 4, 1);
}

TEST(Checkpoint, ARestoreRebuildsTheCopiesThatWereLost) {
  expect_restored(run_job("0011", "save,kill=01,barrier restore,kill=23,barrier restore,kill=01,barrier restore"), 4,
                  1);
}

TEST(Checkpoint, AJobThatShrinksAgainAndAgainKeepsEveryPart) {
  expect_restored(
      run_job("01234", "save,kill=1,barrier restore,kill=2,barrier restore,kill=0,barrier restore,save,restore",
              "WAIT_SECONDS=0"),
      2, 2);
}

TEST(Checkpoint, AReplacementInAJobThatHasShrunkGetsItsPredecessorsPart) {
  expect_restored(run_job("0123", "shrink,save,quit=1,barrier restore,kill=1,barrier restore"), 3, 1);
}

TEST(Checkpoint, ASaveThatWasAbortedFailsOnThatRankToo) {
  expect_restored(shell("checkpointing_rank save,begin,abort,refused,revoke,barrier abandoned,restore"), 1, 1);
}

TEST(Checkpoint, ACorruptCopyIsReplacedFromAnother) {
  const ShellResult result = run_job("012", "save,restore,corrupt=1,restore,kill=2,barrier restore");
  expect_restored(result, 3, 1);
  EXPECT_THAT(result.output, HasSubstr("rank 1 has dropped 1 of its copies"));
}

TEST(Checkpoint, IfTooMuchIsLostEveryRankIsToldAndCanSaveAgain) {
  const ShellResult result = run_job("0123", "save,restore,corrupt=0,kill=2,barrier lost,lost");
  expect_all_ok(result, 4);
  EXPECT_EQ(occurrences(result, "version 1 of the checkpoint is lost: no intact copy is left of what rank 0 saved"), 8)
      << result;
  expect_restored(run_job("01", "save,restore,corrupt=0,kill=1,barrier lost,anew,save,restore"), 2, 2);
}

TEST(Checkpoint, ReplacementsThatOutliveAllWhoKnewOfASaveDoNotStartAfresh) {
  const ShellResult result = run_job("01", "save,kill=0,barrier kill=1,barrier lost");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "every rank that knew whether one was saved has failed"), 2) << result;
}

TEST(Checkpoint, AFailureBeforeTheFirstSaveRestoresNothing) {
  expect_restored(run_job("012", "begin,kill=0,end restore"), 3, 0);
}

TEST(Checkpoint, OneRanksMistakeIsAnErrorOnAllAndLosesNothing) {
  expect_restored(run_job("012", "save,mistakes,restore"), 3, 1);
}

// Each machine is killed with its launcher, at any moment of a save, and its ranks come back on a host that had none.
TEST(Checkpoint, OutlivesWholeMachinesThatAreReplacedElsewhere) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(6, "lossy");
  const ShellResult result = job_script(lab.preamble() + R"script(
    export STOP=$dir/stop SENNIT_PEER_TIMEOUT=4s
    machine() {
      $lab on $1 timeout 200 bash -c 'echo $$ >$0; exec "$@"' $dir/launcher.$1 \
        sennit run -n 6 --nodes 3 --node-rank $2 $3 $($lab addr $4):7000 \
        -- checkpointing_rank restore,loop >>$dir/log 2>&1 &
    }
    count() { grep -c "$1" $dir/log; }
    await() { for _ in {1..1200}; do (($(count "$1") >= $2)) && return; sleep 0.05; done; cat $dir/log; exit 1; }
    touch $dir/log
    for n in 0 1 2; do machine $n $n --root 0; done
    for n in 0 1 2; do
      await saved $(($(count saved) + 12))
      restored=$(count restored)
      $lab cut $n; $lab on $n kill -KILL $(<$dir/launcher.$n)
      machine $((n + 3)) $n --join $((n + 1)); started
      await restored $((restored + 6))
    done
    touch $STOP; wait_all; status=$?; grep -v saved $dir/log; exit $status)script");
  expect_all_ok(result, 6);
  EXPECT_EQ(occurrences(result, "restored 0"), 6) << result;
}

}  // namespace
}  // namespace sennit::test
