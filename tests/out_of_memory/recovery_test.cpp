// Memory runs out on one rank, at each allocation that its own thread makes in `recover`. It calls again, and must end
// with the reports that the other rank has.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "out_of_memory/scarcity.hpp"
#include "sennit/job.hpp"
#include "sennit/sennit.h"
#include "support/team.hpp"

namespace sennit::test {
namespace {

constexpr int kRecoveringRanks = 3;

Job join_surviving(const Team& team, const Settings& settings) {
  ManualLaunch launch{team.rank(), team.size(), [&](const Address& root) { team.all_gather(root); }};
  if (team.rank() != 0) launch.root = team.all_gather(Address())[0].to_string();
  return Job::join({.settings = settings, .survive = true, .manual = launch});
}

/// Recovers until the job has finished. Returns how many ranks were reported as lost.
std::size_t go_on_to_the_end(Job& job, long allocations) {
  std::size_t lost = 0;
  for (allocations_left = allocations;;) {
    try {
      lost += job.recover({.wait_for_replacements = {}}).lost.size();
      allocations_left = 0;
      EXPECT_EQ(job.world().all_reduce(1), kRecoveringRanks - 1);
      job.finish();
      return lost;
    } catch (const std::bad_alloc&) {
      continue;
    } catch (const Error& error) {
      // When one rank runs out of memory in a collective, every group may fail, and not only with `PeerFailed`.
      if (error.code() == Errc::written_off) throw;
    }
  }
}

TEST(OneRankOutOfMemory, StillLearnsWhomARecoveryHasLost) {
  Settings settings = private_settings("udp");
  settings.log = LogLevel::off;
  Team::run(kRecoveringRanks, [&](const Team& team) {
    spares_other_threads = counts_on_this_thread = true;
    for (long allocations = 1; !testing::Test::HasFailure(); ++allocations) {
      std::optional<Job> job = join_surviving(team, settings);
      team.barrier();
      if (team.rank() == kRecoveringRanks - 1) {
        job->revoke();
        job.reset();
      }
      team.barrier();
      if (job) {
        EXPECT_EQ(go_on_to_the_end(*job, team.rank() == 1 ? allocations : 0), 1U) << "at allocation " << allocations;
      }
      if (!team.all_gather(ran_out.exchange(false))[1]) break;
    }
  });
}

void starve_a_monitor(const char* providers) {
  Settings settings = private_settings(providers);
  settings.log = LogLevel::off;
  Team::run(kRecoveringRanks, [&](const Team& team) {
    Job job = join_surviving(team, settings);
    team.barrier();
    if (team.rank() != 1) {
      job.queue().next();
      EXPECT_EQ(job.recover({.wait_for_replacements = {}}).lost, std::vector{1});
      return job.finish();
    }
    for (stays_out = ran_out = true; job.endpoint().is_open();) std::this_thread::yield();
    stays_out = ran_out = false;
    EXPECT_THAT([&] { job.recover(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("ran out of memory")));
  });
}

TEST(OneRankOutOfMemory, LeavesTheJobIfItsMonitorRunsOut) { starve_a_monitor("udp"); }
TEST(OneRankOutOfMemory, LeavesTheJobIfItsMonitorRunsOutInSharedMemory) { starve_a_monitor("shm,udp"); }

TEST(OneRankOutOfMemory, GetsAnErrorInC) {
  sennit_address address;
  stays_out = ran_out = true;
  const int error = sennit_parse_address("no address, and too long for a short string", &address);
  stays_out = ran_out = false;
  EXPECT_EQ(error, SENNIT_OUT_OF_RESOURCES);
  EXPECT_STRNE(sennit_last_error(), "");
}

}  // namespace
}  // namespace sennit::test
