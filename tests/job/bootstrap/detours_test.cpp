// A job's own traffic, which has endpoints of its own, goes round a cut as the application's does.
#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

class CutBetweenTwoMachines : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Job, CutBetweenTwoMachines, testing::Values("plain", "surviving"));

TEST_P(CutBetweenTwoMachines, FailsNoCollective) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const Netlab lab(5);
  expect_all_ok(job_script(lab.preamble() + fmt::format(R"(
    for n in 0 1 2 3 4; do
      $lab on $n timeout 60 sennit run -n 10 --nodes 5 --node-rank $n --root h0:7000 -- reducing_rank {} >>$dir/log 2>&1 &
      started
    done
    until grep -qs joined $dir/log || ! kill -0 $!; do sleep 0.05; done
    $lab cut 0 1; $lab cut 0 2
    wait_all; cat $dir/log)",
                                                        GetParam())),
                10);
}

}  // namespace
}  // namespace sennit::test
