#include "reliable/congestion/ecn_mangling.hpp"

#include <gtest/gtest.h>

namespace sennit::reliable {
namespace {

using enum EcnMangling::Mark;

const Address kMangled = *Address::parse("10.0.0.1:7"), kItsNeighbour = *Address::parse("10.0.0.1:8"),
              kOtherMachine = *Address::parse("10.0.0.2:7");

TEST(EcnMangling, MarksAreIgnoredOnlyForTheMachineAndUntilOneIsMissing) {
  EcnMangling mangling;
  for (int reductions = 0; reductions < 10; ++reductions) EXPECT_EQ(mangling.on_marked(kMangled, reductions), heeded);
  EXPECT_EQ(mangling.on_marked(kMangled, 10), newly_ignored);
  mangling.on_unmarked(kOtherMachine);
  EXPECT_EQ(mangling.on_marked(kItsNeighbour, 10), ignored);
  EXPECT_EQ(mangling.on_marked(kOtherMachine, 10), heeded);
  mangling.on_unmarked(kMangled);
  EXPECT_EQ(mangling.on_marked(kMangled, 11), heeded);
}

TEST(EcnMangling, NeitherManyMarksInOneWindowNorManyReductionsBetweenTwoMarksCount) {
  EcnMangling mangling;
  for (int mark = 0; mark < 1000; ++mark) EXPECT_EQ(mangling.on_marked(kMangled, 0), heeded);
  EXPECT_EQ(mangling.on_marked(kMangled, 1000), heeded);
}

}  // namespace
}  // namespace sennit::reliable
