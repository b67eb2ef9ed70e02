#include "job/collectives/half_kernels.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

#include "base/random.hpp"

namespace sennit::collectives {
namespace {

template <class Half>
Half from_bits(std::uint64_t bits) {
  return std::bit_cast<Half>(static_cast<std::uint16_t>(bits));
}

template <class Half>
class Halves : public testing::Test {};
using HalfTypes = testing::Types<Float16, BFloat16>;
TYPED_TEST_SUITE(Halves, HalfTypes);

TYPED_TEST(Halves, AFloatRoundsToTheNearestValueAndATieToTheEvenOne) {
  const std::uint16_t infinity = TypeParam(INFINITY).bits;
  for (std::uint16_t bits = 0; bits + 1 < infinity; ++bits) {
    const float low = from_bits<TypeParam>(bits), high = from_bits<TypeParam>(bits + 1), tie = low + (high - low) / 2;
    ASSERT_LT(low, high);
    ASSERT_EQ(TypeParam(-low).bits, bits | 0x8000);
    ASSERT_EQ(TypeParam(std::nextafter(tie, low)).bits, bits);
    ASSERT_EQ(TypeParam(tie).bits, bits + bits % 2);
    ASSERT_EQ(TypeParam(std::nextafter(tie, high)).bits, bits + 1);
  }
  EXPECT_EQ(float{TypeParam(1.5F)}, 1.5F);
  EXPECT_EQ(float{TypeParam(std::numeric_limits<float>::max())}, INFINITY);
  EXPECT_TRUE(std::isnan(float{TypeParam(std::bit_cast<float>(0x7fffffff))}));
}

TYPED_TEST(Halves, EveryKernelRoundsTheExactResultOnce) {
  std::vector<TypeParam> left, right;
  for (std::uint64_t i = 0; i < (1 << 18) + 5; ++i) {
    left.push_back(from_bits<TypeParam>(i));
    right.push_back(from_bits<TypeParam>(i % 2 == 0 ? mix(i) : i + mix(i) % 2048));
  }
  const auto expect = [&](auto run, auto exact) {
    std::vector<TypeParam> result = left;
    run(result.data());
    for (std::size_t i = 0; i < left.size(); ++i) {
      const TypeParam expected(exact(float{left[i]}, float{right[i]}));
      if (std::isnan(float{expected}) && std::isnan(float{result[i]})) continue;
      ASSERT_EQ(result[i].bits, expected.bits) << left[i].bits << " and " << right[i].bits;
    }
  };
  for (const HalfKernels& kernels : half_kernels(element_type_of<TypeParam>().type)) {
    const auto in_place = [&](ReduceOp op) {
      return [&, op](TypeParam* values) { kernels.kernel_for(op)(values, values, right.data(), left.size()); };
    };
    expect(in_place(ReduceOp::sum), std::plus{});
    expect(in_place(ReduceOp::product), std::multiplies{});
    expect(in_place(ReduceOp::min), [](float a, float b) { return std::isnan(b) ? b : std::min(a, b); });
    expect(in_place(ReduceOp::max), [](float a, float b) { return std::isnan(b) ? b : std::max(a, b); });
    expect([&](TypeParam* values) { kernels.divide(values, left.size(), 7); }, [](float a, float) { return a / 7; });
    EXPECT_EQ(kernels.kernel_for(ReduceOp::bit_or), nullptr);
  }
}

}  // namespace
}  // namespace sennit::collectives
