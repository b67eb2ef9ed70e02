// What the tests of seeded runs expect. A failure names the command that replays it.
#pragma once

#include <gtest/gtest.h>

#include "sim/faults/replay.hpp"
#include "sim/faults/seed_sweep.hpp"

namespace sennit::sim {

inline SeedSweepResult expect_clean(SeedSweepOptions sweep) {
  sweep.jobs = 4;
  SeedSweepResult result = run_seed_sweep(sweep);
  EXPECT_EQ(result.runs, sweep.runs);
  for (const Finding& finding : result.findings) {
    ADD_FAILURE() << finding.checker << " " << finding.violation
                  << "\nreplay: " << replay_command(sweep.run, finding.seed, sweep.mode);
  }
  return result;
}

/// Runs the seeds so far beyond `first` in this process, each in the mode that it draws.
inline void expect_clean_seeds(Run run, std::initializer_list<std::uint64_t> seeds, std::uint64_t first = 0) {
  for (const std::uint64_t seed : seeds)
    EXPECT_EQ(run(first + seed, {}).violation, "") << "replay: " << replay_command(run, first + seed, Mode::drawn);
}

}  // namespace sennit::sim
