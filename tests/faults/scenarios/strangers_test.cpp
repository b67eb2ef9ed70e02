// An operation reaches only the process that it was meant for.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Whoever has taken a rank's port does not pass for that rank.
    {.name = "dead_ranks_sends_reach_another_job", .cases = {"shm", "udp", "tcp"}, .script = R"sh(
      pair 60 --providers $1 -- stranger_at_ranks_port
      all_right
    )sh"},
};
