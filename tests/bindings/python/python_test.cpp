#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

ShellResult python(const std::string& launch_options, const std::string& file_and_arguments) {
  return shell(fmt::format("PYTHONPATH={}/python OPENBLAS_NUM_THREADS=1 sennit run {} -- /usr/bin/python3 {}/{}",
                           SENNIT_BUILD_DIR, launch_options, SENNIT_SOURCE_DIR, file_and_arguments));
}

TEST(Python, ViewsAreBuffersAndTargets) {
  const ShellResult result = python("-n 1", "tests/bindings/python/views.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, TheBlockingExampleRuns) {
  const ShellResult result = python("-n 3", "examples/python/blocking.py");
  EXPECT_EQ(occurrences(result, "the table sums to 2025"), 3) << result;
  EXPECT_EQ(result.status, 0);
}

TEST(Python, TheAsyncioExampleRuns) {
  const ShellResult result = python("-n 4", "examples/python/with_asyncio.py");
  EXPECT_THAT(result.output, HasSubstr("rank 3 was answered 3"));
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, AJobSurvivesWithAReplacementOrWithout) {
  expect_all_ok(python("-n 3 --restart 1", "tests/bindings/python/surviving.py"), 3);
  expect_all_ok(python("-n 3 --keep-going", "tests/bindings/python/surviving.py shrink || true"), 2);
}

TEST(Python, ACheckpointRestoresArraysAndObjectsWithAReplacementOrWithout) {
  expect_all_ok(python("-n 3 --restart 1", "tests/bindings/python/checkpoints.py"), 3);
  expect_all_ok(python("-n 3 --keep-going", "tests/bindings/python/checkpoints.py shrink || true"), 2);
}

// The sample must never change: it stands for what users have stored.
TEST(Python, ACheckpointOnDiskIsRestoredByASmallerJobAndSoIsTheSample) {
  const ShellResult result = job_script(fmt::format(R"(export PYTHONPATH={}/python OPENBLAS_NUM_THREADS=1; cd {}/tests
    run() {{ sennit run -n $1 -- /usr/bin/python3 bindings/python/on_disk.py $dir/$2; }}
    cp -r job/checkpoint/samples/format-1-python $dir/sample; run 3 new && run 2 new && run 1 sample)",
                                                    SENNIT_BUILD_DIR, SENNIT_SOURCE_DIR));
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_EQ(occurrences(result, "restored 1"), 3) << result;
}

TEST(Python, ATeamReplacesALeavingRankByASpareWhileAnotherGoesOn) {
  expect_all_ok(python("-n 5", "tests/bindings/python/teams.py"), 4);
}

TEST(Python, ClosingTheJobWaitsForTheLastVersionOfACheckpointOnDisk) {
  const ShellResult result = job_script(fmt::format(R"(export PYTHONPATH={}/python OPENBLAS_NUM_THREADS=1
    for end in close exit; do sennit run -n 2 -- /usr/bin/python3 {}/tests/bindings/python/on_disk.py $dir $end; done)",
                                                    SENNIT_BUILD_DIR, SENNIT_SOURCE_DIR));
  EXPECT_EQ(occurrences(result, "restored 5"), 2) << result;
}

TEST(Python, ACheckpointGoesOnAfterARefresh) {
  expect_all_ok(python("-n 3 --restart 1", "tests/bindings/python/refreshed_checkpoint.py"), 3);
}

TEST(Python, RecoverMayBeCalledInSlices) {
  expect_all_ok(python("-n 2", "tests/bindings/python/recovering_in_slices.py late"), 2);
  expect_all_ok(python("-n 3 --keep-going", "tests/bindings/python/recovering_in_slices.py shrink || true"), 2);
}

TEST(Python, ARecoverThatRunsOutOfDescriptorsStillReportsTheLoss) {
  expect_all_ok(python("-n 3 --keep-going", "tests/bindings/python/recovering_without_descriptors.py || true"), 2);
}

TEST(Python, TwoRanksCommunicateOverSharedMemory) {
  const ShellResult result = python("-n 2 --providers shm", "tests/bindings/python/two_ranks.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, AForkedChildLeavesItsParentsJobAlone) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result = python("-n 2 --providers " + providers, "tests/bindings/python/forking.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, AJobWithForkedWorkersSurvivesACrash) {
  expect_all_ok(python("-n 3 --restart 1", "tests/bindings/python/workers.py"), 3);
}

TEST(Python, CollectivesWorkOnArrays) {
  const ShellResult result = python("-n 5", "tests/bindings/python/collectives.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, EndpointsWorkWithoutAJob) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result = python("-n 1 --providers " + providers, "tests/bindings/python/endpoints.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, AMessageThatWasCutOffIsReportedBeforeALaterOneThoughItsReceiveIsGivenUp) {
  const ShellResult result = python("-n 1", "tests/bindings/python/cut_messages.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, CancellingAReceiveLosesNoMessage) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result = python("-n 1 --providers " + providers, "tests/bindings/python/cancellation.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, TheMessageOfAnAbandonedReceiveDoesNotCrossARecovery) {
  expect_all_ok(python("-n 2", "tests/bindings/python/abandoned_receive.py epoch"), 2);
}

TEST(Python, TheMessageOfAnAbandonedReceiveOutlivesARefresh) {
  for (const std::string providers : {"shm", "udp"}) {
    expect_all_ok(
        python("-n 2 --restart 1 --providers " + providers, "tests/bindings/python/abandoned_receive.py restart"), 2);
  }
}

TEST(Python, AnyMixtureOfWaysToGiveUpGetsEachMessageOnceAndInOrder) {
  for (const std::string providers : {"shm", "udp"}) {
    for (int seed = 0; seed < 4; ++seed) {
      expect_all_ok(
          python("-n 3 --providers " + providers, fmt::format("tests/bindings/python/giving_up_at_random.py {}", seed)),
          3);
    }
  }
}

TEST(Python, CompetingThreadsAndTasksGetEachMessageOnceAndInOrder) {
  for (const std::string providers : {"shm", "udp"}) {
    for (int seed = 0; seed < 2; ++seed) {
      expect_all_ok(
          python("-n 3 --providers " + providers, fmt::format("tests/bindings/python/threads_and_tasks.py {}", seed)),
          3);
    }
  }
}

TEST(Python, WaitsCountersAndSignalsTogetherGetEachMessageOnceWholeAndInOrder) {
  for (int seed = 0; seed < 8; ++seed) {
    const ShellResult result = python("-n 1", fmt::format("tests/bindings/python/everything_at_once.py {} 4", seed));
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, CountersCountJustWhatWasHadThroughRecoveries) {
  for (const std::string providers : {"shm", "udp"}) {
    const std::string program = "tests/bindings/python/counting_through_recoveries.py 0 50";
    expect_all_ok(python("-n 2 --providers " + providers, program), 2);
  }
}

TEST(Python, WaitsThatAreSteppedAtRandomAgreeWithAModel) {
  const ShellResult result = python("-n 1", "tests/bindings/python/receives_against_model.py 0 60");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, TheShortestPollGetsAMessageThatItsSenderIsHolding) {
  for (const std::string providers : {"shm", "udp"}) {
    for (const std::string way : {"wait 0", "wait 4", "wait_for 4", "done 4", "drop 4"}) {
      expect_all_ok(python("-n 2 --providers " + providers, "tests/bindings/python/held_poll.py " + way), 2);
    }
  }
}

TEST(Python, AllTasksThatPollAPeerLearnOfItsSilenceTogether) {
  expect_all_ok(python("-n 2 --keep-going --providers udp", "tests/bindings/python/polling_tasks.py || true"), 1);
}

TEST(Python, AReceiveThatIsDroppedLateDoesNotBlameARestartedPeer) {
  expect_all_ok(python("-n 1", "tests/bindings/python/late_drop.py"), 1);
}

TEST(Python, EveryWaitEndsWhenItsPeerIsKilled) {
  for (const std::string providers : {"shm", "udp"}) {
    expect_all_ok(python("-n 2 --keep-going --providers " + providers, "tests/bindings/python/waits.py killed || true"),
                  1);
  }
}

TEST(Python, EveryWaitEndsWhenItsPeerFallsSilent) {
  expect_all_ok(python("-n 2 --keep-going --providers udp", "tests/bindings/python/waits.py silent || true"), 1);
}

TEST(Python, EveryWaitEndsWhenItsEpochIsRevoked) {
  expect_all_ok(python("-n 2", "tests/bindings/python/waits.py revoked"), 2);
  expect_all_ok(python("-n 2 --keep-going", "tests/bindings/python/waits.py survived || true"), 1);
}

TEST(Python, OtherThreadsAndSignalsDoNotHarmARecovery) {
  expect_all_ok(python("-n 2", "tests/bindings/python/beside_recover.py"), 2);
}

TEST(Python, ExitsCleanlyWhileDaemonThreadsAreInTheLibrary) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    const ShellResult result = python("-n 1", "tests/bindings/python/daemon_threads.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, TheParameterServerSurvivesKillsOnBothSides) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result =
        python("-n 1 --providers " + providers, "tests/bindings/python/parameter_server_faults.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Python, CtrlCEndsAJoinThatWouldWaitForEver) {
  const ShellResult result = job_script(fmt::format(R"(
      for rank in 0 1; do RANK=$rank WORLD_SIZE=2 MASTER_ADDR=$host PYTHONPATH={}/python /usr/bin/python3 -c '
import os, sennit, signal, threading
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
    sennit.join(timeout=None)
except KeyboardInterrupt:
    print("interrupted")'
      done)",
                                                    SENNIT_BUILD_DIR));
  EXPECT_EQ(occurrences(result, "interrupted\n"), 2) << result;
}

TEST(Python, CtrlCEndsACollectiveAndNoOtherRankWaitsForIt) {
  for (const std::string call :
       {"barrier", "all_gather", "split", "split_by_machine", "all_reduce", "barrier survive", "all_reduce survive"}) {
    SCOPED_TRACE(call);
    expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py " + call), 2);
  }
}

TEST(Python, CtrlCAtAnyLineOfACollectiveShiftsNoCall) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupted_lines.py"), 2);
}

TEST(Python, APeersValueIsOnlyDataUnlessPicklesAreAllowed) {
  const ShellResult result = python("-n 1", "tests/bindings/python/values.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, NoKeyOfAPeerRunsTheProgramsOwnHashOrComparison) {
  const ShellResult result = python("-n 1", "tests/bindings/python/keys.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Python, ARankThatClosesItsJobAndExitsAbruptlyFailsNoCallOfAnother) {
  for (int attempt = 0; attempt < 5; ++attempt)
    expect_all_ok(python("-n 2 --providers udp", "tests/bindings/python/abrupt_exit.py"), 2);
}

TEST(Python, CtrlCEndsAClose) { expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py close"), 2); }

TEST(Python, CtrlCEndsARefresh) { expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py refresh"), 2); }

TEST(Python, ASignalHandlerMayRefreshAmidARefresh) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py refresh_in_handler"), 2);
}

TEST(Python, ASignalHandlerIsRefusedARecoveryAmidABarrier) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py recover_in_handler survive"), 2);
}

TEST(Python, ASignalHandlerIsRefusedARecoveryAmidAFlush) {
  expect_all_ok(python("-n 2 --providers udp", "tests/bindings/python/interrupts.py recover_in_flush survive"), 2);
}

TEST(Python, AFlushDoesNotWaitForLaterMessages) {
  expect_all_ok(python("-n 3 --providers udp", "tests/bindings/python/interrupts.py inject_in_flush"), 3);
}

TEST(Python, AFlushThatARevocationEndsSaysSo) {
  expect_all_ok(python("-n 2 --providers udp", "tests/bindings/python/interrupts.py revoke_in_flush survive"), 2);
}

TEST(Python, AChildThatIsForkedAmidACloseDoesNotHang) {
  expect_all_ok(python("-n 1", "tests/bindings/python/interrupts.py fork_in_close"), 1);
}

TEST(Python, AChildThatIsForkedAmidACallMayExitFromTheHandler) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py exit_of_a_child survive"), 2);
}

TEST(Python, AChildThatIsForkedAmidAWaitOrARecoveryDoesNotHang) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py return_of_a_child survive"), 2);
}

TEST(Python, ACollectiveThatARecoveryRefusesDoesNotRevokeTheNextEpoch) {
  expect_all_ok(python("-n 2", "tests/bindings/python/interrupts.py refused_amid_recover survive"), 2);
}

TEST(Python, EveryWaiterOfACounterLearnsOfAFailure) {
  expect_all_ok(python("-n 1", "tests/bindings/python/interrupts.py counter_seen_by_another"), 1);
}

TEST(Python, TwoRanksCommunicateOverUdp) {
  const ShellResult result = python("-n 2 --providers udp", "tests/bindings/python/two_ranks.py");
  EXPECT_EQ(result.status, 0) << result;
}

}  // namespace
}  // namespace sennit::test
