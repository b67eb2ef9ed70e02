#include "messaging/rma/atomics.hpp"

#include <gtest/gtest.h>

#include <cfenv>
#include <limits>

namespace sennit::messaging {
namespace {

template <class T>
T applied(AtomicOp op, T target, T operand, T compare = {}) {
  const T before = target;
  T result{};
  apply_atomic(op, atomic_type_of<T>(), bytes_of(target), bytes_of(operand).data(), bytes_of(compare).data(),
               bytes_of(result).data());
  EXPECT_EQ(result, before);
  return target;
}

TEST(FloatAtomics, IgnoreTheModeOfTheThreadThatServesThem) {
  std::fesetround(FE_UPWARD);
  const float sum = applied(AtomicOp::sum, 1.0F, 1e-9F);
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(sum, 1.0F);
}

template <class T>
class Atomics : public testing::Test {};
using Types = testing::Types<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t, std::uint32_t,
                             std::int64_t, std::uint64_t, float, double>;
TYPED_TEST_SUITE(Atomics, Types);

TYPED_TEST(Atomics, ComputeTheDocumentedResults) {
  using enum AtomicOp;
  using T = TypeParam;
  struct Case {
    AtomicOp op;
    int operand, compare, expected;
  };
  const std::vector<Case> on_six{{sum, 3, 0, 9},
                                 {product, 3, 0, 18},
                                 {min, 3, 0, 3},
                                 {min, 7, 0, 6},
                                 {max, 7, 0, 7},
                                 {logical_or, 0, 0, 1},
                                 {logical_and, 0, 0, 0},
                                 {logical_xor, 2, 0, 0},
                                 {read, 3, 0, 6},
                                 {write, 3, 0, 3},
                                 {compare_swap, 3, 6, 3},
                                 {compare_swap, 3, 5, 6},
                                 {compare_swap_ne, 3, 5, 3},
                                 {compare_swap_le, 3, 6, 3},
                                 {compare_swap_le, 3, 7, 6},
                                 {compare_swap_lt, 3, 6, 6},
                                 {compare_swap_lt, 3, 5, 3},
                                 {compare_swap_ge, 3, 6, 3},
                                 {compare_swap_ge, 3, 5, 6},
                                 {compare_swap_gt, 3, 6, 6},
                                 {compare_swap_gt, 3, 7, 3},
                                 {bit_or, 3, 0, 7},
                                 {bit_and, 3, 0, 2},
                                 {bit_xor, 3, 0, 5},
                                 {masked_swap, 9, 3, 5}};
  for (const Case& c : on_six) {
    if (check_atomic(c.op, atomic_type_of<T>(), 1, true) == Errc::unsupported) {
      EXPECT_TRUE(std::is_floating_point_v<T>);
    } else {
      EXPECT_EQ(applied<T>(c.op, 6, c.operand, c.compare), T(c.expected)) << static_cast<int>(c.op);
    }
  }
  using Range = std::numeric_limits<T>;
  EXPECT_EQ(applied<T>(min, 1, Range::lowest()), Range::lowest());
  if constexpr (std::is_integral_v<T>) {
    EXPECT_EQ(applied<T>(sum, Range::max(), 1), Range::min());
    EXPECT_EQ(applied<T>(product, Range::max(), Range::max()), T{1});
  }
}

TEST(AtomicChecks, RefuseInvalidOperationsAndTypes) {
  EXPECT_EQ(check_atomic(AtomicOp::bit_or, AtomicType::f32, 1, false), Errc::unsupported);
  EXPECT_EQ(check_atomic(AtomicOp::read, AtomicType::u8, 1, false), Errc::invalid_argument);
  EXPECT_EQ(check_atomic(AtomicOp::sum, AtomicType::u8, 0, false), Errc::invalid_argument);
  EXPECT_EQ(check_atomic(AtomicOp{99}, AtomicType::u8, 1, false), Errc::invalid_argument);
  EXPECT_EQ(check_atomic(AtomicOp::sum, AtomicType::u64, 513, false), Errc::too_large);
}

}  // namespace
}  // namespace sennit::messaging
