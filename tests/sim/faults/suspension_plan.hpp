// Fault runs in which the whole job is suspended, and its processes wake at different times.
//
// The ordinary plans seldom put one process's waking into the time for which another listens after its own. Here every
// run does, on a good network, so nothing may fail.
#pragma once

#include "sim/faults/plan.hpp"

namespace sennit::sim {

/// Replaces the climate, the faults and the moments at which operations are posted. The seed must have no hubs.
Plan with_suspension(Plan plan);

}  // namespace sennit::sim
