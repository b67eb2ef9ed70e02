// Debian's own programs, unchanged, on one machine and across two hosts that lose 1% of their packets. Each endpoint
// reports its statistics when it closes, which proves where the bytes went.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <optional>
#include <regex>

#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;
using testing::Not;

enum class Where { one_machine, lossy_hosts };

// The line that docs/libfabric.md gives, and what it adds for one-sided communication.
constexpr char kMessages[] =
    "--mca pml cm --mca mtl ofi --mca opal_common_ofi_provider_include sennit -x FI_PROVIDER_PATH";
constexpr char kOneSided[] = "--mca osc rdma,sm --mca btl ofi,self --mca osc_rdma_acc_use_amo 0";

// Both define `on HOST COMMAND...`, `launch MPIRUN_ARGUMENTS...` and `$server`.
constexpr char kOneMachine[] = R"(
  on() { "${@:2}"; }
  launch() { ${MPIRUN:-mpirun} --allow-run-as-root --oversubscribe --bind-to none "$@"; }
  server=127.0.0.1)";
constexpr char kLossyHosts[] = R"(
  export SLOTS=2
  on() { "$lab" on "$@"; }
  launch() { "$lab" mpirun --map-by node "$@"; }
  server=$("$lab" addr 0))";

/// A counter's value in each endpoint's report that has it.
std::vector<std::uint64_t> reported(const std::string& output, const std::string& counter) {
  const std::regex pattern(" " + counter + "=([0-9]+)");
  std::vector<std::uint64_t> values;
  for (std::sregex_iterator match(output.begin(), output.end(), pattern), end; match != end; ++match) {
    values.push_back(std::stoull((*match)[1]));
  }
  return values;
}

class Programs : public testing::TestWithParam<Where> {
 protected:
  void SetUp() override {
    if (!across_hosts()) return;
    SENNIT_SKIP_WITHOUT_NETLAB();
    lab_.emplace(2, "lossy");
  }

  static bool across_hosts() { return GetParam() == Where::lossy_hosts; }

  /// Runs a script in a scratch folder. It may call `mpi RANKS COMMAND...`.
  ShellResult run(const std::string& script) const {
    return shell(fmt::format(R"(set -e
      source='{}' scratch=$(mktemp -d)
      trap 'rm -rf "$scratch"' EXIT
      {}
      export FI_PROVIDER_PATH='{}/lib' FI_SENNIT_REPORT=1 OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
      {}
      mpi() {{ launch {} -x FI_SENNIT_REPORT -x OMP_NUM_THREADS -x OPENBLAS_NUM_THREADS \
                 --mca mpi_yield_when_idle 1 -np "$@"; }}
      cd "$scratch"
      {})",
                             SENNIT_SOURCE_DIR, lab_ ? lab_->preamble() : "", SENNIT_BUILD_DIR,
                             across_hosts() ? kLossyHosts : kOneMachine, kMessages, script));
  }

  /// At least `senders` endpoints each sent `bytes` or more, by the route that this placement should take.
  static void expect_carried(const ShellResult& result, std::ptrdiff_t senders, std::uint64_t bytes) {
    EXPECT_EQ(result.status, 0) << result;
    const auto sent = reported(result.output, across_hosts() ? "bytes_sent" : "shm_bytes_sent");
    EXPECT_GE(std::ranges::count_if(sent, [&](std::uint64_t value) { return value >= bytes; }), senders) << result;
    if (across_hosts()) {
      EXPECT_FALSE(reported(result.output, "retransmissions").empty()) << result;
    }
  }

 private:
  std::optional<Netlab> lab_;
};

INSTANTIATE_TEST_SUITE_P(, Programs, testing::Values(Where::one_machine, Where::lossy_hosts), [](const auto& info) {
  return info.param == Where::one_machine ? "OneMachine" : "LossyHosts";
});

TEST_P(Programs, PingpongChecksItsData) {
  const ShellResult result = run(R"(
    port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("", 0)); print(s.getsockname()[1])')
    for mode in "msg -S 8 -I 100" "tagged -S 1048576 -I 4"; do
      on 0 fi_pingpong -p sennit -e rdm -c -m $mode -B $port &
      until on 0 ss -Hltn "sport = $port" | grep -q .; do kill -0 $!; sleep 0.05; done
      on 1 fi_pingpong -p sennit -e rdm -c -m $mode -P $port $server
      wait $!
    done)");
  expect_carried(result, 2, 4 << 20);
}

TEST_P(Programs, NetpipeChecksIntegrity) {
  const ShellResult result = run("mpi 2 NPopenmpi -i -n 4 -p 0 -u 1048576");
  // The other rank may print its report in the middle of the last line.
  const std::string lines = std::regex_replace(result.output, std::regex("sennit: endpoint [^\n]*\n"), "");
  EXPECT_THAT(lines, HasSubstr("786433 bytes      4 times -->  Integrity check passed"));
  EXPECT_THAT(result.output, testing::ContainsRegex("(Integrity check passed.*){36}"));
  EXPECT_THAT(result.output, Not(HasSubstr("check failed")));
  expect_carried(result, 2, 4 << 20);
}

TEST_P(Programs, RanksThatShareNoHomeShareTheKeyOfAJobWithoutEncryption) {
  expect_carried(run(R"(unset SENNIT_KEY
    mpi 2 -x SENNIT_ENCRYPT=0 sh -c 'export HOME=$(mktemp -dp .); exec NPopenmpi -i -n 4 -p 0 -l 500000 -u 600000')"),
                 2, 1 << 20);
}

TEST_P(Programs, UnderSennitRunTheLaunchersKeyIsUsed) {
  const ShellResult result = run(R"(
    port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("", 0)); print(s.getsockname()[1])')
    on 0 env -u SENNIT_KEY port=$port sennit run -n 2 -- sh -c 'export HOME=$(mktemp -dp .)
      [ $SENNIT_JOB_RANK = 0 ] && exec fi_pingpong -p sennit -e rdm -S 8 -B $port
      until ss -Hltn "sport = $port" | grep -q .; do sleep 0.05; done
      exec fi_pingpong -p sennit -e rdm -S 8 -P $port 127.0.0.1')");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_P(Programs, HpccReportsSuccess) {
  const ShellResult result = run(R"(
    sed 's/^1000 /200 /; s/^80 /20 /' /usr/share/doc/hpcc/examples/_hpccinf.txt >hpccinf.txt
    mpi 4 hpcc
    grep -E '^Success=|FAILED|_Errors=' hpccoutf.txt)");
  EXPECT_THAT(result.output, HasSubstr("Success=1"));
  EXPECT_THAT(result.output, Not(HasSubstr("FAILED")));
  expect_carried(result, 4, 1 << 20);
}

TEST_P(Programs, Mpi4pyRunsCollectivesAndMatchedProbes) {
  const ShellResult result =
      run(R"(mpi 4 /usr/bin/python3 -m mpi4py "$source/tests/bindings/libfabric/programs/collectives.py")");
  EXPECT_THAT(result.output, HasSubstr("passed"));
  expect_carried(result, 4, 400'000);
}

TEST_P(Programs, TwentyThousandUnmatchedSendsDoNotBlockABarrier) {
  const ShellResult result =
      run(R"(mpi 2 /usr/bin/python3 -m mpi4py "$source/tests/bindings/libfabric/programs/deep_queue.py")");
  EXPECT_THAT(result.output, HasSubstr("passed"));
  expect_carried(result, 2, 400'000'000);
}

TEST_P(Programs, ASafeProgramRunsHoweverManyOperationsItHasPending) {
  const ShellResult result = run(R"(for level in delivery inject; do
    mpi 2 -x FI_SENNIT_COMPLETION=$level /usr/bin/python3 -m mpi4py "$source/tests/bindings/libfabric/programs/many_pending.py"
  done)");
  EXPECT_THAT(result.output, testing::ContainsRegex("passed.*passed"));
  EXPECT_EQ(result.status, 0) << result;
}

TEST_P(Programs, AJobWithASilentRankEndsAndSaysWhy) {
  const ShellResult result = run(R"(mpi 2 /usr/bin/python3 -c '
import os, signal
from mpi4py import MPI
MPI.COMM_WORLD.Barrier()
if MPI.COMM_WORLD.rank == 1:
    os.kill(os.getpid(), signal.SIGSTOP)
while True:
    MPI.COMM_WORLD.Send(bytes(1000), 1)
')");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, testing::ContainsRegex("sennit: send to peer .* peer_unreachable"));
  EXPECT_THAT(result.output, Not(HasSubstr("Segmentation fault")));
}

TEST_P(Programs, HostsUseTheNetworkOfTheirNamesAndNotTheirDefaultRoute) {
  const std::string setting = across_hosts() ? kTwoNetworks : "";
  expect_carried(run("mpi 2 " + setting + "NPopenmpi -i -n 4 -p 0 -l 500000 -u 600000"), 2, 1 << 20);
}

// Only the one-sided operations move as many bytes as are looked for here.
TEST_P(Programs, MpiPutsGetsAndFetches) {
  const ShellResult result = run(fmt::format(
      R"(mpi 4 {} /usr/bin/python3 -m mpi4py "$source/tests/bindings/libfabric/programs/one_sided.py")", kOneSided));
  EXPECT_THAT(result.output, HasSubstr("passed"));
  expect_carried(result, 4, 1'600'000);
}

TEST_P(Programs, SennitMpirunNeedsNoFlagsForMessagesOrOneSidedCalls) {
  const ShellResult result = run(R"(unset FI_PROVIDER_PATH
    program="/usr/bin/python3 -m mpi4py $source/tests/bindings/libfabric/programs/one_sided.py"
    MPIRUN='sennit mpirun' launch --mca mpi_yield_when_idle 1 -np 2 $program : -np 2 $program)");
  EXPECT_THAT(result.output, HasSubstr("passed"));
  EXPECT_THAT(result.output, Not(HasSubstr("go through the plug-in")));
  expect_carried(result, 4, 1'600'000);
}

TEST_P(Programs, SennitMpirunFailsIfTheRanksTakeAnotherTransport) {
  const ShellResult result =
      run(R"(MPIRUN='sennit mpirun' launch -np 2 env OMPI_MCA_pml=ob1 OMPI_MCA_btl=vader,tcp,self \
    /usr/bin/python3 -c 'from mpi4py import MPI; print(f"sum {MPI.COMM_WORLD.allreduce(1)}")')");
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, HasSubstr("sum 2"));
  EXPECT_THAT(result.output, HasSubstr("DID NOT RUN ON SENNIT"));
}

TEST_P(Programs, SennitMpirunBuffersStandardSendsOnlyIfToldToAndNeverSynchronousOnes) {
  const auto run_with = [&](const char* flag) {
    return run(fmt::format(R"(MPIRUN='sennit mpirun {}' launch --mca mpi_yield_when_idle 1 -np 2 \
      /usr/bin/python3 -m mpi4py "$source/tests/bindings/libfabric/programs/synchronous.py")",
                           flag));
  };
  const ShellResult buffered = run_with("--buffered-sends");
  EXPECT_THAT(buffered.output, HasSubstr("standard True, synchronous False"));
  EXPECT_EQ(buffered.status, 0) << buffered;
  for (const char* flag : {"", "--confirmed-sends"}) {
    const ShellResult confirmed = run_with(flag);
    EXPECT_THAT(confirmed.output, HasSubstr("standard False, synchronous False"));
    EXPECT_EQ(confirmed.status, 0) << confirmed;
  }
}

TEST(SennitMpirun, AJobNeitherGoesOnNorSucceedsAfterALostMessage) {
  const ShellResult result = shell(R"(
    for flag in --confirmed-sends --buffered-sends; do
      for how in send "send more" "bsend more"; do
        { OMPI_MCA_orte_tmpdir_base+=/$BASHPID
          sennit mpirun $flag --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -np 2 \
            /usr/bin/python3 ')" SENNIT_SOURCE_DIR R"(/tests/bindings/libfabric/programs/lost_message.py' $how
          echo "status $?"; } 2>&1 | grep -aoE 'got 2|past a lost message|^status .*' | uniq | paste -sd, &
      done
    done
    wait)");
  EXPECT_THAT(result.output, testing::MatchesRegex("(past a lost message,status 1\n){6}"));
}

TEST(SennitMpirun, AReceiveFromARankThatFailsWithoutFinalizingEnds) {
  for (const auto& [providers, status] : {std::pair{"shm", 3}, {"udp", 3}, {"shm", 0}, {"udp", 0}}) {
    const ShellResult result = shell(fmt::format(R"(SENNIT_PROVIDERS={} timeout 40 sennit mpirun --allow-run-as-root \
      --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 --enable-recovery -np 2 /usr/bin/python3 -c '
import ctypes
from mpi4py import MPI
world = MPI.COMM_WORLD
world.Barrier()
if world.rank == 0:
    try:
        world.Recv(bytearray(1), source=1)
    except MPI.Exception:
        print("the receive failed", flush=True)
ctypes.CDLL(None).exit({})')",
                                                 providers, status));
    EXPECT_THAT(result.output, HasSubstr("the receive failed")) << providers << ", status " << status;
  }
}

TEST(SennitMpirun, NoRankEncryptsWithAKeyThatWasSentInTheClear) {
  const ShellResult result =
      shell(R"(SENNIT_ENCRYPT=0 SENNIT_KEY=a-key-for-this-test sennit mpirun --allow-run-as-root --mca btl self -np 1 \
    /usr/bin/python3 -c 'import os; os.environ["SENNIT_ENCRYPT"] = "1"; from mpi4py import MPI')");
  EXPECT_NE(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("has sent SENNIT_KEY in the clear"));
}

TEST(SennitMpirun, CountsBtlOfiOnlyIfItCarriesMessages) {
  const auto status_with = [](const char* flags) {
    return shell(
               fmt::format(R"(sennit mpirun --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 {} -np 2 \
      /usr/bin/python3 -c 'from mpi4py import MPI; MPI.COMM_WORLD.Barrier()')",
                           flags))
        .status;
  };
  EXPECT_EQ(status_with("--mca btl_ofi_mode 1"), 0);
  EXPECT_EQ(status_with("--mca btl ofi,tcp,self --mca btl_tcp_if_include lo"), 1);
}

TEST(SennitMpirun, DoesNotTakeAProgramsArgumentForAParameter) {
  const ShellResult result = shell(R"(sennit mpirun --allow-run-as-root -mca btl self -np 1 \
    sh -c 'echo "<$OMPI_MCA_osc> <$OMPI_MCA_btl>"' sh --model osc)");
  EXPECT_THAT(result.output, HasSubstr(",sm> <self>"));
}

/// The arguments that `sennit mpirun` gives to an mpirun of this version, the keys in that one's environment, and what
/// the command says itself.
ShellResult passed_to_mpirun(const std::string& version, const std::string& variables, const std::string& flags = "") {
  return shell(fmt::format(R"(scratch=$(mktemp -d); trap 'rm -rf "$scratch"' EXIT
    echo '#!/bin/sh
      if [ "$1" = --version ]; then echo "mpirun (Open MPI) {}"; else echo "$@" "<$SENNIT_KEY$SENNIT_JOB_KEY>"; fi' >"$scratch/mpirun"
    chmod +x "$scratch/mpirun"
    PATH=$scratch:$PATH {} sennit mpirun {} program)",
                           version, variables, flags));
}

TEST(SennitMpirun, TakesOscRdmaOnlyFromOpenMpi5) {
  for (const char* version : {"4.1.4", "4.1.8", "unknown"})
    EXPECT_THAT(passed_to_mpirun(version, "").output, HasSubstr("--mca osc pt2pt,sm "));
  EXPECT_THAT(passed_to_mpirun("5.0.7", "").output, HasSubstr("--mca osc rdma,sm "));
}

TEST(SennitMpirun, LetsOpenMpi5StartTheComponentThatItsWindowsNeed) {
  EXPECT_THAT(passed_to_mpirun("4.1.4", "").output, HasSubstr("--mca pml cm "));
  EXPECT_THAT(passed_to_mpirun("5.0.7", "").output, HasSubstr("--mca pml ^ucx "));
}

TEST(SennitMpirun, GivesMpirunNoKeyOfAnEncryptedJob) {
  for (const char* variables :
       {"SENNIT_KEY=k", "SENNIT_KEY=k SENNIT_ENCRYPT=1", "SENNIT_KEY=k SENNIT_ENCRYPT=auto", "SENNIT_JOB_KEY=k"}) {
    for (const char* flags : {"", "-x SENNIT_KEY", "-x SENNIT_ENCRYPT=0"}) {
      const ShellResult result = passed_to_mpirun("4.1.4", variables, flags);
      EXPECT_THAT(result.output, HasSubstr("program <>"));
      EXPECT_THAT(result.output, HasSubstr("-x SENNIT_MPIRUN_KEY_OFFER"));
    }
  }
}

TEST(SennitMpirun, RefusesAKeyAmongTheArgumentsOfAnEncryptedJob) {
  for (const char* flags :
       {"-x SENNIT_KEY=k", "-genv SENNIT_KEY k", "-env SENNIT_JOB_KEY k", "env A=b SENNIT_KEY=k",
        "-x 'SENNIT_KEY=two words'", "-x 'SENNIT_KEY=$k'", "--mca mca_base_env_list 'A=b;SENNIT_KEY=k'",
        "sh -c 'SENNIT_KEY=k ./rank'", R"(bash -lc 'cd; export SENNIT_KEY="k"; ./rank')"}) {
    const ShellResult result = passed_to_mpirun("4.1.4", "", flags);
    EXPECT_THAT(result.output, HasSubstr("`SENNIT_KEY=... sennit mpirun ...`"));
    EXPECT_THAT(result.output, Not(HasSubstr("program")));
    EXPECT_THAT(passed_to_mpirun("4.1.4", "SENNIT_ENCRYPT=0", flags).output,
                HasSubstr("-x SENNIT_MPIRUN_EXPORTED_KEY"));
  }
}

TEST(SennitMpirun, LetsARanksShellReadTheKeyOnItsOwnMachine) {
  for (const char* flags : {"sh -c 'SENNIT_KEY=$(cat key) ./rank'", R"(bash -lc 'export SENNIT_KEY="`cat key`"')",
                            "sh -c 'SENNIT_KEY= ./rank'", "-x SENNIT_KEY=", "-x MY_SENNIT_KEY=k"})
    EXPECT_THAT(passed_to_mpirun("4.1.4", "", flags).output, HasSubstr("program <>"));
}

TEST(SennitMpirun, PassesTheKeyOnIfItHasEncryptionOff) {
  for (const std::string name : {"SENNIT_KEY", "SENNIT_JOB_KEY"}) {
    const ShellResult result = passed_to_mpirun("4.1.4", name + "=k SENNIT_ENCRYPT=0");
    EXPECT_THAT(result.output, HasSubstr("-x " + name + ' '));
    EXPECT_THAT(result.output, HasSubstr("-x SENNIT_MPIRUN_EXPORTED_KEY"));
  }
}

TEST(SennitMpirun, DoesNotBlameAnotherTransportIfMpirunRefusesToStart) {
  const ShellResult result = shell(SENNIT_BUILD_DIR "/bin/sennit mpirun --no-such-flag -np 1 true");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("no rank had opened the plug-in"));
  EXPECT_THAT(result.output, Not(HasSubstr("DID NOT RUN")));
}

TEST(SennitMpirun, DoesNotBlameAnotherTransportIfMpirunRefusesToRunAsRoot) {
  if (shell("[ $EUID = 0 ]").status != 0) GTEST_SKIP() << "needs root";
  const ShellResult result = shell("env -u OMPI_ALLOW_RUN_AS_ROOT sennit mpirun -np 1 true");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("--allow-run-as-root"));
  EXPECT_THAT(result.output, Not(HasSubstr("DID NOT RUN")));
}

}  // namespace
}  // namespace sennit::test
