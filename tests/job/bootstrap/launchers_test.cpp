// Jobs under the launchers that clusters already have, and across netlab's hosts.
#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

const std::string kNight = "sennit night --steps 5 --json";
const std::string kMpirun = "env -u SENNIT_KEY mpirun --allow-run-as-root --oversubscribe --bind-to none ";

ShellResult lab_script(const Netlab& lab, const std::string& script) { return job_script(lab.preamble() + script); }

void expect_right_nights(const ShellResult& result, int nights) {
  EXPECT_EQ(result.status, 0) << result;
  ShellResult compact = result;
  std::erase(compact.output, ' ');
  EXPECT_EQ(occurrences(compact, "\"wrong\":0"), nights) << result;
}

TEST(Launchers, SennitRunRunsANight) { expect_right_nights(shell("sennit run -n 4 -- " + kNight), 1); }

TEST(Launchers, MpirunStartsAJob) {
  expect_all_ok(shell(kMpirun + "-n 5 job_rank ring"), 5);
  expect_right_nights(shell(kMpirun + "-n 4 " + kNight), 1);
}

TEST(Launchers, AProgramMayUseMpiTooWhicheverStartsFirst) {
  if (shell("command -v beside_mpi").status != 0) GTEST_SKIP() << "needs libopenmpi-dev";
  for (const char* order : {"mpi-first", "sennit-first"}) {
    expect_all_ok(shell(fmt::format("{} -n 3 beside_mpi {}", kMpirun, order)), 3);
  }
}

TEST(Launchers, MpirunNamesARankThatNeverArrives) {
  const ShellResult result =
      shell("JOIN_SECONDS=8 " + kMpirun + R"(-n 3 sh -c '[ $PMIX_RANK = 1 ] && exec sleep 100; exec job_rank ring')");
  EXPECT_THAT(result.output, testing::HasSubstr("rank 1 never arrived"));
}

TEST(Launchers, AJobStartsFromTorchrunVariables) {
  const auto run = [](const std::string& program) {
    return job_script(fmt::format(
        "for rank in 3 2 1 0; do RANK=$rank WORLD_SIZE=4 MASTER_ADDR=$host {} & started; done; wait_all", program));
  };
  expect_all_ok(run("job_rank ring"), 4);
  expect_right_nights(run(kNight), 1);
}

TEST(Launchers, SlurmStartsAJobWithAndWithoutPmix) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  expect_right_nights(job_script(fmt::format(R"({}/tests/job/bootstrap/slurm-cluster '
      for mpi in none pmix; do srun --mpi=$mpi -N 2 -n 6 {}; done
      srun -N 2 -n 6 --distribution cyclic job_rank ring')",
                                             SENNIT_SOURCE_DIR, kNight)),
                      2);
}

TEST(Launchers, NoRankEncryptsWithAKeyThatSlurmHasSentToSeveralMachines) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = job_script(SENNIT_SOURCE_DIR R"(/tests/job/bootstrap/slurm-cluster '
      srun -N 2 -n 2 sh -c "SENNIT_KEY=set-on-each-machine job_rank ring; exit"
      srun -N 2 -n 2 sh -c "SENNIT_KEY=set-on-each-machine exec job_rank ring" || true
      export SENNIT_KEY=sent-by-slurm
      srun -N 1 -n 2 job_rank ring
      SENNIT_ENCRYPT=0 srun -N 2 -n 2 job_rank ring
      srun -N 2 -n 2 sh -c "job_rank ring; exit" || true
      srun -N 2 -n 2 job_rank ring || true')");
  EXPECT_EQ(occurrences(result, "ok 1 of 2"), 3) << result;
  EXPECT_EQ(occurrences(result, "Run `unset SENNIT_KEY` before srun"), 6) << result;
  EXPECT_EQ(occurrences(result, "`PROGRAM; exit` in place of `exec PROGRAM`"), 6) << result;
}

TEST(Launchers, MachinesJoinThroughTheirRelaysUnderLossThoughTheRootIsLate) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  expect_all_ok(lab_script(Netlab(4, "wire"), R"(
    $lab loss 10
    for node in 3 2 1 0; do
      ((node > 0)) || sleep 10  # longer than the library waits for a peer
      providers=(shm,udp udp shm,direct direct)
      $lab on $node sennit run -n 32 --nodes 4 --node-rank $node --root h0:7000 --providers ${providers[node]} -- \
        job_rank ring & started
    done
    wait_all)"),
                32);
}

TEST(Launchers, MachinesUseTheNetworkThatLeadsToTheRootAndNotTheirDefaultRoute) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  expect_all_ok(lab_script(Netlab(2), R"(
    for node in 0 1; do
      $lab on $node sh -ec 'ip link add out type veth peer name beyond; ip address add 192.0.2.2/24 dev out
                            ip link set out up; ip link set beyond up; ip route replace default via 192.0.2.1'
    done
    for node in 0 1; do
      $lab on $node sennit run -n 4 --nodes 2 --node-rank $node --root h0:7000 -- job_rank ring & started
    done
    wait_all)"),
                4);
}

TEST(Launchers, MpirunUsesTheNetworkThatJoinsItsHosts) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  expect_all_ok(lab_script(Netlab(2), "JOIN_SECONDS=30 SLOTS=2 $lab mpirun -n 4 -x PATH -x JOIN_SECONDS " +
                                          kTwoNetworks + "--debian job_rank ring"),
                4);
}

TEST(Launchers, SlurmUsesTheNetworkThatJoinsItsHosts) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = job_script(fmt::format(R"(JOIN_SECONDS=30 {}/tests/job/bootstrap/slurm-cluster '
      for mpi in none pmix; do srun --mpi=$mpi -N 2 -n 4 {} --debian job_rank ring || true; done')",
                                                    SENNIT_SOURCE_DIR, kTwoNetworks));
  EXPECT_EQ(occurrences(result, "ok 3 of 4"), 2) << result;
}

TEST(Launchers, NoThreadOfJoiningTakesTheApplicationsSignals) {
  expect_all_ok(job_script(R"(
    for rank in 0 1; do RANK=$rank WORLD_SIZE=2 MASTER_ADDR=$host job_rank signal & started; done; wait_all)"),
                2);
}

TEST(Launchers, MpirunsThreadsDoNotTakeTheApplicationsSignals) {
  expect_all_ok(shell(kMpirun + "-n 2 job_rank signal"), 2);
}

TEST(Launchers, EveryRankBehindARelayLearnsOfAWrongKey) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = lab_script(Netlab(2), R"(
    $lab on 0 sennit run -n 8 --nodes 2 --node-rank 0 --root h0:7000 -- job_rank ring >/dev/null 2>&1 &
    SENNIT_KEY=wrong $lab on 1 sennit run -n 8 --nodes 2 --node-rank 1 --root h0:7000 -- job_rank ring)");
  EXPECT_EQ(occurrences(result, "holds another key"), 4) << result;
}

}  // namespace
}  // namespace sennit::test
