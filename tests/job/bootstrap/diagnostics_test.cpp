// What a user is told when a job does not start as it should.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

const std::string kRankProgram = "export MASTER_ADDR=$host GO_FILE=$dir/go WORLD_SIZE=2\n";

TEST(Joining, ASecondClaimantOfARunningRankIsRefusedAndTheJobGoesOn) {
  for (const std::string providers : {"shm,udp", "udp"}) {
    const ShellResult result = job_script(kRankProgram + "export SENNIT_PROVIDERS=" + providers + R"(
        RANK=0 job_rank pause 2>$dir/said & started
        RANK=1 job_rank pause & started
        until grep -qs joined $dir/said; do sleep 0.05; done
        RANK=1 job_rank ring; touch $GO_FILE; wait_all)");
    EXPECT_THAT(result.output, HasSubstr("rank 1 is taken by a running process"));
    expect_all_ok(result, 2);
  }
}

TEST(Joining, ARankThatIsPausedBrieflyKeepsItsPlace) {
  const ShellResult result = job_script(kRankProgram + R"(
      RANK=0 job_rank pause 2>$dir/said & started
      RANK=1 job_rank pause & holder=$!; started
      until grep -qs joined $dir/said; do sleep 0.05; done
      kill -STOP $holder; (sleep 3; kill -CONT $holder) &
      RANK=1 timeout 20 job_rank ring; touch $GO_FILE; wait_all)");
  EXPECT_THAT(result.output, HasSubstr("rank 1 is taken by a running process"));
  expect_all_ok(result, 2);
}

TEST(Joining, OfTwoClaimantsBeforeTheStartOneIsRefused) {
  const ShellResult result = job_script(kRankProgram + R"(
      export WORLD_SIZE=3
      RANK=0 job_rank ring & started
      for copy in 1 2; do RANK=1 job_rank ring 2>>$dir/said & done
      until grep -qs error $dir/said; do sleep 0.05; done
      cat $dir/said; RANK=2 job_rank ring; wait)");
  EXPECT_THAT(result.output, HasSubstr("rank 1 was also claimed by"));
  expect_all_ok(result, 3);
}

TEST(Joining, ASlowJoinSaysWhatItWaitsFor) {
  const ShellResult result = job_script(kRankProgram + R"(
      RANK=0 job_rank ring 2>$dir/server & started
      MASTER_PORT=1234 RANK=1 job_rank ring 2>$dir/lost & lost=$!
      until grep -qs waited $dir/server && grep -qs waited $dir/lost; do sleep 0.1; done
      kill $lost; cat $dir/server $dir/lost; RANK=1 job_rank ring; wait_all)");
  EXPECT_THAT(result.output, HasSubstr("s so far for rank 1\n"));
  EXPECT_THAT(result.output, HasSubstr("s so far for an answer from the bootstrap server at"));
  expect_all_ok(result, 2);
}

TEST(Log, ShowsEndpointsAndPeerEventsOnlyWhenAsked) {
  EXPECT_EQ(occurrences(shell("sennit run -n 2 -- job_rank ring"), "sennit["), 0);
  const ShellResult result = shell("SENNIT_LOG=info sennit run -n 2 -- job_rank ring");
  EXPECT_THAT(result.output, HasSubstr("over shm,udp: open"));
  EXPECT_THAT(result.output, HasSubstr("closed its endpoint"));
}

TEST(Command, SuggestsTheSubcommandThatWasMeant) {
  EXPECT_THAT(shell("sennit docter").output, HasSubstr("'docter' is not a subcommand; did you mean 'doctor'?"));
  EXPECT_THAT(shell("sennit bench latncy").output, HasSubstr("did you mean 'latency'?"));
}

}  // namespace
}  // namespace sennit::test
