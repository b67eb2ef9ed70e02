// Remote atomics. Each element is updated with the CPU's own atomic instructions, so remote atomics agree with one
// another on every route, and with `std::atomic_ref` at the target. A vector is atomic element by element.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>

#include "sennit/operation.hpp"

namespace sennit {

enum class AtomicType : std::uint8_t { i8, u8, i16, u16, i32, u32, i64, u64, f32, f64 };

enum class AtomicOp : std::uint8_t {
  sum,
  product,
  min,  ///< This and `max` store the operand only if it compares less or greater, which a NaN never does.
  max,
  logical_or,
  logical_and,
  logical_xor,
  bit_or,  ///< The bitwise operations and `masked_swap` are for integers only.
  bit_and,
  bit_xor,
  read,             ///< Fetches the target without changing it. It needs a result and no operand.
  write,            ///< Stores the operand in the target. With a result, this is a swap.
  compare_swap,     ///< if (compare == target) target = operand
  compare_swap_ne,  ///< if (compare != target) target = operand
  compare_swap_le,  ///< if (compare <= target) target = operand
  compare_swap_lt,
  compare_swap_ge,
  compare_swap_gt,
  masked_swap,  ///< target = (operand & compare) | (target & ~compare)
  swap = write,
};

constexpr std::size_t size_of(AtomicType type) {
  if (type >= AtomicType::f32) return type == AtomicType::f32 ? 4 : 8;
  return std::size_t{1} << (static_cast<unsigned>(type) / 2);
}

template <class T>
  requires std::is_arithmetic_v<T> && (sizeof(T) <= 8) && (!std::is_same_v<std::remove_cv_t<T>, bool>)
constexpr AtomicType atomic_type_of() {
  if constexpr (std::is_floating_point_v<T>) return sizeof(T) == 4 ? AtomicType::f32 : AtomicType::f64;
  return static_cast<AtomicType>(2 * std::countr_zero(sizeof(T)) + (std::is_unsigned_v<T> ? 1 : 0));
}

/// One atomic on `count` elements. `operand` and `compare` are copied by the call; `result` is written later.
struct Atomic {
  AtomicOp op = AtomicOp::sum;
  AtomicType type = AtomicType::u64;
  std::size_t count = 1;
  const void* operand = nullptr;
  /// The values to compare the target with, for the comparing operations; or the mask, for `masked_swap`.
  const void* compare = nullptr;
  void* result = nullptr;  ///< If not null, receives the target's values from before the operation.
  /// In place of `result`: up to `Limits::pieces` ranges that receive those values in turn. The list is copied.
  std::span<const std::span<std::byte>> result_pieces{};
};

/// How `Endpoint::accumulate` combines its values with the target's.
struct Accumulation {
  AtomicOp op = AtomicOp::sum;       ///< Any that neither reads nor compares.
  std::optional<AtomicType> type{};  ///< The type of the elements, which must be given.
  /// A *tally*: a `uint64_t` in any region of the same peer, which starts at 0 and counts the elements that are done.
  /// Accumulates that name the same tally and the same target together update each element at most once, whoever sends
  /// them. So one that has failed, or whose sender has died, can be repeated until it succeeds.
  /// It needs `digest` or `values_may_differ`, or the call is refused with `values_differ`.
  std::optional<RemoteAddress> once{};
  /// Another `uint64_t` of that peer's, for this tally alone. The accumulate that begins the tally leaves a digest of
  /// its values there. One with other values then fails with `values_differ` while the tally is part way.
  std::optional<RemoteAddress> digest{};
  /// Lets each element have the value of whichever accumulate reaches it first. `digest` is then not used.
  bool values_may_differ = false;
};

}  // namespace sennit
