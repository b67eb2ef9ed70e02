// Reductions of large arrays. Each segment is combined on its way up the hierarchy, and the root's representative then
// sends it back down, or straight to the ranks that want it. Since representatives rotate, a machine sends and receives
// about twice the array in an all-reduce, whatever the number of ranks: as little as a ring does, in a few hops.
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// The tree in which the call's reduction combines: by rank if its operation is not commutative.
const Hierarchy& reduction_tree(const Call& call);

Task all_reduce_segments(Call& call);
/// Reduces the array, and gives each rank its block of the result. A plain reduce has one block, the root's.
Task reduce_segments(Call& call, Blocks owners);

}  // namespace sennit::collectives
