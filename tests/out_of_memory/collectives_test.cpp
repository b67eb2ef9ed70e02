// Memory runs out on one rank, at each allocation of a collective call in turn. If that rank alone failed, the others
// would take its next call for this one.
#include <gtest/gtest.h>

#include <algorithm>

#include "out_of_memory/scarcity.hpp"
#include "sennit/checkpoint.hpp"
#include "sennit/job.hpp"
#include "support/team.hpp"

namespace sennit::test {
namespace {

constexpr int kRanks = 2;

Job join(const Team& team, const Settings& settings) {
  ManualLaunch launch{team.rank(), team.size(), [&](const Address& root) { team.all_gather(root); }};
  if (team.rank() != 0) launch.root = team.all_gather(Address())[0].to_string();
  return Job::join({.settings = settings, .manual = launch});
}

/// One rank's part in a job. Each call returns the step that the other rank took it for.
struct Rank {
  int all_reduce() { return job.world().all_reduce(step, ReduceOp::min); }
  int async_all_reduce() {
    int least = 0;
    job.world().async_all_reduce({&step, 1}, {&least, 1}, ReduceOp::min).wait().status.check();
    return least;
  }
  int all_gather() { return std::ranges::min(job.world().all_gather(step)); }
  int all_gather_of_job() { return std::ranges::min(job.all_gather(step)); }
  int split() { return job.world().split(step).size() == kRanks ? step : 0; }
  int save() { return static_cast<int>(checkpoint.save(buffers)); }
  int restore_then_save() { return step == 1 ? static_cast<int>(checkpoint.restore(buffers).version) + 1 : save() + 1; }

  Job job;
  int step = 0;
  Checkpoint checkpoint{job};
  NamedBuffers buffers{{"step", step}};
};

using Call = int (Rank::*)();

/// Returns whether the last rank has run out of memory.
bool take_steps(const Team& team, const Settings& settings, Call call, long allocations) {
  Rank rank{join(team, settings)};
  rank.job.barrier();
  team.barrier();
  bool was_short = false;
  allocations_left = team.rank() == kRanks - 1 ? allocations : 0;
  for (rank.step = 1; rank.step <= 3; ++rank.step) {
    int paired_with = rank.step;
    try {
      paired_with = (rank.*call)();
    } catch (const Error& error) {
      if (error.code() == Errc::invalid_argument) paired_with = 0;
    } catch (const std::bad_alloc&) {
      paired_with = rank.step;  // Any rank may fail, if none is misled or left waiting.
    }
    if (rank.step == 2 || ran_out) allocations_left = 0;
    was_short |= ran_out.exchange(false);
    EXPECT_EQ(paired_with, rank.step) << "at allocation " << allocations;
    if (paired_with != rank.step) return false;
  }
  team.barrier();
  return was_short;
}

void run_out_at_each_allocation(Call call, bool lasting = false) {
  Settings settings = private_settings("udp");
  settings.log = LogLevel::off;
  stays_out = lasting;
  Team::run(kRanks, [&](const Team& team) {
    for (long allocations = 1; !testing::Test::HasFailure(); ++allocations) {
      if (!team.all_gather(take_steps(team, settings, call, allocations)).back()) break;
    }
  });
}

TEST(OneRankOutOfMemory, MisleadsNobodyThoughItCannotSayWhy) { run_out_at_each_allocation(&Rank::all_reduce, true); }
TEST(OneRankOutOfMemory, MisleadsNobodyInABlockingCall) { run_out_at_each_allocation(&Rank::all_reduce); }
TEST(OneRankOutOfMemory, MisleadsNobodyInANonblockingCall) { run_out_at_each_allocation(&Rank::async_all_reduce); }
TEST(OneRankOutOfMemory, MisleadsNobodyInAShortForm) { run_out_at_each_allocation(&Rank::all_gather); }
TEST(OneRankOutOfMemory, MisleadsNobodyInAGatherOfTheJob) { run_out_at_each_allocation(&Rank::all_gather_of_job); }
TEST(OneRankOutOfMemory, MisleadsNobodyInASplit) { run_out_at_each_allocation(&Rank::split); }
TEST(OneRankOutOfMemory, MisleadsNobodyInASave) { run_out_at_each_allocation(&Rank::save); }
TEST(OneRankOutOfMemory, MisleadsNobodyInARestore) { run_out_at_each_allocation(&Rank::restore_then_save); }

TEST(OneRankOutOfMemory, StillEndsACallWhoseFailureItCannotSpread) {
  const Settings settings = private_settings("udp");
  Team::run(kRanks, [&](const Team& team) {
    Job job = join(team, settings);
    job.barrier();
    Request request = team.rank() == 1 ? job.world().async_barrier() : Request();
    team.barrier();
    if (team.rank() == 0) return;
    stays_out = ran_out = true;
    const Status status = request.wait(std::chrono::minutes(1)).status;
    ran_out = false;
    EXPECT_NE(status.code(), Errc::timed_out);
  });
}

}  // namespace
}  // namespace sennit::test
