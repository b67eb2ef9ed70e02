// What atomics and accumulates mean. Atomics use the CPU's own instructions, so they agree with every other route and
// with local code.
#pragma once

#include <cstddef>
#include <optional>

#include "base/default_float_mode.hpp"
#include "base/strided_walk.hpp"
#include "sennit/atomic.hpp"
#include "sennit/buffers.hpp"
#include "sennit/status.hpp"

namespace sennit::messaging {

constexpr bool takes_operand(AtomicOp op) { return op != AtomicOp::read; }
constexpr bool takes_compare(AtomicOp op) { return op >= AtomicOp::compare_swap; }

/// Returns `ok` if this combination of operation, type and count is supported. `op` and `type` may hold any number.
Errc check_atomic(AtomicOp op, AtomicType type, std::size_t count, bool fetch);

/// Applies an atomic that `check_atomic` has passed to each element of `target`, which must be aligned. The other
/// arrays need not be. Each is as long as `target`, or null if the operation does not use it or no result is wanted.
void apply_atomic(AtomicOp op, AtomicType type, Bytes target, const std::byte* operand, const std::byte* compare,
                  std::byte* result);

/// As `check_atomic`, for an accumulate of `size` bytes.
Errc check_accumulate(AtomicOp op, AtomicType type, std::uint64_t size);

/// Updates elements as `apply_atomic` would, but with ordinary vector instructions.
class Combiner {
 public:
  /// `check_accumulate` must have passed the two.
  Combiner(AtomicOp op, AtomicType type);
  /// Combines `values`, which need not be aligned, into a row of the array at `first`.
  void operator()(std::byte* first, const Row& row, const std::byte* values) const { kernel_(first, row, values); }

 private:
  void (*kernel_)(std::byte* first, const Row& row, const std::byte* values);
  std::optional<DefaultFloatMode> default_mode_;
};

}  // namespace sennit::messaging
