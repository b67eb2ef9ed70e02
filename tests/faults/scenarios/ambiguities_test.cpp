// Wrong answers in histories that the library cannot tell from others, in which the same answer is right.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "chosen_key_reaches_unmet_successor",
     .script = "control write_for_unmet_life; write_for_unmet_life address"},

    {.name = "restarted_keeps_earlier_holders_message",
     .script = "control restart_at_strangers_address; restart_at_strangers_address address"},

    {.name = "tally_mixes_computations", .script = "control accumulate_twice; accumulate_twice rounded"},
};
