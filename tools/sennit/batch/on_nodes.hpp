// What `sennit batch` runs on the job's nodes.
#pragma once

#include <string>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::tool {

/// Runs the program as this task's rank, as `sennit run` would, and announces what tasks.hpp lists.
int run_task(std::vector<std::string> command, int restarts);

/// Requeues the job if Slurm finds its batch host down, since Slurm would leave it running without its script. It
/// prints one line as it begins. Returns when a byte comes on standard input, or the job's run is over.
void guard_batch_host(const std::string& batch_host, Duration between_looks, int most_requeues);

}  // namespace sennit::tool
