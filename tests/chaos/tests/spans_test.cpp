#include "chaos/check/spans.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "chaos/prng.hpp"

namespace sennit::chaos {
namespace {

constexpr std::int64_t kRange = 64;
/// Longer than the range, so that advancing never leaves it.
using Bitmap = std::array<bool, 3 * kRange>;

std::int64_t longest_gap_in(const Bitmap& covered, Span span) {
  std::int64_t longest = 0;
  for (std::int64_t at = span.begin, run = 0; at < span.end; ++at) {
    run = covered[at] ? 0 : run + 1;
    longest = std::max(longest, run);
  }
  return longest;
}

std::int64_t advance_in(const Bitmap& covered, std::int64_t at, std::int64_t distance) {
  while (distance > 0) distance -= !covered[at++];
  return at;
}

TEST(Spans, AgreeWithABitmap) {
  for (int seed = 0; seed < 2000; ++seed) {
    Prng prng(seed, 0);
    Spans spans;
    Bitmap covered{};
    for (int step = 0; step < 12; ++step) {
      const std::int64_t begin = prng.below(kRange), from = prng.below(kRange);
      const Span added{begin, begin + prng.between(-2, 8)}, asked{from, from + prng.between(1, kRange - 1)};
      spans.add(added);
      for (std::int64_t at = added.begin; at < added.end; ++at) covered[at] = true;

      ASSERT_EQ(spans.overlap(asked), std::count(&covered[asked.begin], &covered[asked.end], true)) << seed;
      const Span gap = spans.longest_gap(asked);
      ASSERT_EQ(gap.length(), longest_gap_in(covered, asked)) << seed;
      ASSERT_EQ(longest_gap_in(covered, gap.within(asked)), gap.length()) << seed;
      ASSERT_EQ(spans.advance(from, asked.length()), advance_in(covered, from, asked.length())) << seed;
    }
  }
}

}  // namespace
}  // namespace sennit::chaos
