#pragma once

#include "sim/faults/fault_run.hpp"

namespace sennit::sim {

/// One folder, shared or on each machine's disk, and a series of jobs of any size that keep a checkpoint in it. Between
/// any two calls to a disk, the power may fail, ranks may be killed, paused or written off, the call may fail, or
/// another job may start. Between jobs, disks are lost and files damaged. At last the faults end, and a job must
/// succeed. It has no packets, so the mode does not matter.
RunResult run_power_cuts(std::uint64_t seed, const RunOptions& options = {});

}  // namespace sennit::sim
