// Jobs that share a key, a port and machines, and must not be taken for each other.
#include "job/bootstrap/mailbox.hpp"
#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(OtherJobs, NoMessageOfJoiningReachesAnApplicationsEndpoint) {
  for (const char* providers : {"udp", "shm"}) {
    Settings settings;
    settings.key = "a key";
    settings.providers = providers;
    settings.peer_timeout = 1s;
    Fabric fabric(settings);
    Domain domain(fabric);
    AddressVector peers(domain);
    CompletionQueue queue(domain);
    std::array<std::byte, 100> buffer{};
    Endpoint application(domain, peers, queue);
    application.receive(kAnyPeer, 0, buffer, {.ignore = ~Tag{0}}).check();
    bootstrap::Mailbox mailbox(domain, Address{application.address().ip});
    mailbox.send(application.address(), bootstrap::kRequestTag, bootstrap::encode(bootstrap::Request{}));
    EXPECT_FALSE(mailbox.next(kNever)->status.ok());
    EXPECT_FALSE(queue.next(0s));
  }
}

// The first job's rank 0 stays until the second job's rank 1 has met its server.
TEST(OtherJobs, AScriptMayRunOneProgramTwiceUnderTorchrunVariables) {
  const ShellResult result = job_script(R"(
    export WORLD_SIZE=2 MASTER_ADDR=$host
    (export RANK=0; LINGER_UNTIL=$dir/go joining_rank && joining_rank) & started
    (export RANK=1; joining_rank && joining_rank 2>$dir/said) & started
    for _ in {1..600}; do grep -qs 'another job\|error' $dir/said && break; sleep 0.05; done
    touch $dir/go; cat $dir/said; wait_all)");
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("so far for another job to end"));
  EXPECT_EQ(occurrences(result, "ok "), 4) << result;
}

constexpr const char* kOtherJobsLab = R"script(
  touch $dir/log
  launch() { $lab on $1 timeout 100 sennit run -n 6 --nodes 3 --node-rank "${@:2}" >>$dir/log 2>&1 & }
  await() { until (($(grep -c "$1" $dir/log) >= ${2:-1})); do sleep 0.05; done; }
)script";

TEST(OtherJobs, AJobThatAwaitsReplacementsForAMachineDoesNotTakeTheRanksOfAnotherThatStartsThere) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(5);
  const ShellResult result = job_script(lab.preamble() + kOtherJobsLab + R"(
    for node in 0 1 2; do VICTIMS='0 1' launch $node $node --root h0:7000 -- surviving_rank; ((node)) || first=$!; done
    wait $first
    node=0
    for host in 0 3 4; do SURVIVE=1 launch $host $((node++)) --name other --root h0:7000 -- joining_rank; started; done
    wait_all; cat $dir/log)");
  expect_all_ok(result, 6);
  EXPECT_EQ(occurrences(result, "lost ["), 0) << result;
}

void expect_restart_without_root_or_contact_point(const std::string& program_of_victims) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  if (shell("command -v nft").status != 0) GTEST_SKIP() << "needs nft";
  const Netlab lab(3);
  // Ranks 2 and 3 stop themselves. Whichever has the contact point stays so, until the other has been replaced.
  const ShellResult result = job_script(lab.preamble() + kOtherJobsLab + "victim=" + program_of_victims + R"script(
    export SENNIT_PEER_TIMEOUT=3s WAIT_SECONDS=15 VICTIMS='2 3' SIGNAL=19
    programs=(surviving_rank $victim surviving_rank)
    for node in 0 1 2; do launch $node $node --root h0:7000 --restart 1 -- ${programs[node]}; done
    await victim 2
    holder=$($lab on 1 ss -Hunap 'sport = :7000' | sed 's/.*pid=\([0-9]*\).*/\1/;q')
    $lab on 0 nft "add table ip wall; add chain ip wall c { type filter hook input priority 0; };
                   add rule ip wall c udp dport 7000 drop"
    $lab on 1 kill -KILL $(sed -n 's/^victim //p' $dir/log | grep -vx $holder)
    await '^ok' 4; for _ in {1..200}; do (($(grep -c '^ok' $dir/log) < 5)) || break; sleep 0.05; done
    cat $dir/log)script");
  EXPECT_EQ(occurrences(result, " of 5\n"), 5) << result;
}

TEST(Restart, NeedsNeitherTheRootNorTheContactPointOfItsMachine) {
  expect_restart_without_root_or_contact_point("surviving_rank");
}

TEST(Restart, NeedsNeitherEvenIfTheRanksMonitorHadNotRunSinceItJoined) {
  expect_restart_without_root_or_contact_point("late_monitor_rank");
}

// Rank 1 of the first job fails before it joins, while rank 0 is slow to start.
TEST(OtherJobs, ARankOfTheNextJobDoesNotStandInForOneThatNeverArrived) {
  const ShellResult result = job_script(R"(
    export SENNIT_INTERFACE=$host dir
    launch() { timeout 50 sennit run -n 2 --nodes 2 --node-rank $1 --name "$2" --root $host:7000 -- sh -c "$2"; }
    first='[ $SENNIT_JOB_RANK = 0 ] || exit 1; touch $dir/up; until [ -e $dir/go ]; do sleep 0.1; done; joining_rank >&2'
    (launch 0 "$first" 2>$dir/first; launch 0 joining_rank) & started
    until [ -e $dir/up ]; do sleep 0.1; done
    (launch 1 "$first"; launch 1 joining_rank 2>$dir/second) & started
    for _ in {1..300}; do grep -qs 'waited\|error' $dir/second && break; sleep 0.1; done
    touch $dir/go; wait_all; status=$?; cat $dir/first; exit $status)");
  expect_all_ok(result, 2);
  EXPECT_THAT(result.output, HasSubstr("never arrived"));
}

// Rank 1 dies while it waits for rank 2, and the job then starts. Each machine has a command of its own.
TEST(OtherJobs, AMachineThatMissedTheStartOfAJobIsInStepForTheNext) {
  expect_all_ok(job_script(R"(
    export SENNIT_INTERFACE=$host dir
    launch() { timeout 60 sennit run -n 3 --nodes 3 --node-rank $1 --name "$2" --root $host:7000 -- sh -c "$2" $1; }
    first='echo $$ >$dir/pid.$0; exec joining_rank'
    (launch 0 "$first" 2>$dir/server; launch 0 joining_rank) & started
    (launch 1 "$first" 2>$dir/waiter; launch 1 joining_rank) & started
    until grep -qs 'so far for rank 2$' $dir/server; do sleep 0.1; done
    sleep 2.5  # The notice of its admission has come by then, if only to a repeat.
    kill -KILL $(<$dir/pid.1)
    launch 2 "$first" 2>/dev/null; launch 2 joining_rank && wait_all)"),
                3);
}

TEST(Restart, UnderHandSetVariablesNeedsItsJobsNameAndMayHaveAnotherCommand) {
  const ShellResult result = job_script(R"(
    export WORLD_SIZE=2 MASTER_ADDR=$host
    RANK=0 timeout 100 job_rank restart & started
    export RANK=1
    job_rank restart
    SENNIT_JOB_NAME=other JOIN_SECONDS=5 job_rank ring
    job_rank ring && wait_all)");
  EXPECT_THAT(result.output, HasSubstr("its name is not 'other'"));
  expect_all_ok(result, 2);
}

TEST(Restart, UnderHandSetVariablesMayComeAgainAndAgain) {
  expect_all_ok(job_script(R"(
    export WORLD_SIZE=2 MASTER_ADDR=$host
    RANK=0 timeout 100 job_rank threads & started
    until RANK=1 JOIN_SECONDS=30 job_rank threads; do (($? == 137)) || exit 1; done
    wait_all)"),
                2);
}

TEST(OtherJobs, RanksThatTheirLaunchersHaveNamedDifferentlyStartNoJobTogether) {
  const ShellResult result = job_script(R"(
    unset SENNIT_JOB_NAME
    export WORLD_SIZE=2 MASTER_ADDR=$host JOIN_SECONDS=3
    RANK=0 TORCHELASTIC_RUN_ID=first job_rank ring &
    RANK=1 TORCHELASTIC_RUN_ID=second job_rank ring; wait)");
  EXPECT_EQ(occurrences(result, "error: cannot join"), 2) << result;
}

}  // namespace
}  // namespace sennit::test
