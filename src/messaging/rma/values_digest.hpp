#pragma once

#include <cstdint>

#include "sennit/atomic.hpp"
#include "sennit/buffers.hpp"

namespace sennit::messaging {

/// What an accumulate leaves in `Accumulation::digest`: the CRC-64 of its operation, type and values, wherever those
/// lie. It is 0 only if the accumulate needs none, or its buffer will be refused. It reads all of the values, so call
/// it without the domain's lock. Programs keep digests in their checkpoints, so no release may change it.
std::uint64_t digest_of(const ConstIoVec& values, const Accumulation& how);

}  // namespace sennit::messaging
