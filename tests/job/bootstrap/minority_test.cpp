// Who may go on when most of a job is gone, or seems to be.
#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// `launch N ARGUMENTS` starts a launcher on host N, and `wall N HOOK RULE` gives that host a firewall.
constexpr const char* kLab = R"script(
  launch() {
    local number=$1; shift
    $lab on $number timeout 60 sennit run --node-rank $number --root h0:7000 --keep-going "$@" \
      -- ${PROGRAM:-surviving_rank} >>$dir/log 2>&1 &
  }
  wall() { $lab on $1 nft "add table ip wall; add chain ip wall c { type filter hook $2 priority 0; }; add rule ip wall c $3"; }
  await() { until grep -qs "$1" $dir/log; do sleep 0.05; done; }
  export WAIT_SECONDS=0
)script";

class Minority : public testing::Test {
 protected:
  void SetUp() override {
    SENNIT_SKIP_WITHOUT_NETLAB();
    if (shell("command -v nft").status != 0) GTEST_SKIP() << "needs nft";
  }
};

TEST_F(Minority, AJobOfTwoMachinesSurvivesEitherCrashOnTheLaunchersExitNoticeAlone) {
  for (const char* victim : {"0", "1"}) {
    const Netlab lab(2);
    expect_all_ok(job_script(lab.preamble() + kLab + "export VICTIMS=" + victim + R"(
      for n in 0 1; do wall $n output "meta l4proto icmp drop"; SENNIT_ENCRYPT=1 launch $n -n 2 --nodes 2; done
      wait; cat $dir/log)"),
                  1);
  }
}

TEST_F(Minority, AFirewallThatRejectsPacketsLetsOnlyOneSideGoOn) {
  const Netlab lab(2);
  const ShellResult result = job_script(lab.preamble() + kLab + R"(
    for n in 0 1; do SENNIT_PEER_TIMEOUT=3s launch $n -n 4 --nodes 2; done
    await joined; sleep 1
    for n in 0 1; do wall $n input "iifname eth0 meta l4proto udp reject"; done
    await "ok 0"; await "ok 1"; await "so far for agreement"; sleep 10
    grep -q "error: rank" $dir/log && echo "gave up without proof"
    for n in 0 1; do $lab on $n nft delete table ip wall; done
    PROGRAM="sleep 10" launch 0 -n 4 --nodes 2
    wait; cat $dir/log)");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "ok "), 2) << result;
  EXPECT_EQ(occurrences(result, "gave up without proof"), 0) << result;
  EXPECT_EQ(occurrences(result, "error: rank"), 2) << result;
}

// Its clocks stand still and it is sent nothing while it sleeps, so only the others' last words can tell it.
TEST_F(Minority, ASuspendedRankThatWakesAfterTheOthersHaveFinishedIsWrittenOff) {
  const Netlab lab(1);
  const ShellResult result = job_script(lab.preamble() + kLab + R"script(
    export SENNIT_PEER_TIMEOUT=2s VICTIMS=2 SIGNAL=19 PROGRAM=suspended_rank
    launch 0 -n 3 --providers udp
    await victim; victim=$(sed -n 's/^victim //p' $dir/log)
    ports=$($lab on 0 ss -Hunap | awk "/pid=$victim,/ { sub(/.*:/, \"\", \$4); print \$4 }" | paste -sd,)
    wall 0 input "udp dport { $ports } drop"
    await "ok 0"; await "ok 1"; sleep 1
    $lab on 0 nft delete table ip wall; $lab on 0 kill -CONT $victim
    wait; cat $dir/log)script");
  expect_all_ok(result, 2);
  EXPECT_EQ(occurrences(result, "ok "), 2) << result;
  EXPECT_THAT(result.output, HasSubstr("error: rank 2"));
}

}  // namespace
}  // namespace sennit::test
