// What atomics mean. They use the CPU's own instructions, so they agree with every other route and with local code.
#pragma once

#include <cstddef>

#include "sennit/atomic.hpp"
#include "sennit/buffers.hpp"
#include "sennit/status.hpp"

namespace sennit::messaging {

constexpr bool takes_operand(AtomicOp op) { return op != AtomicOp::read; }
constexpr bool takes_compare(AtomicOp op) { return op >= AtomicOp::compare_swap; }

/// Whether there is such an atomic. The values need not be those of enumerators.
Errc check_atomic(AtomicOp op, AtomicType type, std::size_t count, bool fetch);

/// Applies a checked atomic to each element of `target`, which is aligned. The rest need not be, and is as long as
/// `target` or else null: `operand` and `compare` if the operation takes none, and `result` if it is not wanted.
void apply_atomic(AtomicOp op, AtomicType type, Bytes target, const std::byte* operand, const std::byte* compare,
                  std::byte* result);

}  // namespace sennit::messaging
