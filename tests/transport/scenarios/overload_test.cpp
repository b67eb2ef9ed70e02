// A machine with far more processes than cores.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // 999 senders and one root share 8 cores, at 1% loss and with no fault. No send may fail. It needs about 10 GB.
    {.name = "slow_root_is_given_up", .cores = sennit::test::kWholeMachine, .script = R"sh(
      lab 125 lossy
      cores=$("$python" -c "import os; print(*sorted(os.sched_getaffinity(0))[:8], sep=',')")
      for host in {0..124}; do
        taskset -c $cores "$netlab" on $host sennit run -n 1000 --nodes 125 --node-rank $host --root 10.201.0.1:7000 -- gather &
      done &>>$log
      for ((SECONDS = 0; SECONDS < 400 && $(jobs -r | wc -l) > 0 && $(count '^(root|FAILED)') == 0; )); do sleep 1; done
      sleep 3
      has 999 ^sent
    )sh"},

    {.name = "dead_peers_take_all_retries",
     .cases = {"0", "1"},
     .script = "unit_test test_reliable \"PacingBesideTheDead.*/$1\""},

    {.name = "loss_fails_distant_transfers",
     .open = "At a round trip of 4 s, 30% loss fails some transfers",
     .script = "unit_test test_reliable '*NorAtARoundTripOfFourSeconds'"},
};
