// Many fault runs, in worker processes: a run that crashes or hangs is then one more violation with a seed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/faults/fault_run.hpp"

namespace sennit::sim {

struct SeedSweepOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t runs = 1;
  unsigned jobs = 1;
  unsigned most_violations = 1;  ///< No more runs start after so many.
  Run run = run_faults;
  Mode mode = Mode::drawn;
};

struct Finding {
  std::uint64_t seed = 0;
  std::string checker, violation;
};

struct SeedSweepResult {
  std::uint64_t runs = 0;
  std::uint64_t trace_hash = 0;  ///< The sum over all runs, so the number of jobs does not change it.
  Marks marks;
  std::vector<Finding> findings;  ///< By seed.
};

SeedSweepResult run_seed_sweep(const SeedSweepOptions& options);

}  // namespace sennit::sim
