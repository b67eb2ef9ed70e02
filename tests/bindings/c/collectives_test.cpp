#include "support/jobs.hpp"

namespace sennit::test {
namespace {

TEST(CGroups, EveryCollectiveWorksFromC) { expect_all_ok(shell("sennit run -n 5 -- c_collectives"), 5); }

TEST(CGroups, AnAbsurdSizeOnOneRankFailsTheAllGatherOfAll) {
  expect_all_ok(shell("sennit run -n 3 -- c_collectives absurd-size"), 3);
}

}  // namespace
}  // namespace sennit::test
