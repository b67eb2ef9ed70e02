// `sennit run` and `Job` together, on real processes.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

TEST(Run, WithoutALauncherAProgramIsAJobOfOne) { expect_all_ok(job_script("job_rank ring"), 1); }

TEST(Run, StartsAJobOnEveryMixOfProviders) {
  for (const char* providers : {"shm,udp", "shm", "udp", "direct", "shm,direct --providers udp --providers shm,udp"}) {
    SCOPED_TRACE(providers);
    expect_all_ok(shell(fmt::format("sennit run -n 12 --providers {} -- job_rank ring", providers)), 12);
  }
}

TEST(Run, FirstContactInAJobNeedsNoChallenge) {
  expect_all_ok(shell("sennit run -n 4 --providers udp -- job_rank introduce"), 4);
}

TEST(Run, NorDoesItAfterAJoinOfOverThePeerTimeout) {
  expect_all_ok(shell("SENNIT_PEER_TIMEOUT=4s sennit run -n 4 --providers udp -- "
                      "sh -c 'test $SENNIT_JOB_RANK = 3 && sleep 5; exec job_rank introduce'"),
                4);
}

TEST(Run, EveryRankIsReachableOnceAnyHasJoined) {
  expect_all_ok(shell("sennit run -n 100 --providers shm -- job_rank hasty"), 100);
}

TEST(Run, StartsMoreRanksThanItMayOpenFiles) {
  expect_all_ok(shell("ulimit -n 128; sennit run -n 200 -- job_rank ring"), 200);
}

TEST(Run, GathersAnySizeUnderLoss) {
  expect_all_ok(shell("SENNIT_INJECT_LOSS=10 sennit run -n 11 --providers udp -- job_rank gather"), 11);
}

TEST(Run, AnAllGatherOfUnequalSizesFailsOnEveryRank) {
  const ShellResult result = shell("sennit run -n 4 -- job_rank uneven");
  EXPECT_EQ(occurrences(result, "different numbers of bytes"), 4) << result;
}

TEST(Run, RanksThatItCannotSeeAreTheirOwnWitnesses) {
  if (shell("unshare --ipc --net true").status != 0) GTEST_SKIP() << "needs root, for a namespace";
  // In a network of its own, no other test's process can draw the dead rank's port and answer for it.
  const ShellResult result = shell(R"(unshare --net bash -ec '
    ip link set lo up
    sennit run -n 2 --providers udp -- unshare --ipc collectives_rank mourn')");
  EXPECT_EQ(occurrences(result, "peer_exited"), 1) << result;
}

TEST(Run, SpreadsRanksInBlocksOverLaunchersThatStartInAnyOrder) {
  const ShellResult result = job_script(R"(
    for node in 2 1 0; do
      sennit run -n 8 --nodes 3 --node-rank $node --root $host:7000 -- \
        sh -c "echo $node has \$SENNIT_JOB_RANK; exec job_rank ring" & started
      sleep 0.5
    done
    wait_all)");
  expect_all_ok(result, 8);
  for (const char* line : {"0 has 2", "1 has 3", "1 has 5", "2 has 6"}) EXPECT_THAT(result.output, HasSubstr(line));
}

TEST(Run, NumbersEachMachinesSparesAfterAllBlocks) {
  const ShellResult result = job_script(R"(
    sennit run -n 5 --nodes 2 --node-rank 1 --root $host:7000 --spares 2 -- \
      sh -c 'echo $SENNIT_JOB_LOCAL_RANK is $SENNIT_JOB_RANK of $SENNIT_JOB_SIZE from $SENNIT_JOB_FIRST_SIZE')");
  EXPECT_EQ(occurrences(result, " of 9 from 5"), 4) << result;
  for (const char* line : {"0 is 3 ", "1 is 4 ", "2 is 7 ", "3 is 8 "}) EXPECT_THAT(result.output, HasSubstr(line));
  EXPECT_THAT(shell("sennit run -n 4 --spares 1 --start-with 2 -- true").output, HasSubstr("excludes"));
  EXPECT_THAT(shell("sennit run -n 4000 --nodes 4000 --spares 1000000 -- true").output, HasSubstr("at most"));
}

TEST(Run, StaysAsTheWitnessOfALargeJobThatHasSucceeded) {
  const auto began = std::chrono::steady_clock::now();
  EXPECT_EQ(job_script("sennit run -n 1000 --nodes 1000 --node-rank 1 --root $host:7000 -- true").status, 0);
  EXPECT_GE(std::chrono::steady_clock::now() - began, std::chrono::seconds(2));
}

TEST(Run, NamesRanksThatNeverArrive) {
  const ShellResult result = job_script(R"(
    JOIN_SECONDS=8 sennit run -n 4 -- sh -c '[ $SENNIT_JOB_RANK = 2 ] || exec job_rank ring')");
  EXPECT_EQ(result.status, 3);
  EXPECT_EQ(occurrences(result, "rank 2 never arrived"), 3) << result;
}

TEST(Run, ARankThatDiesWhileWaitingDoesNotKeepTheAddressTableFromItsChildren) {
  // Rank 1 has children. It has 5 s to report, and is dead before the last rank starts.
  const ShellResult result = job_script(R"(export dir
    JOIN_SECONDS=1000 sennit run -n 12 --keep-going -- sh -c 'case $SENNIT_JOB_RANK in
      1) timeout --foreground -s KILL 5 job_rank ring; touch $dir/dead ;;
      11) until [ -e $dir/dead ]; do sleep 0.1; done; exec job_rank ring ;;
      *) exec job_rank ring ;;
    esac')");
  EXPECT_EQ(occurrences(result, "error: rank 1 failed"), 11) << result;
}

TEST(Run, TheAddressTableGoesRoundARankZeroThatDiesWhileWaiting) {
  // It has 5 s to report, and so has rank 1, whose children must not be missed either.
  const ShellResult result = job_script(R"(export dir
    JOIN_SECONDS=1000 sennit run -n 12 --keep-going -- sh -c 'case $SENNIT_JOB_RANK in
      0|1) timeout --foreground -s KILL 5 job_rank ring; touch $dir/dead$SENNIT_JOB_RANK ;;
      11) until [ -e $dir/dead0 -a -e $dir/dead1 ]; do sleep 0.1; done; exec job_rank ring ;;
      *) exec job_rank ring ;;
    esac')");
  EXPECT_EQ(occurrences(result, "error: rank 0 failed") + occurrences(result, "error: rank 1 failed"), 10) << result;
}

TEST(Run, NamesAnAbsentBootstrapServer) {
  const ShellResult result =
      job_script("JOIN_SECONDS=1 sennit run -n 2 --nodes 2 --node-rank 1 --root $host:7000 -- job_rank ring");
  EXPECT_THAT(result.output, HasSubstr("no answer from the bootstrap server at 127."));
}

TEST(Run, AdmitsOnlyHoldersOfTheKey) {
  const ShellResult result = job_script(R"(
    sennit run -n 2 --nodes 2 --node-rank 0 --root $host:7000 -- job_rank ring & root=$!
    SENNIT_KEY=wrong sennit run -n 2 --nodes 2 --node-rank 1 --root $host:7000 -- job_rank ring && exit 9
    sennit run -n 2 --nodes 2 --node-rank 1 --root $host:7000 -- job_rank ring && wait $root)");
  EXPECT_THAT(result.output, HasSubstr("holds another key"));
  expect_all_ok(result, 2);
}

TEST(Run, GivesEachJobAFreshKey) {
  const std::string command = "env -u SENNIT_KEY sennit run -n 1 -- printenv SENNIT_JOB_KEY";
  const ShellResult first = shell(command);
  EXPECT_EQ(first.output.size(), 65U);
  EXPECT_NE(first.output, shell(command).output);
}

TEST(Run, PinsRanks) { EXPECT_EQ(shell("env -u OMP_NUM_THREADS sennit run -n 2 --pin -- nproc").output, "1\n1\n"); }

TEST(Run, PassesTheProgramsArgumentsAsTheyAre) {
  EXPECT_EQ(shell("sennit run -n 1 -- printf '<%s>' '[1,2]' '[]' '' -- -n '[a]'").output, "<[1,2]><[]><><--><-n><[a]>");
}

TEST(Run, TakesEverythingAfterTheProgramForItsArguments) {
  EXPECT_EQ(shell("sennit run -n 1 printf '<%s>' '[1,2]' '[]' --restart 3 -- -h").output,
            "<[1,2]><[]><--restart><3><--><-h>");
}

TEST(Run, SaysWhyAProgramCannotStart) {
  const ShellResult result = shell("sennit run -n 3 -- no-such-program");
  EXPECT_NE(result.status, 0);
  EXPECT_EQ(occurrences(result, "cannot run no-such-program"), 1) << result;
}

TEST(Run, EndsTheOthersAfterAFailureUnlessToldToKeepGoing) {
  const std::string ranks = R"( -- sh -c '[ $SENNIT_JOB_RANK = 0 ] && exit 5; sleep $NAP; echo survived')";
  const ShellResult ended = shell("NAP=1000 sennit run -n 2 --grace 0.1" + ranks);
  EXPECT_EQ(ended.status, 5) << ended;
  EXPECT_THAT(ended.output, HasSubstr("rank 0 exited with status 5"));
  const ShellResult kept = shell("NAP=1 sennit run -n 2 --grace 0.1 --keep-going" + ranks);
  EXPECT_EQ(kept.status, 5);
  EXPECT_THAT(kept.output, HasSubstr("survived"));
}

TEST(Run, ThatKeepsGoingRestartsRanksAfterAnotherIsLostForGood) {
  const ShellResult result = job_script(R"(
    export dir
    sennit run -n 2 --restart 1 --keep-going 2>$dir/log -- sh -c 'case $SENNIT_JOB_RANK,$SENNIT_JOB_RESTARTS in
      0,*) exit 5;;
      1,0) until grep -q "status 5$" $dir/log; do sleep 0.05; done; exit 6;;
      1,1) echo restarted;; esac')");
  EXPECT_EQ(result.status, 5) << result;
  EXPECT_THAT(result.output, HasSubstr("restarted"));
}

TEST(Run, ARestartThatCannotBeginCostsOnlyThatRank) {
  const ShellResult result = job_script(R"(
    export dir; ln -s /bin/sh $dir/sh
    sennit run -n 2 --restart 1 --keep-going 2>$dir/log -- $dir/sh -c 'case $SENNIT_JOB_RANK in
      0) until test -e $dir/started; do sleep 0.05; done; rm $dir/sh; exit 5;;
      1) touch $dir/started; until grep -q "cannot run" $dir/log; do sleep 0.05; done; echo survived;; esac')");
  EXPECT_EQ(result.status, 5) << result;
  EXPECT_THAT(result.output, HasSubstr("survived"));
}

TEST(Run, RestartsARankThoughItCannotSaySo) {
  for (const char* log : {"exec 2>/dev/full", "exec 2>&-", "exec <&- 2>&-", "exec 2> >(true); wait $!"}) {
    const ShellResult result = job_script(fmt::format(R"({}; export dir
      sennit run -n 2 --restart 1 -- sh -c 'case $SENNIT_JOB_RANK,$SENNIT_JOB_RESTARTS in
        0,0) exit 5;;
        0,1) sleep 0.2; touch $dir/back;;
        1,0) until test -e $dir/back; do sleep 0.05; done;;
        1,1) exit 6;; esac')",
                                                      log));
    EXPECT_EQ(result.status, 0) << log << result;
  }
}

class Signalled : public testing::TestWithParam<const char*> {};

// The pipe reaches its end only when every process that inherited it has gone.
TEST_P(Signalled, TheLauncherLeavesNothingRunning) {
  const ShellResult result = job_script(fmt::format(R"(
    mkfifo $dir/pipe
    set -m
    sennit run -n 3 -- sh -c 'trap "" INT TERM; sleep 100 & echo up; wait' >$dir/pipe & launcher=$!
    exec 3<$dir/pipe
    read -u 3; read -u 3; read -u 3
    kill -{} $launcher
    timeout 60 cat <&3)",
                                                    GetParam()));
  EXPECT_EQ(result.status, 0) << result;
}

TEST_P(Signalled, TheLauncherLeavesNothingRunningThatHasLeftItsProcessGroup) {
  const ShellResult result = job_script(fmt::format(R"script(
    mkfifo $dir/pipe
    set -m
    sennit run -n 3 -- sh -c 'trap "" INT TERM; nap="echo up; exec sleep 100"; case $SENNIT_JOB_RANK in
      0) exec env -i timeout 1h sh -c "$nap";;
      1) env -i setsid sh -c "$nap" & wait;;
      2) (setsid sh -c "$nap" &); sleep 100;; esac' >$dir/pipe & launcher=$!
    exec 3<$dir/pipe
    read -u 3; read -u 3; read -u 3
    kill -{} $launcher
    timeout 60 cat <&3)script",
                                                    GetParam()));
  EXPECT_EQ(result.status, 0) << result;
}

INSTANTIATE_TEST_SUITE_P(Run, Signalled, testing::Values("INT", "TERM", "KILL"),
                         [](const auto& info) { return info.param; });

class RankDies : public testing::TestWithParam<std::tuple<std::string, int>> {
 protected:
  static std::string launcher() {
    const auto& [providers, victim] = GetParam();
    return fmt::format("VICTIM={} sennit run -n 12 --providers {} ", victim, providers);
  }
};

TEST_P(RankDies, EveryOtherRankNamesIt) {
  const ShellResult result = shell(launcher() + "-- job_rank die");
  EXPECT_EQ(result.status, 128 + 9);
  EXPECT_EQ(occurrences(result, fmt::format("error: rank {} failed", std::get<1>(GetParam()))), 11) << result;
}

TEST_P(RankDies, ItRejoinsAtItsOldAddress) {
  const ShellResult result = shell(launcher() + "--restart 1 -- job_rank restart");
  expect_all_ok(result, 12);
  EXPECT_EQ(occurrences(result, "same address"), 11) << result;
}

// The root of the tree, a rank with children, and a leaf.
INSTANTIATE_TEST_SUITE_P(Run, RankDies, testing::Combine(testing::Values("udp", "shm"), testing::Values(0, 1, 11)),
                         [](const auto& info) {
                           return fmt::format("{}_{}", std::get<0>(info.param), std::get<1>(info.param));
                         });

TEST(Run, AnyThreadsMayRefreshWhileAnotherUsesTheWorld) {
  const ShellResult result = shell("sennit run -n 2 --restart 40 -- job_rank threads");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "run: rank 0"), 0) << result;
}

TEST(Run, ARankRejoinsFromAnotherAddress) {
  const ShellResult result = shell(R"(sennit run -n 4 --restart 1 -- \
      sh -c 'SENNIT_INTERFACE=127.0.0.$((1 + SENNIT_JOB_RESTARTS)) exec job_rank restart')");
  expect_all_ok(result, 4);
  EXPECT_EQ(occurrences(result, "new address"), 3) << result;
}

TEST(Run, AStartedJobGoesOnWithoutTheBootstrapServer) {
  // The launcher is the bootstrap server, and nothing else. Its ranks run on while it is frozen.
  expect_all_ok(job_script(R"(
    GO_FILE=$dir/go sennit run -n 4 -- job_rank pause >$dir/out 2>&1 & launcher=$!
    until grep -qs joined $dir/out; do sleep 0.05; done
    kill -STOP $launcher; touch $dir/go
    until (($(grep -c '^ok\|^error' $dir/out) == 4)); do sleep 0.05; done
    kill -CONT $launcher; wait $launcher; cat $dir/out)"),
                4);
}

}  // namespace
}  // namespace sennit::test
