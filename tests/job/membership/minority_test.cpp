#include "job/membership/minority.hpp"

#include <gtest/gtest.h>

namespace sennit::membership {
namespace {

class MinorityOfThree : public testing::Test {
 protected:
  static Member member(Slot slot, std::uint16_t incarnation = 7) {
    return {.slot = slot, .monitor = Address::ipv4(0x0a000001 + slot, 4000), .incarnation = incarnation};
  }
  View after(const Change& change) const {
    View next = view_;
    next.apply(change);
    return next;
  }
  void exits_in(Slot slot, const std::optional<View>& view, const Change& change = {}) {
    minority_.note(member(slot), Minority::last_words(member(slot), view ? &*view : nullptr, change));
  }

  const View view_ = View::found({member(0), member(1), member(2)});
  const std::vector<Slot> absent_{0, 1};
  Minority minority_;
};

TEST_F(MinorityOfThree, OneRankGoesOnAloneOnlyWithExitNoticesOfAllTheOthers) {
  exits_in(0, view_);
  EXPECT_FALSE(minority_.allows(view_, absent_, nullptr));
  exits_in(1, std::nullopt);
  EXPECT_TRUE(minority_.allows(view_, absent_, nullptr));
  EXPECT_FALSE(minority_.overtaken(view_, nullptr));
}

TEST_F(MinorityOfThree, OneRankNeverGoesOnIfAnotherHadEnteredAViewWithoutIt) {
  const Change without_us{.lost = {2}}, without_them{.lost = {0, 1}};
  exits_in(0, view_);
  exits_in(1, after(without_us), without_us);
  EXPECT_FALSE(minority_.allows(view_, absent_, nullptr));
  EXPECT_FALSE(minority_.allows(view_, absent_, &without_them));
  EXPECT_TRUE(minority_.overtaken(view_, &without_them));
}

TEST_F(MinorityOfThree, OneRankMayCompleteTheSameViewChangeThatAnExitedRankHadEntered) {
  const Change finish{.phase = Phase::finished};
  exits_in(0, after(finish), finish);
  exits_in(1, view_);
  EXPECT_TRUE(minority_.allows(view_, absent_, &finish));
  EXPECT_FALSE(minority_.overtaken(view_, &finish));
  EXPECT_TRUE(minority_.overtaken(view_, nullptr));
}

TEST_F(MinorityOfThree, TheExitNoticeOfAnotherIncarnationAtTheSameAddressDoesNotCount) {
  exits_in(0, view_);
  minority_.note(member(1), Minority::last_words(member(1, 8), &view_, {}));
  EXPECT_FALSE(minority_.allows(view_, absent_, nullptr));
}

}  // namespace
}  // namespace sennit::membership
