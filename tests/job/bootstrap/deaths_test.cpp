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

}  // namespace
}  // namespace sennit::test
