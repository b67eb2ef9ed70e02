// One core copies memory at a fraction of a machine's speed, and a rank's other cores are idle while it saves.
#pragma once

#include "job/checkpoint/copy.hpp"

namespace sennit::checkpoint {

/// Divides the calls between the caller and a few threads that last as long. They are at most this rank's share of the
/// machine's cores, and no more than the caller may run on.
ForEach on_spare_cores(std::size_t ranks_on_machine);

}  // namespace sennit::checkpoint
