#include "chaos/check/reachability.hpp"

#include <gmock/gmock.h>

namespace sennit::chaos {
namespace {

using Seconds = std::vector<std::pair<Instant, Instant>>;

/// Machine M has ranks 2M and 2M + 1, which live from second 1 to second 100. Returns when 0 and 2 had no path.
Seconds without_a_path(Rank machines, const std::vector<std::string>& lines) {
  std::vector<Digest> digests(2 * std::size_t{machines});
  for (Rank rank = 0; Digest & digest : digests) {
    digest.totals.facts = {.incarnation = incarnation_id(rank, kSecond), .ready = kSecond, .last_sign = 100 * kSecond};
    digest.totals.facts.machine = rank++ / 2 * 2;
  }
  std::vector<Fault> faults;
  for (const std::string& line : lines) faults.push_back(parse_fault(line));
  Seconds seconds;
  for (const auto& [begin, end] : times_without_a_path(History(digests, faults, 0), 0, 2))
    seconds.emplace_back(begin / kSecond, end / kSecond);
  return seconds;
}

const std::string kApart = "apart 0/2-3 10 30";

TEST(Reachability, ABrokenDirectPathIsNoExcuseWhileADetourIsLeft) {
  EXPECT_EQ(without_a_path(3, {kApart}), Seconds());
  EXPECT_EQ(without_a_path(3, {kApart, "one-way 0-1/2-3 10 30", "blackhole 4 10 30", "loss 5 10 30"}), Seconds());
  EXPECT_EQ(without_a_path(3, {kApart, "pause 4 10 30", "cut 1 10 30"}), Seconds());
  EXPECT_EQ(without_a_path(3, {kApart, "pause 4 10 20", "cut 5 20 30"}), Seconds());
  EXPECT_EQ(without_a_path(4, {kApart, "one-way 2-3/4-5 10 30"}), Seconds());
}

TEST(Reachability, BrokenDetoursAreNoExcuseWhileTheDirectPathIsWhole) {
  EXPECT_EQ(without_a_path(3, {"apart 1/2-3 10 30", "one-way 2-3/4-5 10 30"}), Seconds());
  EXPECT_EQ(without_a_path(2, {"blackhole 0 10 30"}), Seconds());
}

TEST(Reachability, NoPathIsLeftJustWhileTheDirectOneAndEveryDetourAreBroken) {
  EXPECT_EQ(without_a_path(2, {kApart}), Seconds({{10, 30}}));
  EXPECT_EQ(without_a_path(3, {kApart, "one-way 2-3/4-5 20 40"}), Seconds({{20, 30}}));
  EXPECT_EQ(without_a_path(3, {kApart, "pause 4 5 25", "cut-in 5 15 40"}), Seconds({{15, 25}}));
  EXPECT_EQ(without_a_path(4, {kApart, "one-way 2-3/4-5 12 40", "one-way 6-7/0-1 5 18"}), Seconds({{12, 18}}));
  EXPECT_EQ(without_a_path(4, {kApart, "cut-two-hosts 0-3 25 40"}), Seconds({{25, 30}}));
}

}  // namespace
}  // namespace sennit::chaos
