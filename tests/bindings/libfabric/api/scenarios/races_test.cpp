// Waits and remote accesses through the plug-in, between real processes.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // fi_trywait allows no sleep that would miss a count.
    {.name = "counter_trywait_sleeps_through",
     .cases = {"plain", "errors"},
     .script = "FI_PROVIDER=sennit timeout -k 3 40 counter_sleeper $1"},

    // Reads take effect in their order, over shared memory and under loss. So many records must pass the version check.
    {.name = "reads_take_effect_out_of_order", .cases = {"fence 100 lossy", "atomic 1", "read 1 lossy"}, .script = R"sh(
      [[ -z $3 ]] || export SENNIT_PROVIDERS=udp SENNIT_INJECT_LOSS=1
      FI_PROVIDER=sennit timeout -k 3 30 seqlock $1 $2
    )sh"},

    // A write for a peer's first life must not land in its second, whichever key both have chosen.
    {.name = "marked_chosen_key_reaches_successor", .cases = {"7", "0xd500000000000007"}, .script = "chosen_key $1"},
};
