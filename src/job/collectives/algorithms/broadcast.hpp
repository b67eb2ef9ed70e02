// Broadcasts of large arrays. Each segment goes down the hierarchy from the machine that has it, so it enters every
// other machine once. The source first hands it to a rank beside it, so all ranks of its machine share the sending.
//
// In a long array, a node that joins machines sends each segment to only one of its children, which passes it on to the
// others: van de Geijn's scatter and all-gather, one segment at a time. So the source's link carries the array once for
// each level of the hierarchy, and not once for each child.
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

Task broadcast_segments(Call& call, Rank source, Bytes data);
/// Broadcasts each block of `all` from the rank that it belongs to: an all-gather.
Task broadcast_blocks(Call& call, const Blocks& blocks, Bytes all);

}  // namespace sennit::collectives
