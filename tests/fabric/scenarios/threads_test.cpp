// Threads that share an endpoint or a queue take no news from each other.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A thread that only flushes learns of a lost inject, also if it has been in a collective.
    {.name = "collective_hides_loss_from_flusher", .script = "SENNIT_INTERFACE=lo job 50 -n 2 -- late_flusher"},

    // No flush succeeds for an inject to a dead peer, although another thread flushes too.
    {.name = "flush_succeeds_for_lost_inject", .script = "two_flushers"},

    // An interrupt must end a wait with no completion, also if it comes just after a completion.
    {.name = "interrupt_lost_behind_completion",
     .cases = {"lull", "straight"},
     .script = "timeout 60 interrupted_taker $1"},
};
