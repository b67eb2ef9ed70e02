#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

#include "sennit/statistics.hpp"

namespace sennit::sim {

/// What only the simulator can see that a run reached. The library's own counters are the other marks.
// clang-format off
#define SENNIT_SIM_MARKS(X) \
  X(operations) X(operations_failed) X(restarts) X(orderly_closes) X(clock_wraps) \
  X(queue_drops) X(socket_drops)
// clang-format on

struct Marks {
#define SENNIT_FIELD(name) std::uint64_t name = 0;
  SENNIT_SIM_MARKS(SENNIT_FIELD)
#undef SENNIT_FIELD
  Statistics library;

  void add(const Statistics& statistics);
  void add(const Marks& marks);
  /// Calls `visit(name, count)` for each.
  template <class Visit>
  void for_each(Visit visit) const {
#define SENNIT_VISIT(name) visit(#name, name);
    SENNIT_SIM_MARKS(SENNIT_VISIT)
#undef SENNIT_VISIT
    library.for_each([&](const char* name, const char*, std::uint64_t count) { visit(name, count); });
  }
};

struct RunResult {
  std::uint64_t trace_hash = 0;
  Marks marks;
  std::string checker;  ///< The one that found a violation; empty if none did.
  std::string violation;
};

/// One run: a workload under faults; then the network heals, and everything must finish. `trace` may be null.
RunResult run_faults(std::uint64_t seed, std::FILE* trace = nullptr);

}  // namespace sennit::sim
