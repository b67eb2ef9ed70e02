#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

#include "sim/faults/marks.hpp"
#include "sim/faults/mode.hpp"

namespace sennit::sim {

struct RunResult {
  std::uint64_t trace_hash = 0;
  Marks marks;
  std::string checker;  ///< The one that found a violation; empty if none did.
  std::string violation;
};

struct RunOptions {
  Mode mode = Mode::drawn;
  std::FILE* trace = nullptr;  ///< Where the run tells its story, if anywhere.
};

using Run = RunResult (*)(std::uint64_t seed, const RunOptions& options);

/// One run: a workload under faults; then the network heals, and everything must finish.
RunResult run_faults(std::uint64_t seed, const RunOptions& options = {});
/// The same, with the faults of suspension_plan.hpp in place of the seed's own.
RunResult run_suspension(std::uint64_t seed, const RunOptions& options = {});

}  // namespace sennit::sim
