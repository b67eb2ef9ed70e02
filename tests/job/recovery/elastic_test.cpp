// Jobs that grow, keep spares, lose ranks on notice or are made of teams, on real processes.
#include <gtest/gtest.h>

#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// `machine I OPTION...` starts one of NODES machines, at an address of its own. `stop` lets the job finish.
ShellResult elastic(const std::string& script) {
  return job_script(R"script(
    export STOP=$dir/stop; touch $dir/log; declare -A launcher
    address() { echo 127.$((61 + $1)).${host#127.*.}; }
    machine() {
      local contact=${JOIN:+--join $(address $JOIN):7000}
      SENNIT_INTERFACE=$(address $1) sennit run --nodes ${NODES:-1} --node-rank $1 --providers ${PROVIDERS:-udp} \
        ${contact:---root $(address 0):7000 ${BEGIN---begin}} --keep-going "${@:2}" -- ${PROGRAM:-elastic_rank} >>$dir/log 2>&1 &
      launcher[$1]=$!
    }
    await() {
      for _ in {1..800}; do (($(grep -cE "$1" $dir/log) >= ${2:-1})) && return; sleep 0.05; done
      echo "waited in vain for: $1"; cat $dir/log; kill -KILL $(jobs -p); exit 1
    }
    pid_of() { sed -n "s/.* slot $1 pid //p" $dir/log | tail -n 1; }
    stop() {
      touch $STOP
      for each in "${!launcher[@]}"; do wait ${launcher[$each]}; echo "machine $each ended with $?"; done
      cat $dir/log
    }
  )script" + script);
}

void expect_no_trouble(const ShellResult& result) {
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_EQ(occurrences(result, "error"), 0) << result;
}

TEST(Elastic, ASpareTakesTheLostRanksNumberAndPartAndTheOtherExitsWithZero) {
  for (const char* providers : {"shm,udp", "udp"}) {
    const ShellResult result = elastic(fmt::format(R"(
      PROVIDERS={} WANTED=3 WAIT_SECONDS=60 machine 0 -n 5 --start-with 3 --restart 1
      await 'epoch 0' 3; sleep 1; kill -KILL $(pid_of 1); await 'epoch 1 part' 3; stop)",
                                                   providers));
    expect_no_trouble(result);
    EXPECT_EQ(occurrences(result, "lost [1] new [1]"), 2) << result;
    EXPECT_EQ(occurrences(result, "rank 1 of 3: epoch 1 part 1"), 1) << result;
    EXPECT_EQ(occurrences(result, "finished in epoch 1"), 3) << result;
    EXPECT_THAT(result.output, HasSubstr("machine 0 ended with 0"));
  }
}

TEST(Elastic, AJobGrowsOnlyAsFarAsItAsksAndRepeatsNoStep) {
  const ShellResult result = elastic(R"(
    export NODES=3 WANTED=5
    machine 0 -n 6 --start-with 2; await 'of 2: epoch 0' 2
    machine 2 -n 6 --start-with 2; await 'rank 3 of 4: epoch . part -1 slot [45]'
    JOIN=2 machine 1 -n 6 --start-with 2; await 'rank 4 of 5: epoch . part -1 slot [23]'
    sleep 0.5; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, "of 5: finished"), 5) << result;
  EXPECT_EQ(occurrences(result, "ended with 0"), 3) << result;
  EXPECT_EQ(occurrences(result, ": failure") + occurrences(result, "repeats"), 0) << result;
}

TEST(Elastic, AJobThatHasShrunkGrowsAgainWhenItsFirstMachineIsBack) {
  const ShellResult result = elastic(R"(
    export NODES=3
    for i in 0 1 2; do machine $i -n 6 --start-with 6 --notice TERM; done; await 'epoch 0' 6
    kill -TERM ${launcher[0]}; await 'left at step' 2; wait ${launcher[0]}; echo "left with $?"
    machine 0 -n 6 --start-with 6; await 'rank 5 of 6: epoch . part -1 slot [01]'; stop)");
  expect_no_trouble(result);
  EXPECT_THAT(result.output, HasSubstr("left with 0"));
  EXPECT_EQ(occurrences(result, "of 6: finished"), 6) << result;
  EXPECT_EQ(occurrences(result, ": failure") + occurrences(result, "repeats"), 0) << result;
}

TEST(Elastic, AMachineWithAllTheFoundersComesBackToItsJobAndBeginsNoSecond) {
  const ShellResult result = elastic(R"(
    export NODES=2
    for i in 0 1; do machine $i -n 4 --start-with 2 --notice TERM; done; await 'of 4: epoch' 4
    kill -TERM ${launcher[0]}; await 'left at step' 2; wait ${launcher[0]}
    machine 0 -n 4 --start-with 2; await 'rank 3 of 4: epoch . part -1 slot [01]'; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, "epoch 0 part"), 2) << result;
  EXPECT_EQ(occurrences(result, "of 4: finished"), 4) << result;
}

// Those founders have another address, as on a new machine, so they have no records and the job does not call them.
TEST(Elastic, FoundersThatAreNotToldToBeginStartNoSecondJob) {
  const ShellResult result = elastic(R"(
    export NODES=2
    for i in 0 1; do machine $i -n 4 --start-with 2 --notice TERM; done; await 'of 4: epoch' 4
    kill -TERM ${launcher[0]}; await 'left at step' 2; wait ${launcher[0]}
    (address() { echo 127.69.${host#127.*.}; }
     BEGIN= machine 0 -n 4 --start-with 2; await 'to begin it, give `sennit run --begin`'; kill ${launcher[0]}; wait)
    BEGIN= machine 0 -n 4 --start-with 2; await 'rank 3 of 4: epoch . part -1 slot [01]'; stop)");
  EXPECT_EQ(occurrences(result, "waited in vain"), 0) << result;
  EXPECT_EQ(occurrences(result, "epoch 0 part"), 2) << result;
  EXPECT_EQ(occurrences(result, "of 4: finished"), 4) << result;
}

TEST(Elastic, WhenAllLeaveTheirLastSaveIsOnDisk) {
  const ShellResult result = elastic(R"sh(
    export FOLDER=$dir/saved
    machine 0 -n 3 --notice TERM; await 'epoch 0 part' 3; sleep 0.2; kill -TERM ${launcher[0]}; wait ${launcher[0]}
    machine 0 -n 3; await 'epoch 0 part' 6; stop
    echo "steps: $(sed -n 's/.*\(left at\|from disk at\) step //p' $dir/log | uniq -c | awk '{ print $1 }' | xargs)")sh");
  expect_no_trouble(result);
  EXPECT_THAT(result.output, HasSubstr("steps: 6\n"));
}

TEST(Elastic, ASaveBeforeSomeLeaveIsOnDiskIfTheRestAreKilledWhileTheyWaitForReplacements) {
  const ShellResult result = elastic(R"sh(
    export FOLDER=$dir/saved NODES=2 WAIT_SECONDS=1000
    for i in 0 1; do machine $i -n 4 --notice USR1; done; await 'epoch 0 part' 4; sleep 0.2
    kill -USR1 ${launcher[1]}; await 'left at step' 2; kill -TERM ${launcher[0]}; wait
    for i in 0 1; do machine $i -n 4 --name next; done; await 'epoch 0 part' 8; stop
    echo "steps: $(sed -n 's/.*\(left at\|from disk at\) step //p' $dir/log | uniq -c | awk '{ print $1 }' | xargs)")sh");
  expect_no_trouble(result);
  EXPECT_THAT(result.output, HasSubstr("steps: 6\n"));
}

TEST(Elastic, RanksThatAllGetNoticeWhileTheyWaitForReplacementsLeave) {
  for (const char* options : {"", "--start-with 4"}) {
    const ShellResult result = elastic(fmt::format(R"sh(
      export FOLDER=$dir/saved NODES=2 WAIT_SECONDS=-1 SENNIT_PEER_TIMEOUT=3s
      for i in 0 1; do machine $i -n 4 --notice USR1 {}; done; await 'epoch 0 part' 4
      kill -USR1 ${{launcher[1]}}; await 'left at step' 2; kill -USR1 ${{launcher[0]}}; await 'left at step' 4
      wait ${{launcher[0]}}; echo "left with $?"; wait
      for i in 0 1; do machine $i -n 4 --name next; done; await 'epoch 0 part' 8; stop
      echo "steps: $(sed -n 's/.*\(left at\|from disk at\) step //p' $dir/log | uniq -c | xargs)")sh",
                                                   options));
    expect_no_trouble(result);
    EXPECT_THAT(result.output, HasSubstr("left with 75"));
    EXPECT_THAT(result.output, HasSubstr("steps: 8 "));
  }
}

// All have notice, and the checkpoint is only in memory.
TEST(Elastic, RanksWithNoticeAwaitALateReplacementThatCanSaveTheJob) {
  const ShellResult result = elastic(R"sh(
    export NODES=3 WAIT_SECONDS=-1 SENNIT_PEER_TIMEOUT=3s
    for i in 0 1 2; do machine $i -n 3 --notice USR1; done; await 'epoch 0 part' 3
    kill -USR1 ${launcher[2]}; await 'left at step'; wait ${launcher[2]}
    kill -USR1 ${launcher[0]} ${launcher[1]}
    sleep 4; echo "left so far: $(grep -c 'left at' $dir/log)"
    JOIN=0 machine 2 -n 3; await 'left at step' 3
    for i in 0 1; do wait ${launcher[$i]}; JOIN=2 machine $i -n 3; done; await 'epoch 2 part' 3; stop)sh");
  expect_no_trouble(result);
  EXPECT_THAT(result.output, HasSubstr("left so far: 1\n"));
  EXPECT_EQ(occurrences(result, "of 3: finished"), 3) << result;
  EXPECT_EQ(occurrences(result, "repeats") + occurrences(result, "from disk"), 0) << result;
}

TEST(Elastic, NoticeCutsAFiniteWaitForReplacementsShortAndNothingIsLost) {
  const ShellResult result = elastic(R"(
    export NODES=3 WAIT_SECONDS=1000 SENNIT_PEER_TIMEOUT=3s
    for i in 0 1 2; do machine $i -n 3 --notice USR1; done; await 'epoch 0 part' 3
    kill -USR1 ${launcher[2]}; await 'left at step'; kill -USR1 ${launcher[1]}; await 'of 2: left at step'
    wait ${launcher[1]}; machine 1 -n 3; await 'of 2: epoch 2 part' 2; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, "of 2: finished"), 2) << result;
  EXPECT_EQ(occurrences(result, ": failure") + occurrences(result, "repeats"), 0) << result;
}

TEST(Elastic, MostOfAJobCanLeaveAtOnceWithOneCopyOfTheCheckpoint) {
  const ShellResult result = elastic(R"(
    export NODES=4
    for i in 0 1 2 3; do machine $i -n 8 --notice usr1; done; await 'epoch 0' 8
    kill -STOP $(pid_of 7); kill -USR1 ${launcher[0]} ${launcher[1]} ${launcher[2]}
    await 'passing notice on' 3; kill -CONT $(pid_of 7); await 'of 2: epoch' 2; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, "left at step"), 6) << result;
  EXPECT_EQ(occurrences(result, "ended with 0"), 4) << result;
  EXPECT_EQ(occurrences(result, ": failure") + occurrences(result, "repeats"), 0) << result;
}

// A launcher signals its ranks one by one, so its notice may fall between their calls of `should_resize`.
TEST(Elastic, ARankWhoseSignalIsLateLeavesWithTheOthersOfItsLauncher) {
  const ShellResult result = elastic(R"sh(
    echo '[ $SENNIT_JOB_RANK = 3 ] && late=--block-signal=USR1; exec env $late elastic_rank' >$dir/rank
    export NODES=2 PROGRAM="sh $dir/rank"
    for i in 0 1; do machine $i -n 4 --notice USR1; done; await 'epoch 0' 4
    grep SigBlk /proc/$(pid_of 3)/status
    kill -USR1 ${launcher[1]}; await 'of 2: epoch 1' 2; stop)sh");
  expect_no_trouble(result);
  EXPECT_THAT(result.output, testing::ContainsRegex("SigBlk:\t0*[1-9a-f]"));
  EXPECT_EQ(occurrences(result, "left at step"), 2) << result;
  EXPECT_EQ(occurrences(result, "ended with 0"), 2) << result;
}

TEST(Elastic, AJobIsOverWhenAllHaveNoticeAndSoAreItsSpares) {
  for (const char* options : {"", "--start-with 3"}) {
    const ShellResult result = elastic(fmt::format(R"(
      FOLDER=$dir/saved WANTED=3 machine 0 -n 4 --notice TERM --restart 5 {}; await 'epoch 0' 3; sleep 1
      kill -TERM ${{launcher[0]}}; await 'left at step' 3; stop)",
                                                   options));
    expect_no_trouble(result);
    EXPECT_EQ(occurrences(result, ": finished"), 0) << result;
    EXPECT_THAT(result.output, HasSubstr("machine 0 ended with 75"));
  }
}

TEST(Elastic, AJobFailsIfAllLeaveWithWhatItHasSavedOnlyInMemory) {
  const ShellResult result = elastic(R"(
    machine 0 -n 3 --notice TERM; await 'epoch 0 part' 3; kill -TERM ${launcher[0]}; await 'left' 3; stop)");
  EXPECT_EQ(occurrences(result, "error: all ranks have left on notice"), 3) << result;
  EXPECT_THAT(result.output, HasSubstr("machine 0 ended with 1"));
}

TEST(Elastic, AFailureStopsOnlyItsOwnTeamAndTheOthersGetEvents) {
  const ShellResult result = elastic(R"(
    TEAM_SIZE=2 WAIT_SECONDS=60 PROVIDERS=shm,udp machine 0 -n 6 --restart 1; await 'epoch 0 part' 6
    kill -KILL $(pid_of 3); await 'team 1 .* epoch 1 part' 2; await 'event: team 1 epoch 1' 5; sleep 0.3; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, ": failure"), 1) << result;
  EXPECT_THAT(result.output, HasSubstr("team 1 rank 0 of 2: lost [1] new [1]"));
  EXPECT_EQ(occurrences(result, "event: team 1 epoch 0 running false size 1"), 5) << result;
  EXPECT_EQ(occurrences(result, "finished in epoch 0, visited true"), 4) << result;
  EXPECT_EQ(occurrences(result, "finished in epoch 1, visited true"), 2) << result;
}

TEST(Elastic, ATeamThatHasLeftIsGoneAndSparesBeginANewOne) {
  const ShellResult result = elastic(R"(
    export NODES=3 TEAM_SIZE=2 REDO=1
    for i in 0 1; do machine $i -n 6 --start-with 4 --notice TERM; done; await 'epoch 0 part' 4
    kill -TERM ${launcher[0]}; await 'event: team 0 epoch 0 running false size 0' 2
    JOIN=1 machine 2 -n 6 --start-with 4; await 'team 2 .* epoch 0 part' 2; await 'event: team 2 epoch 0 running true' 2
    sleep 0.3; stop)");
  expect_no_trouble(result);
  EXPECT_EQ(occurrences(result, ": failure"), 0) << result;
  EXPECT_EQ(occurrences(result, "finished in epoch 0, visited true"), 4) << result;
}

TEST(Elastic, ASilentMachineIsWrittenOffWithoutStoppingOtherTeams) {
  const ShellResult result = elastic(R"(
    export NODES=4 TEAM_SIZE=2 SENNIT_PEER_TIMEOUT=3s
    for i in 0 1 2 3; do machine $i -n 4; done; await 'epoch 0 part' 4
    kill -STOP $(pid_of 3); await 'team 1 rank 0 of 1: epoch 1'; kill -CONT $(pid_of 3); await 'written off'; stop)");
  EXPECT_EQ(occurrences(result, "team 0 rank 0 of 2: failure"), 0) << result;
  EXPECT_EQ(occurrences(result, "of 2: finished in epoch 0"), 2) << result;
  EXPECT_EQ(occurrences(result, "of 1: finished in epoch 1"), 1) << result;
}

TEST(Elastic, TheCInterfaceHasTeamsSparesAndNotice) { expect_all_ok(shell("sennit run -n 5 -- c_teams"), 4); }

TEST(Elastic, TheFarmIsShortAndItsImageIsExactThroughKillsLeavingAndAdditions) {
  EXPECT_LT(std::stoi(shell("wc -l <" SENNIT_SOURCE_DIR "/examples/farm.cpp").output), 200);
  const ShellResult result = elastic(R"(
    export NODES=6 PROGRAM="farm 600 2 20"
    join() { machine $1 -n 6 --start-with 4 --notice TERM --restart 9; }
    kill_rank() { kill -KILL $(ps -o pid=,comm= --ppid ${launcher[$1]} | awk '$2 == "farm" { print $1 }'); }
    for i in 0 1 2 3; do join $i; done; await 'team 0 in epoch 0' 10
    kill_rank 0; await 'team 0 in epoch [1-9].* with 2 ranks' 5
    join 4; join 5; await 'team 2 in epoch 0' 5
    kill -TERM ${launcher[2]}; await 'team 1 in epoch 1 with 1 ranks'
    kill_rank 3; stop; farm 600 1 0 | tail -n 1)");
  const std::string alone = result.output.substr(result.output.rfind("600 of 600 shots"));
  EXPECT_EQ(occurrences(result, alone), 2) << result;
  EXPECT_EQ(occurrences(result, "ended with 0"), 6) << result;
}

TEST(Elastic, WrongSizesAndSignalsAreRefusedWithTheirCause) {
  for (const auto& [command, cause] : {
           std::pair{"sennit run -n 2 --start-with 3 -- elastic_rank", "-n is the largest size"},
           {"SENNIT_JOB_FIRST_SIZE=two elastic_rank", "SENNIT_JOB_FIRST_SIZE must be a number"},
           {"SENNIT_JOB_FIRST_SIZE=' 0 ' elastic_rank", "must be from 1 to 1"},
           {"TEAM_SIZE=3 sennit run -n 2 -- elastic_rank", "the job starts with 2 ranks"},
           {"sennit run -n 2 --notice KILL -- elastic_rank", "no signal that can give notice"},
           {"sennit run -n 2 --start-with 1 -- hello", "set JoinOptions::survive"},
           {"sennit run -n 2 --grace 1 -- sh -c 'TEAM_SIZE=$((1 + SENNIT_JOB_RANK)) exec elastic_rank'",
            "another has given"},
           {"sennit run -n 3 --grace 1 -- sh -c 'SENNIT_JOB_FIRST_SIZE=$((3 - SENNIT_JOB_RANK / 2)) exec elastic_rank'",
            "rank 2 gives a first size of 2"},
           {"SENNIT_JOB_BEGIN=no elastic_rank", "SENNIT_JOB_BEGIN must be 0 or 1"},
       }) {
    const ShellResult result = shell(command);
    EXPECT_NE(result.status, 0) << command;
    EXPECT_THAT(result.output, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace sennit::test
