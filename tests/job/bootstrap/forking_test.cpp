// Jobs whose ranks fork. tests/faults/fork_test.cpp has the same for endpoints.
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

// Rank 0 also has the bootstrap server's port, which its replacement must be able to take.
TEST(Forking, ARankIsReplacedWhileEveryRanksWorkerLivesOn) {
  for (const char* providers : {"shm,udp", "shm", "udp", "direct"}) {
    SCOPED_TRACE(providers);
    expect_all_ok(shell(fmt::format("sennit run -n 3 --restart 1 --providers {} -- forking_rank crash", providers)), 3);
  }
}

TEST(Forking, AWorkerThatExitsDoesNotEndItsRanksConnectionToMpirun) {
  expect_all_ok(shell("env -u SENNIT_KEY mpirun --allow-run-as-root --oversubscribe --bind-to none -n 3 forking_rank"),
                3);
}

}  // namespace
}  // namespace sennit::test
