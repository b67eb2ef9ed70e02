// Puts the traces of several machines on one clock. A receive ends after its send began and before that send ended
// (P1), so every message bounds the offset between two clocks from both sides. The machines are joined by the spanning
// tree whose bounds are the tightest, and each offset is taken to be the middle of its bounds.
#pragma once

#include "job_trace.hpp"

namespace sennit::tool {

/// Shifts every time in a linked trace.
void align_clocks(JobTrace& trace);

}  // namespace sennit::tool
