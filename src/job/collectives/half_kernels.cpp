#include "job/collectives/half_kernels.hpp"

#include <array>
#include <cstring>
#include <limits>

#ifdef __x86_64__
#include <immintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#endif

namespace sennit::collectives {
namespace {

/// Every NaN that is computed becomes this one, since which of two a processor returns depends on the loop.
constexpr float kNan = std::numeric_limits<float>::quiet_NaN();

// Each operation updates its left operand, which is a `float` or a vector of them. Only a NaN differs from itself.
// NOLINTBEGIN(misc-redundant-expression)
constexpr auto kSum = [](auto& a, const auto& b) { a += b, a = a != a ? kNan : a; };
constexpr auto kProduct = [](auto& a, const auto& b) { a *= b, a = a != a ? kNan : a; };
constexpr auto kMin = [](auto& a, const auto& b) { a = b < a || b != b ? b : a; };
constexpr auto kMax = [](auto& a, const auto& b) { a = b > a || b != b ? b : a; };
// NOLINTEND(misc-redundant-expression)

// A loop is a class whose `run` applies an operation to `count` elements. The result may be one of the operands.

template <class Half>
struct PortableLoop {
  using Element = Half;

  static void run(Half* result, const Half* left, const Half* right, std::size_t count, auto operation) {
    for (std::size_t i = 0; i < count; ++i) {
      float value = left[i];
      operation(value, static_cast<float>(right[i]));
      result[i] = Half(value);
    }
  }
};

/// A 32-bit word holds two bfloat16, and masks and shifts make a `float` of each, so nothing moves between lanes.
template <class Words, class Floats>
[[gnu::always_inline]] inline void run_on_pairs(BFloat16* result, const BFloat16* left, const BFloat16* right,
                                                std::size_t count, auto operation) {
  constexpr std::size_t kStep = sizeof(Words) / sizeof(BFloat16);
  std::size_t i = 0;
  for (; i + kStep <= count; i += kStep) {
    Words a, b;
    std::memcpy(&a, left + i, sizeof a);
    std::memcpy(&b, right + i, sizeof b);
    auto low = reinterpret_cast<Floats>(a << 16), high = reinterpret_cast<Floats>(a & 0xffff0000);
    operation(low, reinterpret_cast<Floats>(b << 16));
    operation(high, reinterpret_cast<Floats>(b & 0xffff0000));
    // A NaN from such operands has nothing in its lower half, so rounding leaves it alone.
    a = reinterpret_cast<Words>(low);
    b = reinterpret_cast<Words>(high);
    a = (a + 0x7fff + (a >> 16 & 1)) >> 16 | ((b + 0x7fff + (b >> 16 & 1)) & 0xffff0000);
    std::memcpy(static_cast<void*>(result + i), &a, sizeof a);
  }
  PortableLoop<BFloat16>::run(result + i, left + i, right + i, count - i, operation);
}

#ifdef __x86_64__

struct VectorFloat16Loop {
  using Element = Float16;

  [[gnu::target("avx2,f16c")]] static void run(Float16* result, const Float16* left, const Float16* right,
                                               std::size_t count, auto operation) {
    std::size_t i = 0;
    for (; i + 8 <= count; i += 8) {
      __m256 value = _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(left + i)));
      operation(value, _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(right + i))));
      _mm_storeu_si128(reinterpret_cast<__m128i*>(result + i), _mm256_cvtps_ph(value, _MM_FROUND_TO_NEAREST_INT));
    }
    PortableLoop<Float16>::run(result + i, left + i, right + i, count - i, operation);
  }
};

struct VectorBFloat16Loop {
  using Element = BFloat16;
  using Words [[gnu::vector_size(32)]] = std::uint32_t;
  using Floats [[gnu::vector_size(32)]] = float;

  [[gnu::target("avx2")]] static void run(BFloat16* result, const BFloat16* left, const BFloat16* right,
                                          std::size_t count, auto operation) {
    run_on_pairs<Words, Floats>(result, left, right, count, operation);
  }
};

// Every CPU with AVX2 has F16C.
bool has_vectors() { return __builtin_cpu_supports("avx2"); }

#elif defined(__aarch64__)

struct VectorFloat16Loop {
  using Element = Float16;

  static void run(Float16* result, const Float16* left, const Float16* right, std::size_t count, auto operation) {
    const auto widen = [](const Float16* from) { return vcvt_f32_f16(vreinterpret_f16_u16(vld1_u16(&from->bits))); };
    std::size_t i = 0;
    for (; i + 4 <= count; i += 4) {
      float32x4_t value = widen(left + i);
      operation(value, widen(right + i));
      vst1_u16(&result[i].bits, vreinterpret_u16_f16(vcvt_f16_f32(value)));
    }
    PortableLoop<Float16>::run(result + i, left + i, right + i, count - i, operation);
  }
};

struct VectorBFloat16Loop {
  using Element = BFloat16;

  static void run(BFloat16* result, const BFloat16* left, const BFloat16* right, std::size_t count, auto operation) {
    run_on_pairs<uint32x4_t, float32x4_t>(result, left, right, count, operation);
  }
};

bool has_vectors() { return true; }

#else

using VectorFloat16Loop = PortableLoop<Float16>;
using VectorBFloat16Loop = PortableLoop<BFloat16>;
bool has_vectors() { return false; }

#endif

template <class Loop, class Operation>
Kernel kernel(Operation /*operation*/) {
  return [](void* result, const void* left, const void* right, std::size_t count) {
    using Half = typename Loop::Element;
    Loop::run(static_cast<Half*>(result), static_cast<const Half*>(left), static_cast<const Half*>(right), count,
              Operation{});
  };
}

template <class Loop>
Kernel kernel_for(ReduceOp op) {
  if (op == ReduceOp::sum || op == ReduceOp::average) return kernel<Loop>(kSum);
  if (op == ReduceOp::product) return kernel<Loop>(kProduct);
  if (op == ReduceOp::min) return kernel<Loop>(kMin);
  return op == ReduceOp::max ? kernel<Loop>(kMax) : nullptr;
}

template <class Loop>
void divide(void* values, std::size_t count, std::uint32_t divisor) {
  auto* const halves = static_cast<typename Loop::Element*>(values);
  Loop::run(halves, halves, halves, count, [by = static_cast<float>(divisor)](auto& a, const auto&) { a /= by; });
}

template <class... Loops>
constexpr std::array kKernels{HalfKernels{kernel_for<Loops>, divide<Loops>}...};

}  // namespace

std::span<const HalfKernels> half_kernels(DataType type) {
  const std::span<const HalfKernels> all = type == DataType::f16 ? kKernels<VectorFloat16Loop, PortableLoop<Float16>>
                                                                 : kKernels<VectorBFloat16Loop, PortableLoop<BFloat16>>;
  return all.subspan(has_vectors() ? 0 : 1);
}

}  // namespace sennit::collectives
