// No single death, at any moment, leaves a job waiting in `join`. The simulator has only a model of joining.
#include <cstdlib>

#include "base/random.hpp"
#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

constexpr int kRanks = 9;

/// `rank` runs a rank, and dooms the victim's first process. The victim starts last or with the others.
constexpr const char* kRank = R"script(
  cat >$dir/rank <<'END'
    if [ ${SENNIT_JOB_RANK:-$RANK} = $VICTIM ] && mkdir $dir/doomed 2>/dev/null; then
      sleep $DELAY; export DIE_AFTER_US=$MOMENT
    fi
    exec joining_rank
END
  export dir
  launch() {
    for node in 0 1 2; do
      $lab on $node timeout 100 sennit run -n 9 --nodes 3 --node-rank $node --root h0:7000 "$@" -- sh $dir/rank & started
    done
  }
)script";

/// Joining takes some milliseconds. SEED and TRIALS choose other moments, and more of them.
class DeathWhileJoining : public testing::Test {
 protected:
  void SetUp() override { SENNIT_SKIP_WITHOUT_NETLAB(); }

  template <class Judge>
  static void at_random_moments(const std::string& script, int trials, Judge judge) {
    const auto number_in = [](const char* name, int usual) {
      const char* text = std::getenv(name);
      return text != nullptr ? std::stoi(text) : usual;
    };
    const Netlab lab(3);
    Random random(number_in("SEED", 1));
    for (int trial = 0; trial < number_in("TRIALS", trials) && !HasFailure(); ++trial) {
      // Ranks 0 and 3 pass the table on, and rank 0 may hold the server.
      const auto victim = std::array<std::uint64_t, 4>{0, 0, 3, random.below(kRanks)}[random.below(4)];
      const std::string death = fmt::format("export VICTIM={} MOMENT={} DELAY={}\n", victim,
                                            random.below(2000 << random.below(6)), random.chance(0.7) ? "0.3" : "0");
      SCOPED_TRACE(death);
      judge(job_script(lab.preamble() + death + kRank + script));
    }
  }
};

TEST_F(DeathWhileJoining, ASurvivingJobFinishesUnderSennitRun) {
  at_random_moments("SURVIVE=1 launch --restart 1; wait_all", 3,
                    [](const ShellResult& result) { expect_all_ok(result, kRanks); });
}

TEST_F(DeathWhileJoining, ASurvivingJobFinishesUnderTorchrunVariables) {
  at_random_moments(R"(
    export SURVIVE=1 WORLD_SIZE=9 MASTER_ADDR=h0
    for rank in {0..8}; do
      RANK=$rank $lab on $((rank / 3)) timeout 100 sh -c 'sh $dir/rank || sh $dir/rank' & started
    done
    wait_all)",
                    8, [](const ShellResult& result) { expect_all_ok(result, kRanks); });
}

TEST_F(DeathWhileJoining, EveryOtherRankOfAPlainJobGetsAnError) {
  at_random_moments("launch --keep-going; wait", 3,
                    [](const ShellResult& result) { EXPECT_EQ(occurrences(result, "error: "), kRanks - 1) << result; });
}

TEST(Joining, FailsWhenTheBootstrapServerDiesAndStaysAway) {
  const ShellResult result = job_script(R"(
    export WORLD_SIZE=3 MASTER_ADDR=$host SENNIT_PEER_TIMEOUT=3s
    RANK=0 joining_rank 2>$dir/server & server=$!
    RANK=1 timeout 100 joining_rank & started
    until grep -qs 'so far for rank 2$' $dir/server; do sleep 0.1; done
    kill -KILL $server; wait_all)");
  EXPECT_THAT(result.output, testing::HasSubstr("has gone"));
}

TEST(Joining, GoesOnAtABootstrapServerThatHasRestarted) {
  expect_all_ok(job_script(R"(
    export WORLD_SIZE=3 MASTER_ADDR=$host SENNIT_PEER_TIMEOUT=60s
    RANK=0 joining_rank 2>$dir/server & server=$!
    RANK=1 timeout 100 joining_rank & started
    until grep -qs 'so far for rank 2$' $dir/server; do sleep 0.1; done
    kill -KILL $server; wait $server
    for rank in 0 2; do RANK=$rank timeout 100 joining_rank & started; done
    wait_all)"),
                3);
}

TEST(Joining, FailsOnTheRootsMachineTooWhenRank0OfASurvivingJobDiesAndStaysAway) {
  const ShellResult result = job_script(R"(
    export WORLD_SIZE=4 MASTER_ADDR=$host SENNIT_PEER_TIMEOUT=3s SURVIVE=1
    RANK=0 joining_rank 2>$dir/server & server=$!
    for rank in 1 2; do RANK=$rank timeout 60 joining_rank & started; done
    until grep -qs 'so far for rank 3$' $dir/server; do sleep 0.1; done
    kill -KILL $server; wait_all)");
  EXPECT_EQ(occurrences(result, "error: "), 2) << result;
}

TEST(Joining, OutlastsAPauseOfTheWaitingRankItself) {
  expect_all_ok(job_script(R"(
    export WORLD_SIZE=3 MASTER_ADDR=$host
    RANK=0 joining_rank 2>$dir/server & server=$!; started
    RANK=1 joining_rank & waiter=$!; started
    until grep -qs 'so far for rank 2$' $dir/server; do sleep 0.1; done
    kill -STOP $server; sleep 2.2  # A request is then on its way.
    kill -STOP $waiter; kill -CONT $server; sleep 13; kill -CONT $waiter; sleep 3
    RANK=2 timeout 30 joining_rank || kill $server $waiter
    wait_all)"),
                3);
}

TEST(Joining, TakesARankWhoseLauncherIsRunAgainAsSoonAsItHasFailed) {
  expect_all_ok(job_script(R"(
    launch() { timeout 60 sennit run -n 2 --nodes 2 --node-rank $1 --root $host:7000 -- sh -c '$RUN'; }
    export SENNIT_INTERFACE=$host
    RUN=joining_rank launch 0 & started
    sleep 0.7; RUN=false launch 1 || RUN=joining_rank launch 1 & started
    wait_all)"),
                2);
}

TEST(DeathOfEveryRank, EndsTheJoiningOfTheirRestarts) {
  for (const char* providers : {"udp", "shm,udp"}) {
    const ShellResult result = job_script(fmt::format(R"(
      export SENNIT_PEER_TIMEOUT=3s
      timeout 50 sennit run -n 3 --restart 1 --providers {} -- sh -c '
        [ $SENNIT_JOB_RESTARTS = 0 ] && export DIE_AFTER_US=2000000 || sleep 2; SURVIVE=1 exec joining_rank')",
                                                      providers));
    EXPECT_NE(result.status, 124) << result;
  }
}

// The first machine's launcher has gone, and its server with it, by the time the other's rank is started again.
TEST(DeathOfEveryRank, EndsTheJoiningOfARestartThatFindsNoServer) {
  for (const char* survive : {"SURVIVE=1", ""}) {
    const ShellResult result = job_script(fmt::format(R"(
      export SENNIT_INTERFACE=$host SENNIT_PEER_TIMEOUT=3s dir {}
      launch() {{ timeout 50 sennit run -n 2 --nodes 2 --node-rank $1 --restart $1 --root $host:7000 -- sh -c '
        [ $SENNIT_JOB_RESTARTS != 0 ] || {{ echo $$ >>$dir/pids; DIE_AFTER_US=500000000 exec joining_rank 2>>$dir/said; }}
        until [ -e $dir/gone ]; do sleep 0.1; done; exec joining_rank'; }}
      touch $dir/said
      (launch 0; touch $dir/gone) &
      launch 1 & started
      until (($(grep -c joined $dir/said) == 2)); do sleep 0.1; done
      kill -KILL $(<$dir/pids); wait_all)",
                                                      survive));
    EXPECT_THAT(result.output, testing::HasSubstr("error: cannot join the job")) << survive;
  }
}

/// Ranks 0 and 1 are in a job, and a second rank 1 waits for the first to fail. Then both members die.
constexpr const char* kJobDiesUnderANewcomer = R"(
    export WORLD_SIZE=2 MASTER_ADDR=$host SENNIT_PEER_TIMEOUT=3s SURVIVE=1
    for rank in 0 1; do RANK=$rank DIE_AFTER_US=500000000 joining_rank 2>$dir/$rank & members+=($!); done
    until grep -qs joined $dir/0 && grep -qs joined $dir/1; do sleep 0.1; done
    RANK=1 SENNIT_JOB_RESTARTS=$restarts timeout 100 joining_rank 2>$dir/said & newcomer=$!
    until grep -qs 'to take this process\|error' $dir/said; do sleep 0.1; done
    kill -KILL ${members[@]}
)";

TEST(DeathOfEveryRank, EndsTheWaitOfAReplacement) {
  const ShellResult result =
      job_script(std::string("restarts=1") + kJobDiesUnderANewcomer + "wait $newcomer; cat $dir/said");
  EXPECT_THAT(result.output, testing::HasSubstr("error: cannot join the job: its members have all exited"));
}

TEST(DeathOfEveryRank, LetsARetryOfTheWholeJobBegin) {
  expect_all_ok(job_script(std::string("restarts=0") + kJobDiesUnderANewcomer +
                           "RANK=0 timeout 60 joining_rank && wait $newcomer"),
                2);
}

TEST(Joining, FailsForARankThatComesJustAfterTheOnlyRankOfTheFirstMachineHasFailed) {
  const ShellResult result = job_script(R"(
    launch() { timeout 30 sennit run -n 2 --nodes 2 --node-rank $1 --root $host:7000 -- sh -c "$2"; }
    export SENNIT_INTERFACE=$host dir
    launch 1 'touch $dir/up; until grep -qs exited $dir/log; do sleep 0.05; done; sleep 0.2; joining_rank' &
    until [ -e $dir/up ]; do sleep 0.05; done
    launch 0 false 2>$dir/log; wait)");
  EXPECT_THAT(result.output, testing::HasSubstr("rank 0 never arrived"));
}

}  // namespace
}  // namespace sennit::test
