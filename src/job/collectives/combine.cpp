#include "job/collectives/combine.hpp"

#include <fmt/core.h>

#include <array>
#include <limits>
#include <tuple>

#include "base/default_float_mode.hpp"
#include "job/collectives/half_kernels.hpp"
#include "sennit/status.hpp"

// Vectorizing is only a hint here, and the sanitizers' checks prevent it.
#ifdef __clang__
#pragma clang diagnostic ignored "-Wpass-failed"
#endif

namespace sennit::collectives {
namespace {

/// The C++ type of each `DataType`, in the same order.
using Numbers =
    std::tuple<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t, std::uint32_t, std::int64_t,
               std::uint64_t, float, double, std::complex<float>, std::complex<double>, bool, Float16, BFloat16>;

// The result may be one of the operands, but never overlaps one in part, so the iterations are independent.
template <class T, class Operation>
void elementwise(void* result, const void* left, const void* right, std::size_t count) {
#pragma omp simd
  for (std::size_t i = 0; i < count; ++i) {
    static_cast<T*>(result)[i] = T(Operation{}(static_cast<const T*>(left)[i], static_cast<const T*>(right)[i]));
  }
}

template <class T, class Operation>
Kernel kernel(Operation /*operation*/) {
  return elementwise<T, Operation>;
}

/// The type in which values of `T` are added and multiplied. For integers it is unsigned, for which overflow is
/// defined.
template <class T>
auto wrapping(T value) {
  if constexpr (std::is_integral_v<T>) {
    return static_cast<std::make_unsigned_t<std::common_type_t<T, int>>>(value);
  } else {
    return value;
  }
}

/// Of two NaNs a processor returns the first, and a compiler orders the operands of each loop as it likes. So every NaN
/// that is computed becomes the same one.
template <class T>
T with_plain_nan(T value) {
  return std::not_equal_to{}(value, value) ? std::numeric_limits<T>::quiet_NaN() : value;
}

template <class Real>
std::complex<Real> with_plain_nan(std::complex<Real> value) {
  return {with_plain_nan(value.real()), with_plain_nan(value.imag())};
}

template <class T>
Kernel kernel_for(ReduceOp op) {
  if (op == ReduceOp::average && !std::is_integral_v<T>) op = ReduceOp::sum;
  if (op == ReduceOp::sum) return kernel<T>([](T a, T b) { return with_plain_nan(wrapping(a) + wrapping(b)); });
  if (op == ReduceOp::product) return kernel<T>([](T a, T b) { return with_plain_nan(wrapping(a) * wrapping(b)); });
  if constexpr (std::is_arithmetic_v<T>) {
    // Only a NaN differs from itself.
    if (op == ReduceOp::min) return kernel<T>([](T a, T b) { return b < a || std::not_equal_to{}(b, b) ? b : a; });
    if (op == ReduceOp::max) return kernel<T>([](T a, T b) { return b > a || std::not_equal_to{}(b, b) ? b : a; });
  }
  if constexpr (std::is_integral_v<T>) {
    if (op == ReduceOp::logical_or) return kernel<T>(std::logical_or{});
    if (op == ReduceOp::logical_and) return kernel<T>(std::logical_and{});
    if (op == ReduceOp::logical_xor) return kernel<T>([](T a, T b) { return (a != 0) != (b != 0); });
    if (op == ReduceOp::bit_or) return kernel<T>(std::bit_or{});
    if (op == ReduceOp::bit_and) return kernel<T>(std::bit_and{});
    if (op == ReduceOp::bit_xor) return kernel<T>(std::bit_xor{});
  }
  return nullptr;
}

// As bytes, since a caller's `true` may be any but 0.
template <>
Kernel kernel_for<bool>(ReduceOp op) {
  using enum ReduceOp;
  if (op == sum || op == max || op == bit_or) op = logical_or;
  if (op == product || op == min || op == bit_and) op = logical_and;
  return kernel_for<std::uint8_t>(op == bit_xor ? logical_xor : op);
}

template <>
Kernel kernel_for<Float16>(ReduceOp op) {
  return half_kernels(DataType::f16).front().kernel_for(op);
}

template <>
Kernel kernel_for<BFloat16>(ReduceOp op) {
  return half_kernels(DataType::bf16).front().kernel_for(op);
}

template <class Real>
void divide(Bytes values, std::uint32_t divisor) {
  auto* const reals = reinterpret_cast<Real*>(values.data());
  const std::size_t count = values.size() / sizeof(Real);
#pragma omp simd
  for (std::size_t i = 0; i < count; ++i) reals[i] /= static_cast<Real>(divisor);
}

struct TypeInfo {
  std::size_t size_bytes;
  Kernel (*kernel_for)(ReduceOp);
};

constexpr auto kTypes = std::apply(
    []<class... T>(T... /*numbers*/) { return std::array{TypeInfo{sizeof(T), kernel_for<T>}...}; }, Numbers{});

}  // namespace

Reduction built_in(ReduceOp op, ElementType element) {
  const auto index = static_cast<std::size_t>(element.type);
  const Kernel found = index < kTypes.size() ? kTypes[index].kernel_for(op) : nullptr;
  if (found == nullptr) {
    throw Error(Errc::unsupported, fmt::format("there is no built-in {} of {} elements: give an operation of your own",
                                               name_of(op), name_of(element.type)));
  }
  Reduction reduction(found, element, Commutative::yes);
  reduction.op = op;
  return reduction;
}

void finish_reduction(const Reduction& reduction, Bytes combined, std::uint32_t ranks) {
  if (reduction.op != ReduceOp::average) return;
  const DefaultFloatMode default_mode;
  const DataType type = reduction.element.type;
  if (type == DataType::f32 || type == DataType::complex64) return divide<float>(combined, ranks);
  if (type == DataType::f64 || type == DataType::complex128) return divide<double>(combined, ranks);
  half_kernels(type).front().divide(combined.data(), combined.size() / reduction.element.size_bytes, ranks);
}

bool is_valid(ElementType element) {
  const auto index = static_cast<std::size_t>(element.type);
  if (index < kTypes.size()) return element.size_bytes == kTypes[index].size_bytes;
  return element.type == DataType::opaque && element.size_bytes != 0;
}

std::string_view name_of(DataType type) {
  static constexpr std::array kNames{"i8",  "u8",  "i16",       "u16",        "i32",  "u32", "i64", "u64",
                                     "f32", "f64", "complex64", "complex128", "bool", "f16", "bf16"};
  return static_cast<std::size_t>(type) < kNames.size() ? kNames[static_cast<std::size_t>(type)] : "opaque";
}

std::string_view name_of(ReduceOp op) {
  static constexpr std::array kNames{"sum",         "product", "min",     "max",     "logical_or", "logical_and",
                                     "logical_xor", "bit_or",  "bit_and", "bit_xor", "average"};
  return static_cast<std::size_t>(op) < kNames.size() ? kNames[static_cast<std::size_t>(op)] : "a custom operation";
}

}  // namespace sennit::collectives
