#include "messaging/rma/atomics.hpp"

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>

#include "base/byte_order.hpp"
#include "base/prefetch.hpp"
#include "sennit/limits.hpp"

namespace sennit::messaging {
namespace {

/// The type in which values of `T` are combined. Integers are combined as unsigned 64-bit ones, so that they wrap.
template <class T>
using Wide = std::conditional_t<std::is_integral_v<T>, std::uint64_t, T>;

template <class T>
std::optional<T> only_if(bool condition, T value) {
  return condition ? std::optional<T>(value) : std::nullopt;
}

/// The value that the operation stores in the target, or nothing if it leaves the target alone.
template <class T>
[[gnu::always_inline]] inline std::optional<T> updated(AtomicOp op, T old, T operand, T compare) {
  if constexpr (std::is_integral_v<T>) {
    if (op == AtomicOp::bit_or) return static_cast<T>(old | operand);
    if (op == AtomicOp::bit_and) return static_cast<T>(old & operand);
    if (op == AtomicOp::bit_xor) return static_cast<T>(old ^ operand);
    if (op == AtomicOp::masked_swap) return static_cast<T>((operand & compare) | (old & ~compare));
  }
  // clang-format off
  switch (op) {
    case AtomicOp::sum:             return static_cast<T>(static_cast<Wide<T>>(old) + static_cast<Wide<T>>(operand));
    case AtomicOp::product:         return static_cast<T>(static_cast<Wide<T>>(old) * static_cast<Wide<T>>(operand));
    case AtomicOp::min:             return only_if(operand < old, operand);
    case AtomicOp::max:             return only_if(operand > old, operand);
    case AtomicOp::logical_or:      return static_cast<T>(old != 0 || operand != 0);
    case AtomicOp::logical_and:     return static_cast<T>(old != 0 && operand != 0);
    case AtomicOp::logical_xor:     return static_cast<T>((old != 0) != (operand != 0));
    case AtomicOp::write:           return operand;
    case AtomicOp::compare_swap:    return only_if(compare == old, operand);
    case AtomicOp::compare_swap_ne: return only_if(compare != old, operand);
    case AtomicOp::compare_swap_le: return only_if(compare <= old, operand);
    case AtomicOp::compare_swap_lt: return only_if(compare < old, operand);
    case AtomicOp::compare_swap_ge: return only_if(compare >= old, operand);
    case AtomicOp::compare_swap_gt: return only_if(compare > old, operand);
    default:                        return std::nullopt;
  }
  // clang-format on
}

/// Applies the operation to one element atomically, and returns the element's previous value.
template <class T>
T apply_one(AtomicOp op, T& element, T operand, T compare) {
  std::atomic_ref<T> target(element);
  if constexpr (std::is_integral_v<T>) {
    if (op == AtomicOp::sum) return target.fetch_add(operand);
  }
  T old = target.load();
  while (const std::optional<T> next = updated(op, old, operand, compare)) {
    if (target.compare_exchange_weak(old, *next)) break;
  }
  return old;
}

template <class T>
void apply_all(AtomicOp op, Bytes target, const std::byte* operand, const std::byte* compare, std::byte* result) {
  for (std::size_t at = 0; at < target.size(); at += sizeof(T)) {
    const T old = apply_one<T>(op, *reinterpret_cast<T*>(&target[at]), operand ? load<T>(operand + at) : T{},
                               compare ? load<T>(compare + at) : T{});
    if (result) store(result + at, old);
  }
}

/// Combines a fixed number of elements. With copies that nothing can alias, the compiler makes vectors of them.
template <class T, AtomicOp kOp, std::size_t kCount>
[[gnu::always_inline]] inline void combine_block(std::byte* target, const std::byte* values) {
  std::array<T, kCount> old, operand;
  std::memcpy(old.data(), target, sizeof old);
  std::memcpy(operand.data(), values, sizeof operand);
  for (std::size_t i = 0; i < kCount; ++i) old[i] = updated<T>(kOp, old[i], operand[i], T{}).value_or(old[i]);
  std::memcpy(target, old.data(), sizeof old);
}

template <class T, AtomicOp kOp>
void combine_row(std::byte* first, const Row& row, const std::byte* values) {
  constexpr std::size_t kVectorBytes = 16;
  // Over shared memory the values are still in the cache of the sender (journal/accumulate.md).
  constexpr std::size_t kValuesAhead = 1024;
  const auto [offset, run_bytes, runs, stride] = row;
  for (std::ptrdiff_t run = 0; run != static_cast<std::ptrdiff_t>(runs); ++run, values += run_bytes) {
    std::byte* const target = first + offset + run * stride;
    const std::uintptr_t ahead = reinterpret_cast<std::uintptr_t>(values) + kValuesAhead;
    std::size_t at = 0;
    for (; at + kCacheLine <= run_bytes; at += kCacheLine) {
      prefetch_next_page(target + at);
      prefetch(reinterpret_cast<const void*>(ahead + at));  // NOLINT(performance-no-int-to-ptr): it may lie beyond.
#pragma GCC unroll 4
      for (std::size_t part = 0; part < kCacheLine; part += kVectorBytes)
        combine_block<T, kOp, kVectorBytes / sizeof(T)>(target + at + part, values + at + part);
    }
    for (; at != run_bytes; at += sizeof(T)) combine_block<T, kOp, 1>(target + at, values + at);
  }
}

/// The kernels of one type, by operation. That for `read` is never used.
template <class T>
constexpr auto kRowKernels = []<std::size_t... kOps>(std::index_sequence<kOps...>) {
  return std::array{combine_row<T, AtomicOp{kOps}>...};
}(std::make_index_sequence<static_cast<std::size_t>(AtomicOp::write) + 1>());

}  // namespace

Errc check_atomic(AtomicOp op, AtomicType type, std::size_t count, bool fetch) {
  if (op > AtomicOp::masked_swap || type > AtomicType::f64 || count == 0) return Errc::invalid_argument;
  if (op == AtomicOp::read && !fetch) return Errc::invalid_argument;
  const bool bitwise = (op >= AtomicOp::bit_or && op <= AtomicOp::bit_xor) || op == AtomicOp::masked_swap;
  if (bitwise && type >= AtomicType::f32) return Errc::unsupported;
  return count > Limits::atomic_bytes / size_of(type) ? Errc::too_large : Errc::ok;
}

void apply_atomic(AtomicOp op, AtomicType type, Bytes target, const std::byte* operand, const std::byte* compare,
                  std::byte* result) {
  static constexpr decltype(&apply_all<float>) kByType[] = {
      apply_all<std::int8_t>,  apply_all<std::uint8_t>,  apply_all<std::int16_t>, apply_all<std::uint16_t>,
      apply_all<std::int32_t>, apply_all<std::uint32_t>, apply_all<std::int64_t>, apply_all<std::uint64_t>,
      apply_all<float>,        apply_all<double>};
  std::optional<DefaultFloatMode> default_mode;
  if (type >= AtomicType::f32) default_mode.emplace();
  kByType[static_cast<std::size_t>(type)](op, target, operand, compare, result);
}

Errc check_accumulate(AtomicOp op, AtomicType type, std::uint64_t size) {
  if (const Errc flaw = check_atomic(op, type, 1, false); flaw != Errc::ok) return flaw;
  return takes_compare(op) || size % size_of(type) != 0 ? Errc::invalid_argument : Errc::ok;
}

Combiner::Combiner(AtomicOp op, AtomicType type) {
  static constexpr std::array kByType{
      kRowKernels<std::int8_t>,  kRowKernels<std::uint8_t>,  kRowKernels<std::int16_t>, kRowKernels<std::uint16_t>,
      kRowKernels<std::int32_t>, kRowKernels<std::uint32_t>, kRowKernels<std::int64_t>, kRowKernels<std::uint64_t>,
      kRowKernels<float>,        kRowKernels<double>};
  kernel_ = kByType[static_cast<std::size_t>(type)][static_cast<std::size_t>(op)];
  if (type >= AtomicType::f32) default_mode_.emplace();
}

}  // namespace sennit::messaging
