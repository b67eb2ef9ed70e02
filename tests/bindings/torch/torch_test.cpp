// The back end of torch.distributed, with the real torch.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::ContainsRegex;

/// `$python` runs the scripts of this folder, which are in `$here`.
ShellResult script(const std::string& commands) {
  return job_script(fmt::format(
      "unset SENNIT_JOB_NAME\n"
      "export PYTHONPATH={}/python OMP_NUM_THREADS=1; python=/usr/bin/python3 here={}/tests/bindings/torch\n{}",
      SENNIT_BUILD_DIR, SENNIT_SOURCE_DIR, commands));
}

// The samples must never change: they stand for what users have stored.
TEST(Torch, ALaterJobGoesOnFromTheLastCommitOnDiskAndFromTheSample) {
  for (const std::string sample :
       {"format-1-torch", "format-1-torch-2", "format-1-torch-3", "format-1-torch-4", "format-1-torch-5"}) {
    const ShellResult result = script("sample=" + sample + R"(
      run() { sennit run -n $1 -- $python $here/on_disk.py $dir/$2 $3; }
      cp -r $here/../../job/checkpoint/samples/$sample $dir/sample
      run 2 sample 5 && run 2 sample 7 && ! run 1 sample 9)");
    EXPECT_EQ(result.status, 0) << result;
    EXPECT_EQ(occurrences(result, "from step 3"), 2) << result;
    EXPECT_EQ(occurrences(result, "from step 5"), 2) << result;
    EXPECT_THAT(result.output, testing::HasSubstr("the commit on disk is of 2 ranks, and this job has 1"));
  }
}

TEST(Torch, EveryCallIsRightAndEveryMistakeIsReported) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result =
        script("SENNIT_INJECT_LOSS=1 sennit run -n 3 --providers " + providers + " -- $python $here/calls.py");
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(Torch, DistributedDataParallelGivesGloosWeights) {
  const ShellResult result = script("sennit run -n 2 -- $python $here/ddp.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Torch, StartsUnderSennitRun) { expect_all_ok(script("sennit run -n 2 -- $python $here/starting.py 2"), 2); }

TEST(Torch, StartsUnderTorchrun) {
  expect_all_ok(script(R"(unset SENNIT_KEY; export HOME=$dir
      $python -m torch.distributed.run --nproc_per_node 2 --rdzv_backend c10d --rdzv_endpoint localhost:0 \
          --log_dir $dir --redirects 1 --tee 1 $here/starting.py 1)"),
                2);
}

TEST(Torch, StartsFromTorchsVariablesOnlyWithASharedKey) {
  const auto start_with = [](const std::string& home) {
    return script("home() { echo " + home + R"(; }; unset SENNIT_KEY
        # A connection leaves the port in TIME_WAIT. The kernel then gives it to no other test, and the store may bind it.
        port=$($python -c 'if 1:
            import socket
            server = socket.create_server(("", 0))
            client = socket.create_connection(("127.0.0.1", server.getsockname()[1]))
            server.accept()[0].close()
            print(server.getsockname()[1])')
        export WORLD_SIZE=2 MASTER_ADDR=localhost MASTER_PORT=$port; mkdir -p $(home 0) $(home 1)
        HOME=$(home 0) RANK=0 $python $here/starting.py 1 & first=$!
        HOME=$(home 1) RANK=1 $python $here/starting.py 1 || kill $first
        wait $first)");
  };
  expect_all_ok(start_with("$dir/home"), 2);
  EXPECT_THAT(start_with("$dir/home$1").output, ContainsRegex("making a process group failed.*SENNIT_KEY"));
}

TEST(Torch, StartsInForkedProcessesWhoseLastMessagesOutliveThem) {
  expect_all_ok(script("unset SENNIT_KEY; HOME=$dir SENNIT_PROVIDERS=udp SENNIT_INJECT_LOSS=10 $python "
                       "$here/starting.py 2 file://$dir/store"),
                2);
}

TEST(Torch, EveryWaitNamesARankThatWasKilled) {
  const ShellResult result = script("sennit run -n 4 --keep-going -- $python $here/dying.py");
  EXPECT_THAT(result.output, ContainsRegex("(was told: [^\n]*(rank|peer) 3.*){3}"));
}

TEST(Torch, EveryWayToWaitOrPollEndsWithTheTrueReason) {
  expect_all_ok(script("sennit run -n 3 --keep-going -- $python $here/waits.py death || true"), 2);
  expect_all_ok(script("sennit run -n 3 --keep-going -- $python $here/waits.py death file://$dir/store || true"), 2);
  expect_all_ok(script("sennit run -n 3 -- $python $here/waits.py revocation"), 3);
}

TEST(Torch, WhatASignalsHandlerRaisesComesOutAsItIs) {
  expect_all_ok(script("sennit run -n 1 -- $python $here/signals.py"), 1);
}

TEST(Torch, AFailureLeavesNoTraceInTheWeights) {
  for (const std::string loop : {"unused-heads", "bucket-views", "unused-heads,bucket-views,cleared-last", "holder"}) {
    SCOPED_TRACE(loop);
    expect_all_ok(script("sennit run -n 3 --restart 2 -- $python $here/exactness.py " + loop), 3);
  }
}

/// The arguments of first_state.py, and what each of the two survivors must say.
class FirstState : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(FirstState, IsNeverALesserOneInAJobThatShrinks) {
  const auto [arguments, outcome] = GetParam();
  const ShellResult result =
      script(fmt::format("sennit run -n 3 --keep-going -- $python $here/first_state.py {}", arguments));
  EXPECT_THAT(result.output, ContainsRegex(fmt::format("(outcome: {}.*){{2}}", outcome)));
}

INSTANTIATE_TEST_SUITE_P(Torch, FirstState,
                         testing::Values(std::pair("0 unannounced 0 1000", "a rank that may have held"),
                                         std::pair("0 announced 0 1000", "the rank that started at step 1000"),
                                         std::pair("0 announced 0 0", "a rank that may have held"),
                                         std::pair("0 announced 012 1000", "42"), std::pair("2 announced 0 0", "42")),
                         [](const auto& info) { return std::to_string(info.index); });

TEST(Torch, WithReplacementsTrainingEndsWithTheWeightsOfAFaultlessRun) {
  expect_all_ok(script("sennit run -n 3 --restart 1 -- $python $here/surviving.py"), 3);
}

TEST(Torch, ARepeatedStepDoesNotAddToTheGradientsOfTheInterruptedOne) {
  expect_all_ok(script("sennit run -n 3 --restart 1 -- $python $here/epochs.py in-a-step"), 3);
}

TEST(Torch, RanksThatFailAtOneStepButInDifferentEpochsGoOnFromOneState) {
  expect_all_ok(script("sennit run -n 3 --restart 1 -- $python $here/epochs.py between-epochs"), 3);
}

TEST(Torch, AnOptimizerKeepsItsBareParametersAndItsModelsInContainers) {
  expect_all_ok(script("sennit run -n 3 --restart 1 -- $python $here/shared_parameters.py"), 3);
}

TEST(Torch, AStateIsTakenWholeAndInPlaceOrRefused) {
  const ShellResult result = script("$python $here/states.py");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Torch, ALoopOfAnyShapeGoesOnFromItsLastCommit) {
  const ShellResult result = script("$python $here/loops.py Loops");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Torch, ACommitKeepsItsGradients) {
  const ShellResult result = script("$python $here/loops.py Gradients");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Torch, ALoopOfSeveralPhasesGoesOnFromItsLastCommit) {
  const ShellResult result = script("$python $here/loops.py Phases");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Torch, TrainingGrowsAndLosesARankOnNoticeWithoutRepeatingAStep) {
  expect_all_ok(script("sennit run -n 4 --start-with 2 --notice USR1 -- $python $here/growing.py"), 3);
}

TEST(Torch, TrainingGoesOnWithFewerRanks) {
  expect_all_ok(script("sennit run -n 3 --keep-going -- $python $here/surviving.py shrink || true"), 2);
}

}  // namespace
}  // namespace sennit::test
