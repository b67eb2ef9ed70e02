// What a process has injected is delivered although it exits.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A program that keeps a handled signal blocked, as for `ppoll`, is not in a signal handler when it exits.
    {.name = "blocked_signal_makes_exit_a_crash", .script = "SENNIT_INTERFACE=lo job 40 -n 2 -- signal_blocker"},

    // An exit delivers its last inject, though a send before it can no longer be made.
    {.name = "exit_loses_inject_behind_send", .script = R"sh(
      trial() { pair 40 --providers $1 -- send_and_exit "${@:2}"; has + ^right; }
      each trial {shm\,udp,udp}" "{8,5000,200000,4000000}" "{first,warm}" "{early,late}
    )sh"},

    // As exit_loses_inject_behind_send, while packets of the send are lost.
    {.name = "exit_loses_inject_behind_lost_packet", .script = R"sh(
      trial() { SENNIT_INJECT_LOSS=20 pair 40 --providers udp -- send_and_exit "$@"; has + ^right; }
      each trial {1000,20000,200000,4000000}" warm "{early,late,early,late}
    )sh"},

    // An exit delivers its injects, though writes and sends before them can no longer be made, and nothing gets wrong
    // bytes.
    {.name = "exit_loses_inject_behind_write", .script = R"sh(
      trial() { SENNIT_INJECT_LOSS=$2 pair 40 --providers $1 -- post_and_exit $3; has + ^right; }
      each trial {shm\,udp,udp}" "{0,10}" "{1..6}
    )sh"},

    // A fence behind a write that a slow exit has refused costs none of the exiting process's injects.
    {.name = "fence_loses_exiting_peers_inject", .script = R"sh(
      trial() { pair 55 --providers $1 -- fence_after_exit $2; has $3 ^right; }
      together trial {shm\,udp,udp}" "{"fence 3","late_fence 3","killed 4"}
    )sh"},
};
