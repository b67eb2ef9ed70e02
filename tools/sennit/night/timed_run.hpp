#pragma once

#include "night/process/program.hpp"
#include "sennit_library.hpp"

namespace sennit::tool {

/// Runs the night from the checkpoint. With `--timeline` it then puts the ranks' records together, for rank 0's report.
night::Report run_timed(const night::Program& program, SennitLibrary& library, night::Checkpoint& checkpoint);

}  // namespace sennit::tool
