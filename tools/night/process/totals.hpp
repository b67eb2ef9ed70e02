#pragma once

#include <cstdint>

#include "night/process/library.hpp"
#include "night/tally.hpp"

namespace sennit::night {

/// What one rank measured, or all of them together.
struct Totals {
  Tally tally;
  Duration cpu{};
  Duration longest_join{};
  std::uint64_t peak_bytes = 0;          ///< Of the largest process.
  std::uint64_t library_peak_bytes = 0;  ///< The largest growth since before joining, less the night's own buffers.
  std::uint64_t library_bytes = 0;       ///< That growth, summed.

  Totals& operator+=(const Totals& other);
};

/// Replaces each rank's totals and counters by the job's, up a tree and down again.
void total_over_job(Library& library, Totals& totals, Library::Counters& counters);

}  // namespace sennit::night
