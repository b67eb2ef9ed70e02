// Chooses the algorithm for a call. The choice depends only on what the signature covers and on the layout, so ranks
// that agree about the call make the same one.
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

Task run_collective(Call& call);

}  // namespace sennit::collectives
