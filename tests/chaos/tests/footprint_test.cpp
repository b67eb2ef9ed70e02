#include <gtest/gtest.h>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

/// An incarnation of half an hour whose pools fill in its first minute, and which then leaks so much in each.
bool leak_is_caught(std::uint64_t bytes_a_minute, std::uint32_t descriptors_a_minute) {
  Digest digest{.totals = {.facts = {.incarnation = incarnation_id(0, 0), .last_sign = 1800 * kSecond}}};
  for (std::uint32_t minute = 0; minute < 30; ++minute) {
    const Instant time = minute * 60 * kSecond;
    const std::uint64_t pools = minute == 0 ? 0 : 30 << 20;
    digest.notes.push_back(
        {time, time, Note::Topic::footprint, minute * descriptors_a_minute, pools + minute * bytes_a_minute});
  }
  Verdict verdict;
  check_footprint(digest, verdict);
  return !verdict.clean();
}

TEST(Footprint, TheMemoryCheckReportsLeaksButNotPoolsThatFillUp) {
  EXPECT_FALSE(leak_is_caught(0, 0));
  EXPECT_TRUE(leak_is_caught(1 << 20, 0));
  EXPECT_TRUE(leak_is_caught(0, 2));
}

}  // namespace
}  // namespace sennit::chaos
