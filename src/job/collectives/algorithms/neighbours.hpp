#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// Carries out `Group::exchange`. Every message goes straight to its destination, and the tree exchange checks that the
/// lists fit.
Task exchange_with_neighbours(Call& call);

}  // namespace sennit::collectives
