// Typed views of memory, and the ways to combine their elements: the arguments of the collectives in group.hpp.
#pragma once

#include <complex>
#include <cstdint>
#include <functional>
#include <ranges>

#include "sennit/atomic.hpp"
#include "sennit/half.hpp"

namespace sennit {

/// The numbers come first, in the order of `AtomicType`. Every other plain type is `opaque`: it can be moved, and
/// combined by an operation of your own.
enum class DataType : std::uint8_t {
  i8,
  u8,
  i16,
  u16,
  i32,
  u32,
  i64,
  u64,
  f32,
  f64,
  complex64,
  complex128,
  boolean,
  f16,
  bf16,
  opaque
};

struct ElementType {
  DataType type = DataType::opaque;
  std::uint32_t size_bytes = 1;
  /// Any number that the ranks must agree on: a hash of an opaque type's name, which tells it from others of its size,
  /// or one of an array's shape.
  std::uint32_t identity = 0;

  bool operator==(const ElementType&) const = default;
};

template <class T>
  requires std::is_trivially_copyable_v<T>
constexpr ElementType element_type_of() {
  DataType type = DataType::opaque;
  if constexpr (requires { atomic_type_of<T>(); }) type = static_cast<DataType>(atomic_type_of<T>());
  if constexpr (std::is_same_v<T, bool>) type = DataType::boolean;
  if constexpr (std::is_same_v<T, std::complex<float>>) type = DataType::complex64;
  if constexpr (std::is_same_v<T, std::complex<double>>) type = DataType::complex128;
  if constexpr (std::is_same_v<T, Float16>) type = DataType::f16;
  if constexpr (std::is_same_v<T, BFloat16>) type = DataType::bf16;
  return {type, sizeof(T)};
}

/// An array of plain values: a vector, array or span, or a pointer and a count. It does not own them.
template <class Void>
struct ValuesView {
  ValuesView() = default;
  ValuesView(Void* first, std::size_t elements, ElementType type) : data(first), count(elements), element(type) {}

  template <class T>
    requires std::is_convertible_v<T*, Void*>
  ValuesView(T* first, std::size_t elements) : ValuesView(first, elements, element_type_of<std::remove_cv_t<T>>()) {}

  /// Views a vector, array or span. A temporary that owns its values is refused, since it would be gone before a
  /// request ends.
  template <std::ranges::contiguous_range Range>
    requires std::ranges::borrowed_range<Range>
  ValuesView(Range&& range) : ValuesView(std::ranges::data(range), std::ranges::size(range)) {}

  operator ValuesView<const void>() const
    requires std::is_same_v<Void, void>
  {
    return {data, count, element};
  }

  std::size_t size_bytes() const { return count * element.size_bytes; }

  Void* data = nullptr;
  std::size_t count = 0;
  ElementType element;
};

using Values = ValuesView<void>;
using ConstValues = ValuesView<const void>;

/// Each means what NumPy's function of two arrays does, and the result has the operands' type. So integers wrap around,
/// the `sum` of booleans is their "or", and `min` and `max` give NaN if any value is NaN. The logical and bitwise
/// operations are for integers and booleans, and complex numbers have no `min` or `max`.
enum class ReduceOp : std::uint8_t {
  sum,
  product,
  min,
  max,
  logical_or,
  logical_and,
  logical_xor,
  bit_or,
  bit_and,
  bit_xor,
  /// The sum, divided by the size of the group. For floating-point and complex numbers. The sum has the elements' type,
  /// so with `Float16` it is infinite beyond 65,504.
  average,
  custom,  ///< An operation of your own: see `Reduction::of`.
};

enum class Commutative : bool { no, yes };

/// How the values of two ranks are combined: a `ReduceOp`, or an associative operation of your own.
struct Reduction {
  /// Sets `result[i] = left[i] op right[i]` for `count` elements. `result` may be the same array as either operand.
  /// It may run on a thread of the library, though under none of its locks and never twice at once. It must not wait
  /// for a collective or destroy the job. If it throws, the collective fails.
  using Combine = std::function<void(void* result, const void* left, const void* right, std::size_t count)>;

  Reduction(ReduceOp built_in = ReduceOp::sum) : op(built_in) {}
  /// Makes a reduction from your own function. Unless it is commutative, the left operand always comes from lower ranks
  /// than the right one.
  Reduction(Combine function, ElementType type, Commutative commutes = Commutative::no)
      : op(ReduceOp::custom), commutative(commutes), element(type), combine(std::move(function)) {}

  /// Makes a reduction from a function `T(const T& left, const T& right)`.
  template <class T, class Function>
  static Reduction of(Function function, Commutative commutes = Commutative::no) {
    const auto each = [function](void* result, const void* left, const void* right, std::size_t count) {
      for (std::size_t i = 0; i < count; ++i) {
        static_cast<T*>(result)[i] = T(function(static_cast<const T*>(left)[i], static_cast<const T*>(right)[i]));
      }
    };
    return {each, element_type_of<T>(), commutes};
  }

  ReduceOp op;
  Commutative commutative = Commutative::yes;
  ElementType element;  ///< The type of the elements that a custom `combine` works on.
  Combine combine;
};

}  // namespace sennit
