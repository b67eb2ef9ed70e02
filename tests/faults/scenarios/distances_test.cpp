// Pauses at long round trips.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Each of two ranks is paused for 4.5 s in turn, at a round trip of 300 ms, or in the control of 100 ms.
    {.name = "pauses_in_turn_fail_distant_peer", .seconds = 40, .open = "a live peer is given up", .script = R"sh(
      signal() { control netlab on $2 kill -$1 $(pid_of $2); }
      trial() {
        : >$log
        lab 2 wire
        machines 2 7000 0 -n 2 -- "$python" "$here/distant_pair.py" >>$log 2>&1
        control await 30 2 ^pid
        control netlab delay $1
        sleep 3.9
        signal STOP 1; sleep 4.5; signal STOP 0; signal CONT 1; sleep 4.5; signal CONT 0; sleep 3
        has 0 ^failed
        netlab down
      }
      control trial 50000
      trial 150000
    )sh"},
};
