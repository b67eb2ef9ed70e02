// Gather and scatter of large data, along the hierarchy by rank, in which the blocks of a subtree are contiguous. The
// root represents every node that contains it, and so exchanges one message with each subtree that does not. The
// representative of such a subtree holds its blocks in scratch memory on the way.
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// Gathers each rank's `own` block into `all` at the root. Here and in `scatter_blocks`, `all` matters only at the
/// root.
Task gather_blocks(Call& call, Rank root, const Blocks& blocks, ConstBytes own, Bytes all);
Task scatter_blocks(Call& call, Rank root, const Blocks& blocks, ConstBytes all, Bytes own);

}  // namespace sennit::collectives
