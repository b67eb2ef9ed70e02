#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

#include "sim/faults/marks.hpp"

namespace sennit::sim {

struct RunResult {
  std::uint64_t trace_hash = 0;
  Marks marks;
  std::string checker;  ///< The one that found a violation; empty if none did.
  std::string violation;
};

/// One run: a workload under faults; then the network heals, and everything must finish. `trace` may be null.
RunResult run_faults(std::uint64_t seed, std::FILE* trace = nullptr);
/// The same, with the faults of suspension_plan.hpp in place of the seed's own.
RunResult run_suspension(std::uint64_t seed, std::FILE* trace = nullptr);

}  // namespace sennit::sim
