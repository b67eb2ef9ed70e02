// What a counter does with a failure from before a recovery.
#include "scenario/scenario.hpp"

static const std::string kOneKillCostsOneRecovery = R"sh(
  export SENNIT_INTERFACE=lo
  trial() { logged job 100 -n 3 --restart 1 -- counting_ring "$@"; has 1 '^1 recoveries'; }
  control trial $1 clears
  each trial $1 $1 $1 $1 $1
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "stale_counter_repeats_recovery", .cases = {"anew"}, .script = kOneKillCostsOneRecovery},
    {.name = "counter_with_base_repeats_recovery", .cases = {"base"}, .script = kOneKillCostsOneRecovery},

    // A wait whose threshold includes operations that failed before a recovery must return that failure.
    {.name = "recovered_counter_hangs_wait", .script = R"sh(
      export SENNIT_INTERFACE=lo
      trial() { logged job 60 -n 2 -- running_total $1; has 2 ^done; }
      control trial rereads
      trial caches
    )sh"},
};
