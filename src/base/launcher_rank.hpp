#pragma once

#include <charconv>
#include <cstdlib>
#include <optional>
#include <string_view>

namespace sennit {

/// The rank that a launcher has given this process, for display. An inner launcher's counts before an outer one's.
inline std::optional<int> launcher_rank() {
  for (const char* name :
       {"SENNIT_JOB_RANK", "OMPI_COMM_WORLD_RANK", "PMI_RANK", "PMI_ID", "RANK", "PMIX_RANK", "SLURM_PROCID"}) {
    const char* const value = std::getenv(name);
    const std::string_view text = value != nullptr ? value : "";
    if (int rank = 0; std::from_chars(text.begin(), text.end(), rank).ec == std::errc{} && rank >= 0) return rank;
  }
  return std::nullopt;
}

}  // namespace sennit
