// Jobs that survive failures, on real processes. The simulator tries the agreement itself much harder.
#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// Starts machine N, at an address of its own. Its output goes to $dir/log.
constexpr const char* kMachines = R"script(
  address() { echo 127.$((61 + $1)).${host#127.*.}; }
  machine() {
    local number=$1; shift
    SENNIT_INTERFACE=$(address ${AT:-$number}) sennit run -n 6 --nodes 3 --node-rank $number --providers udp "$@" \
      -- surviving_rank >>$dir/log 2>&1 &
  }
  await() { until (($(grep -cs "$1" $dir/log) + 0 >= ${2:-1})); do sleep 0.05; done; }
  touch $dir/log
)script";

TEST(Survival, AKilledRankIsReplacedOnEveryProviderAndTheSurvivorsAgree) {
  for (const char* providers : {"shm,udp", "shm", "udp", "direct"}) {
    SCOPED_TRACE(providers);
    const ShellResult result =
        shell(fmt::format("VICTIMS=0 sennit run -n 5 --restart 1 --providers {} -- surviving_rank", providers));
    expect_all_ok(result, 5);
    EXPECT_EQ(occurrences(result, "lost [0] new [0]"), 4) << result;
  }
}

TEST(Survival, EverySurvivorIsToldWhichRankHasFailed) {
  const ShellResult result = shell("VICTIMS=3 sennit run -n 5 --restart 1 -- surviving_rank");
  expect_all_ok(result, 5);
  EXPECT_EQ(occurrences(result, "rank 3 has failed"), 4) << result;
}

TEST(Survival, ARankThatEndsAnEpochOverALivePeerSaysSo) {
  const ShellResult result = shell("GIVES_UP=1 SENNIT_LOG=warn sennit run -n 3 --providers udp -- surviving_rank");
  expect_all_ok(result, 3);
  EXPECT_EQ(occurrences(result, "rank 1 ends epoch 0, having lost touch with rank 2 at"), 1) << result;
}

// Python's `close` abandons the job, also after `finish`.
TEST(Survival, ARankThatHasFinishedEndsNoEpochOverAPeer) {
  const ShellResult result = shell(
      "VICTIMS=0 ABANDONS_AFTER_FINISH=1 SENNIT_LOG=warn sennit run -n 3 --restart 1 --providers udp -- "
      "surviving_rank");
  expect_all_ok(result, 3);
  EXPECT_EQ(occurrences(result, "ends epoch 1"), 0) << result;
}

TEST(Survival, AnOnWaitIsRefusedARecovery) {
  const ShellResult result = shell("NESTS=0 sennit run -n 2 -- surviving_rank");
  expect_all_ok(result, 2);
  EXPECT_THAT(result.output, HasSubstr("an `on_wait` cannot recover"));
}

TEST(Survival, TheCallersOwnMistakeEndsTheJobAndIsNotRecoveredFrom) {
  const ShellResult result =
      shell("UNEQUAL_SIZES=1 VICTIMS=2 WAIT_SECONDS=0 sennit run -n 3 --keep-going -- surviving_rank");
  EXPECT_THAT(result.output, HasSubstr("different numbers of bytes"));
  EXPECT_NE(result.status, 0);
}

TEST(Survival, WithoutReplacementsTheSurvivorsAreRenumberedInOrder) {
  for (const int seconds : {0, 1}) {
    const ShellResult result =
        shell(fmt::format("VICTIMS=2 WAIT_SECONDS={} sennit run -n 5 --keep-going -- surviving_rank || true", seconds));
    expect_all_ok(result, 4);
    EXPECT_EQ(occurrences(result, "lost [2] new []"), 4) << result;
  }
}

TEST(Survival, OneRankOutlivesAllTheOthersIfTheyHaveCertainlyExited) {
  expect_all_ok(shell("VICTIMS='0 1 2' sennit run -n 4 --restart 1 -- surviving_rank"), 4);
}

TEST(Survival, AMinorityGoesOnThoughReplacementsTakeTheFixedPortsOfTheDead) {
  expect_all_ok(job_script(R"script(
    SENNIT_INTERFACE=$host VICTIMS='0 1 2' sennit run -n 4 --restart 1 --providers udp -- \
      sh -c 'SENNIT_PORT=$((17100 + SENNIT_JOB_RANK)) exec surviving_rank')script"),
                4);
}

TEST(Survival, SurvivorsSayWhoseReplacementTheyAreWaitingFor) {
  const ShellResult result = job_script(std::string(kMachines) + R"(
    VICTIMS=0 timeout 60 sennit run -n 3 --keep-going -- surviving_rank >>$dir/log 2>&1 & started
    for _ in {1..600}; do grep -qs recovering $dir/log && break; sleep 0.05; done
    cp $dir/log $dir/seen; kill "${pids[@]}"; wait; cat $dir/seen)");
  EXPECT_EQ(occurrences(result, "so far for rank 0 to be replaced"), 1) << result;
}

TEST(Survival, ARankThatWasPausedForTooLongIsToldSoAndCanOnlyBeReplaced) {
  const ShellResult result = job_script(std::string(kMachines) + R"(
    SENNIT_PEER_TIMEOUT=2s VICTIMS=1 SIGNAL=19 sennit run -n 4 --restart 1 -- surviving_rank >>$dir/log 2>&1 & started
    await victim; sleep 6
    kill -CONT $(sed -n 's/^victim //p' $dir/log)
    wait_all; cat $dir/log)");
  expect_all_ok(result, 4);
  EXPECT_THAT(result.output, HasSubstr("rank 1 was written off"));
  EXPECT_EQ(occurrences(result, "lost [1] new [1]"), 3) << result;
}

class FirstMachineIsLost : public testing::TestWithParam<const char*> {};

TEST_P(FirstMachineIsLost, ItsRanksAreReplacedAndTheJobGoesOn) {
  expect_all_ok(job_script(std::string(kMachines) + fmt::format(R"(
    machine 0 --root $(address 0):7000; first=$!
    for n in 1 2; do machine $n --root $(address 0):7000; started; done
    await joined; kill -KILL $first; wait $first; sleep 0.5
    {}; started
    wait_all; cat $dir/log)",
                                                                GetParam())),
                6);
}

INSTANTIATE_TEST_SUITE_P(Survival, FirstMachineIsLost,
                         testing::Values("machine 0 --root $(address 0):7000",
                                         "AT=3 machine 0 --join $(address 2):7000"),
                         [](const auto& info) {
                           return info.index == 0 ? "ByTheSameCommand" : "FromElsewhereThroughAnotherMachine";
                         });

// The new launcher knows of no other machine, and nobody is left to announce the exits.
TEST(Survival, TheFirstMachinesNewLauncherIsFoundWithoutATimeout) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(3);
  const ShellResult result = job_script(lab.preamble() + kMachines + R"script(
    export SENNIT_PEER_TIMEOUT=30s
    launch() {
      $lab on $1 sh -c 'echo "launcher $0 is $$"; exec "$@"' $1 \
        sennit run -n 6 --nodes 3 --node-rank $1 --root h0:7000 -- surviving_rank >>$dir/log 2>&1 &
    }
    launch 0; first=$!
    for n in 1 2; do launch $n; started; done
    await joined; sleep 0.5
    $lab on 0 kill -KILL $(sed -n 's/^launcher 0 is //p' $dir/log); wait $first; sleep 0.5
    launch 0; started
    wait_all; cat $dir/log)script");
  expect_all_ok(result, 6);
  EXPECT_EQ(occurrences(result, "peer_unreachable"), 0) << result;
}

TEST(Survival, ARankIsReplacedAfterTheFirstMachineHasMoved) {
  expect_all_ok(job_script(std::string(kMachines) + R"(
    machine 0 --root $(address 0):7000; first=$!
    VICTIMS=2 SIGNAL=19 machine 1 --root $(address 0):7000 --restart 1; started
    machine 2 --root $(address 0):7000; started
    await joined; await victim; kill -KILL $first; wait $first
    kill -KILL $(sed -n 's/^victim //p' $dir/log)
    AT=3 machine 0 --join $(address 2):7000; started
    wait_all; cat $dir/log)"),
                6);
}

TEST(Survival, ASecondProcessForALiveRankDisturbsNobody) {
  const ShellResult result = job_script(std::string(kMachines) + R"(
    for n in 0 1 2; do machine $n --root $(address 0):7000; started; done
    await joined
    JOIN_SECONDS=2 AT=3 machine 1 --join $(address 2):7000; wait $!
    cp $dir/log $dir/seen; kill "${pids[@]}"; wait; cat $dir/seen)");
  EXPECT_THAT(result.output, HasSubstr("waited in vain for the job to take this process as rank 2"));
  EXPECT_EQ(occurrences(result, "lost"), 0) << result;
}

TEST(Survival, RecoverKeepsItsTimeoutWhileAnotherRankHasRunOutOfTime) {
  expect_all_ok(job_script(std::string(kMachines) + R"(
    DIR=$dir sennit run -n 2 -- late_rank recover >>$dir/log 2>&1 & started
    await "rank 0 timed out"; touch $dir/first
    for _ in {1..600}; do grep -qs "rank 1 timed out" $dir/log && break; sleep 0.05; done
    touch $dir/second
    wait_all; status=$?; cat $dir/log; exit $status)"),
                2);
}

TEST(Survival, TheQueueIsToldOfAnEpochThatEndedBetweenTwoSlicesOfRecover) {
  expect_all_ok(job_script(std::string(kMachines) + R"(
    DIR=$dir sennit run -n 2 -- late_rank revoke >>$dir/log 2>&1 & started
    await "rank 0 timed out"; touch $dir/first
    await "rank 1 timed out"; touch $dir/second
    wait_all; status=$?; cat $dir/log; exit $status)"),
                2);
}

// Rank 1 is stopped only to widen the moment between the last rank's vote and the decision.
TEST(Survival, FinishReturnsOnARankThatIsCutOffBrieflyAfterItsVote) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  for (const char* encrypt : {"off", "on"}) {
    const Netlab lab(3);
    expect_all_ok(job_script(lab.preamble() + kMachines + fmt::format("export SENNIT_ENCRYPT={}", encrypt) + R"script(
      export DIR=$dir WORLD_SIZE=3 MASTER_ADDR=h0
      for n in 0 1 2; do RANK=$n $lab on $n timeout 40 late_rank >>$dir/log 2>&1 & started; done
      await "has pid" 3; sleep 0.5
      second=$(sed -n 's/^rank 1 has pid //p' $dir/log)
      $lab on 1 kill -STOP $second; touch $dir/first; sleep 0.5
      $lab cut 2; $lab on 1 kill -CONT $second; sleep 3; $lab heal
      wait_all; status=$?; cat $dir/log; exit $status)script"),
                  3);
  }
}

TEST(Survival, JoiningFailsUnlessAllRanksAgreeOnTheSurviveOption) {
  EXPECT_THAT(
      shell("sennit run -n 2 -- sh -c '[ $SENNIT_JOB_RANK = 0 ] && exec surviving_rank; exec job_rank ring'").output,
      HasSubstr("rank 1 joined without `survive`"));
}

}  // namespace
}  // namespace sennit::test
