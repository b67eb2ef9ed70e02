#include <gtest/gtest.h>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

/// Rank 1 has three incarnations, in the seconds 1 to 10, 11 to 20 and 21 to 100. The last gets a message that rank 0
/// posted in second 19.
class Freshness : public ::testing::Test {
 protected:
  Freshness() {
    sender.remains.push_back({.neighbour = {.rank = 1}});
    third.sources.push_back({.incarnation = sender.incarnation(), .earliest_posted = 19 * kSecond});
  }

  static Digest life(Rank rank, Instant from, Instant to) {
    Digest digest;
    digest.totals.facts = {
        .incarnation = incarnation_id(rank, from * kSecond), .ready = from * kSecond, .last_sign = to * kSecond};
    return digest;
  }

  bool is_violated_after(const std::string& fault) const {
    Verdict verdict;
    Figures figures;
    check_paths(History({sender, first, second, third}, {parse_fault(fault)}, 0), verdict, figures);
    return verdict.counts[static_cast<std::size_t>(Check::fresh)] != 0;
  }

  Digest sender = life(0, 1, 100), first = life(1, 1, 10), second = life(1, 11, 20), third = life(1, 21, 100);
};

TEST_F(Freshness, AnUnpluggedAdapterIsNoExcuse) {
  for (const char* fault :
       {"unplug 0 9 22", "unplug 1 9 22", "unplug 0 15 22", "unplug 0 9 15", "unplug 2 9 22", "unplug-second 0 9 22"})
    EXPECT_TRUE(is_violated_after(fault)) << fault;
}

}  // namespace
}  // namespace sennit::chaos
