// Reductions of float16 and bfloat16. Each operation widens its operands to `float` and rounds its result once, which
// gives what the narrow type's own arithmetic would. All sets of kernels give the same numbers, so a job may mix CPUs.
#pragma once

#include <span>

#include "sennit/values.hpp"

namespace sennit::collectives {

using Kernel = void (*)(void* result, const void* left, const void* right, std::size_t count);
/// Divides `count` elements in place.
using Divider = void (*)(void* values, std::size_t count, std::uint32_t divisor);

struct HalfKernels {
  /// Null if floating-point numbers have no such operation.
  Kernel (*kernel_for)(ReduceOp op);
  Divider divide;
};

/// Those that this CPU can run for `f16` or `bf16`. The fastest is first, and the last is portable.
std::span<const HalfKernels> half_kernels(DataType type);

}  // namespace sennit::collectives
