#pragma once

#include <optional>
#include <string>
#include <vector>

#include "observe/domain_totals.hpp"

namespace sennit::tool {

struct JobLabels {
  std::string user;
  std::string name;           ///< The job's, or else the program's.
  std::string scheduler_job;  ///< Empty without a scheduler.

  auto operator<=>(const JobLabels&) const = default;
};

/// One process that uses Sennit, as one scan found it.
struct Sighting {
  std::string process;  ///< Its id and its time of starting, since ids come round again.
  JobLabels job;
  std::optional<std::vector<observe::DomainTotals>> domains;  ///< Nothing if it did not answer.
};

/// Asks every process of this machine that uses Sennit, and that this user may look into.
std::vector<Sighting> scan_machine();

}  // namespace sennit::tool
