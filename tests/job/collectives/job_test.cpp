// Groups between real processes, on three uneven machines whose ranks are not in blocks.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

constexpr int kRanks = 7;

ShellResult run_job(const std::string& scenario, const std::string& launcher = "", const std::string& variables = "") {
  return shell(fmt::format("{} MACHINES='0 0 1 2 1 0 0' sennit run -n {} {} -- collectives_rank {}", variables, kRanks,
                           launcher, scenario));
}

void expect_every_rank_to_fail(const std::string& scenario, const std::string& text, int ranks_with_text = kRanks) {
  SCOPED_TRACE(scenario);
  const ShellResult result = run_job(scenario);
  expect_all_ok(result, kRanks);
  EXPECT_EQ(occurrences(result, text), ranks_with_text) << result;
}

TEST(Groups, EveryCollectiveIsRightInAJobOfOne) { expect_all_ok(shell("collectives_rank reference 0 8 100000"), 1); }

TEST(Groups, EveryCollectiveIsRightThroughSharedMemory) {
  expect_all_ok(run_job("reference 0 1 8 999 20000 3000000"), kRanks);
}

TEST(Groups, EveryCollectiveIsRightAtFivePercentLoss) {
  expect_all_ok(run_job("reference 0 8 20000 1000000", "--providers udp", "SENNIT_INJECT_LOSS=5"), kRanks);
}

TEST(Groups, SmallCallsOnOneMachineAreRightWhicheverWayTheyGo) {
  for (const int ranks : {2, 3, 18})
    expect_all_ok(shell(fmt::format("sennit run -n {} -- collectives_rank small", ranks)), ranks);
}

TEST(Groups, SmallCallsOnOneMachineFailAsOthersDo) {
  for (const auto& [fault, text, ranks] :
       {std::tuple("die", "rank 2", 2), {"abort", "rank 2 aborted", 3}, {"disagree", "different operations", 3}}) {
    const ShellResult result = shell(fmt::format("sennit run -n 3 -- collectives_rank small {}", fault));
    EXPECT_EQ(occurrences(result, text), ranks) << result;
    EXPECT_EQ(occurrences(result, "error:"), 0) << result;
  }
}

TEST(Groups, SmallCallsOnOneMachineStayRightThroughKillsAndRevocations) {
  expect_all_ok(shell("sennit run -n 3 --restart 9 -- collectives_rank survive"), 3);
}

TEST(Groups, ManyRequestsOnTwoGroupsEndInAnyOrder) { expect_all_ok(run_job("requests"), kRanks); }

TEST(Groups, ACallWithMoreMessagesThanASendQueueHoldsUpNoOtherGroup) { expect_all_ok(run_job("crowd"), kRanks); }

TEST(Groups, NeitherJoiningNorACollectiveIsBoundByTheApplicationsQueues) {
  expect_all_ok(run_job("reference 8 3000000", "", "SENNIT_SEND_QUEUE=2 SENNIT_RECEIVE_QUEUE=2"), kRanks);
}

TEST(Groups, ARequestGoesOnWhileItsCallerWaitsForSomethingElse) { expect_all_ok(run_job("background"), kRanks); }

TEST(Groups, SplitGroupsAreOrderedByKeyAndRunSideBySideInThreads) { expect_all_ok(run_job("split"), kRanks); }

TEST(Groups, AnOperationOfOnesOwnMayDestroyAGroup) { expect_all_ok(run_job("free"), kRanks); }

TEST(Groups, AnExchangeDeliversItsMessagesOrFailsEverywhereIfTheyDoNotFit) {
  EXPECT_EQ(occurrences(run_job("exchange"), "exchanged"), kRanks);
  expect_every_rank_to_fail("exchange swapped", "different numbers of bytes");
  expect_every_rank_to_fail("exchange missing", "different numbers of bytes");
}

TEST(Groups, AnAverageIsDividedOnceOnEveryRank) { expect_all_ok(run_job("average"), kRanks); }

TEST(Groups, WhatAnOperationThrowsMayOwnAGroup) { expect_all_ok(run_job("own"), kRanks); }

TEST(Groups, TheSumOfBooleansIsTheirOr) { expect_all_ok(run_job("booleans"), kRanks); }

TEST(Groups, FloatingPointSumsAreTheSameOnEveryRankAndInEveryRun) {
  const ShellResult first = run_job("floats"), second = run_job("floats", "--providers udp");
  expect_all_ok(first, kRanks);
  const std::string hash = first.output.substr(first.output.find("hash "), 21);
  EXPECT_EQ(occurrences(first, hash), kRanks) << first;
  EXPECT_EQ(occurrences(second, hash), kRanks) << second;
}

class Disagreement : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  static std::string scenario(const char* how) {
    return fmt::format("disagree {} {} {}", std::get<0>(GetParam()), how, std::get<1>(GetParam()));
  }
};

TEST_P(Disagreement, EveryRankIsToldWhatDiffers) {
  expect_every_rank_to_fail(scenario("call"), "called different collectives");
  expect_every_rank_to_fail(scenario("type"), "gave different types");
  expect_every_rank_to_fail(scenario("operation"), "gave different operations");
  expect_every_rank_to_fail(scenario("root"), "gave different roots");
  expect_every_rank_to_fail(scenario("small"), "gave different numbers of bytes");
  expect_every_rank_to_fail(scenario("large"), "gave different numbers of bytes");
}

TEST_P(Disagreement, WrongArgumentsOnOneRankFailTheOthersToo) {
  expect_every_rank_to_fail(scenario("arguments"), "could not do its part", kRanks - 1);
}

INSTANTIATE_TEST_SUITE_P(Groups, Disagreement,
                         testing::Values(std::tuple(0, 1), std::tuple(6, 1), std::tuple(3, 200'000)));

TEST(Groups, AllToAllCountsThatDoNotMatchFailEveryRank) {
  for (const char* counts : {"counts 10 9", "counts 10 11", "counts 0 5", "counts 400000 0"}) {
    expect_every_rank_to_fail(counts, "receive count is not what its peer sends");
  }
}

TEST(Groups, StructsOfAnyTwoSizesAreToldApart) { expect_every_rank_to_fail("structs", "gave different types"); }

TEST(Groups, AnOperationThatThrowsFailsEveryRankAndReachesItsCaller) {
  expect_every_rank_to_fail("throw", "no sums today", 1);
}

TEST(Groups, ARequestWhoseOperationThrowsSeemsNeitherPendingNorSuccessful) { expect_all_ok(run_job("code"), kRanks); }

TEST(Groups, AbortEndsTheCallsOfAllMembers) { expect_every_rank_to_fail("disagree 4 abort 200000", "rank 4 aborted"); }

TEST(Groups, ARankThatDiesAmidLargeCallsFailsAllOthers) {
  const ShellResult result = run_job("die 2", "--keep-going");
  EXPECT_EQ(occurrences(result, "failed: rank"), kRanks - 1) << result;
  EXPECT_EQ(occurrences(result, "ok "), kRanks - 1) << result;
}

TEST(Groups, CallsFailOnceTheirJobIsDestroyed) {
  expect_all_ok(run_job("outlive"), kRanks);
  expect_all_ok(run_job("outlive_request", "--providers udp", "MALLOC_PERTURB_=165"), kRanks);
  expect_all_ok(shell("MALLOC_PERTURB_=165 sennit run -n 2 -- collectives_rank outlive_operation"), 2);
}

}  // namespace
}  // namespace sennit::test
