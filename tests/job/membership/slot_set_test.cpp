#include "job/membership/slot_set.hpp"

#include <gtest/gtest.h>

#include <bit>

#include "job/membership/suspicions.hpp"

namespace sennit::membership {
namespace {

SlotSet set_of(unsigned bits) {
  SlotSet set;
  for (Slot slot = 0; bits >> slot != 0; ++slot) {
    if ((bits >> slot & 1) != 0) set.append(slot);
  }
  return set;
}

TEST(SlotSet, BehavesAsASetOfBits) {
  for (unsigned a = 0; a < 64; ++a) {
    EXPECT_EQ(set_of(a).size(), std::size_t(std::popcount(a)));
    for (unsigned b = 0; b < 64; ++b) {
      SlotSet both = set_of(a);
      both |= set_of(b);
      EXPECT_EQ(both, set_of(a | b));
      EXPECT_EQ(set_of(a) & set_of(b), set_of(a & b));
      EXPECT_EQ(set_of(a) - set_of(b), set_of(a & ~b));
      EXPECT_EQ(set_of(a).lowest_in(set_of(b)), (a & b) != 0 ? Slot(std::countr_zero(a & b)) : kNoSlot);
      EXPECT_EQ(set_of(a).includes(set_of(b)), (a & b) == b);
    }
  }
}

TEST(Suspicions, TheHigherCounterWinsInEitherOrder) {
  Suspicions one, other;
  one.raise(set_of(0b0111), 1);
  one.note_exit(3);
  other.raise(set_of(0b1010), 2);
  other.raise(set_of(0b0100), 3);
  Suspicions merged = one;
  merged.merge(other, set_of(0b1111));
  other.merge(one, set_of(0b1111));
  EXPECT_EQ(merged, other);
  EXPECT_EQ(merged.suspected(), set_of(0b1101));
  EXPECT_EQ(merged.exited(), set_of(0b1000));
}

}  // namespace
}  // namespace sennit::membership
