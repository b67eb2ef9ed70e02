// Every way to wait ends with the true reason. tests/programs/waiting_rank.cpp has the ways.
#include <gtest/gtest.h>

#include "support/jobs.hpp"

namespace sennit::test {
namespace {

void expect_endings(const std::string& command, const std::string& reason, int ways) {
  const ShellResult result = job_script(command);
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_EQ(occurrences(result, ": " + reason + "\n"), ways) << result;
}

// In shared memory an exit is proved without a witness.
constexpr const char* kAlone = "SENNIT_INTERFACE=$host SENNIT_PROVIDERS=shm waiting_rank ";

TEST(Waits, InCppEndWhenTheirPeerIsKilled) { expect_endings(kAlone + std::string("c++ killed"), "peer_exited", 15); }
TEST(Waits, InCEndWhenTheirPeerIsKilled) { expect_endings(kAlone + std::string("c killed"), "peer_exited", 11); }

TEST(Waits, InCppEndWhenTheirEpochIsRevoked) {
  expect_endings("sennit run -n 2 -- waiting_rank c++ revoked", "revoked", 23);
}

TEST(Waits, InCEndWhenTheirEpochIsRevoked) {
  expect_endings("sennit run -n 2 -- waiting_rank c revoked", "revoked", 15);
}

}  // namespace
}  // namespace sennit::test
