// Ranks that end without `sennit_leave`, right after their last call.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

void expect_no_harm(int loss_percent, const std::string& arguments) {
  SCOPED_TRACE(arguments);
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::string command = "sennit run -n 3 --providers udp -- c_exiting " + arguments;
    expect_all_ok(shell(fmt::format("SENNIT_INJECT_LOSS={} {}", loss_percent, command)), 3);
  }
}

TEST(CExit, ReturningFromMainHarmsNobodyThoughPacketsAreLost) {
  for (const std::string call : {"all_reduce 8", "all_gather 300000", "send 8"}) expect_no_harm(20, call + " 3 return");
}

// After many rounds a rank expects to call again at once, and so holds its acknowledgements back.
TEST(CExit, AnAcknowledgementThatAnAbruptExitWithholdsFailsNoCollective) {
  for (const std::string call : {"all_reduce", "job_all_gather"}) expect_no_harm(0, call + " 50000 300 abrupt");
}

// The same goes for the last message down the tree, which five ranks are enough to have.
TEST(CExit, ACollectivesLastMessagesHaveLeftWhenItReturns) {
  expect_all_ok(shell("sennit run -n 5 --providers udp -- c_exiting all_reduce 8 2000 abrupt"), 5);
}

TEST(CExit, AfterAFlushAnAbruptExitHarmsNobodyThoughPacketsAreLost) {
  for (const std::string call : {"all_reduce", "all_gather"}) expect_no_harm(20, call + " 100000 3 flush");
}

TEST(CExit, TheJobOutlastsTheProgramsOwnExitHandlersAndItsChildren) {
  for (const std::string ending : {"own_handler", "after_child"}) expect_no_harm(20, "all_reduce 8 3 " + ending);
}

TEST(CExit, TheJobOutlastsALibraryThatIsFinalizedLater) { expect_no_harm(20, "all_reduce 8 3 other_library"); }

TEST(CExit, TheLastErrorOutlastsMain) {
  expect_all_ok(shell("sennit run -n 2 -- c_exiting all_reduce 8 3 failing_handler"), 2);
}

TEST(CExit, NoPeerReachesTheBuffersOfAMainThatHasReturned) {
  for (const std::string providers : {"shm,udp", "udp"})
    expect_all_ok(shell("sennit run -n 2 --providers " + providers + " -- c_exiting all_reduce 8 3 open_buffers"), 2);
}

TEST(CExit, AnExitHandlerMayUseTheBuffersOfFramesThatAreAlive) {
  expect_all_ok(shell("sennit run -n 2 -- c_exiting all_reduce 8 3 live_frame"), 2);
}

TEST(CExit, AReadThatLacksItsLastAcknowledgementCostsNoInject) {
  for (int attempt = 0; attempt < 30; ++attempt) {
    expect_all_ok(shell("SENNIT_INJECT_LOSS=30 sennit run -n 2 --providers udp -- c_exiting all_reduce 8 0 after_read"),
                  2);
  }
}

TEST(CExit, NoThreadThatWaitsIsWokenByAnErrorOfItsOwnProcess) {
  for (const std::string ending : {"thread_in_collective", "thread_in_receive", "signal"})
    expect_all_ok(shell("sennit run -n 2 -- c_exiting all_reduce 8 3 " + ending), 2);
}

}  // namespace
}  // namespace sennit::test
