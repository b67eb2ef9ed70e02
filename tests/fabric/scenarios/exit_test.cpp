// A process that exits serves no memory that has gone, and the exit itself does not hang or crash.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A child that is forked while other threads open regions can exit.
    {.name = "child_hangs_in_exit_after_region", .script = "SENNIT_INTERFACE=lo fork_amid_regions"},

    // A forked child goes on as before when the thread that forked it ends.
    {.name = "thread_end_taken_for_exit", .script = "SENNIT_INTERFACE=lo timeout 40 forking_thread"},

    // A rank that waits at its exit to tell a stopped bootstrap server of its end must not serve memory that has gone.
    {.name = "end_report_keeps_memory_open", .script = R"sh(
      export WORLD_SIZE=3 MASTER_ADDR=127.0.0.1 SENNIT_PROVIDERS=udp
      RANK=0 unheard_exit &
      RANK=1 unheard_exit &
      RANK=2 timeout 60 unheard_exit
    )sh"},

    // The library's part in `exit` neither stops a thread from ending nor acts on a request to cancel it.
    {.name = "exit_aborts_when_its_thread_ends", .script = R"sh(
      must timeout 20 exiting_thread ended
      for _ in {1..100}; do must timeout 20 exiting_thread canceled; done
    )sh"},

    // A reduction may call `exit`, also on the library's thread and with a static job.
    {.name = "exit_in_reduction_aborts", .script = "SENNIT_INTERFACE=lo job 50 -n 2 -- exiting_reduction; is $? 7"},

    // The stack of a `main` that has returned is not served, although another library defines `exit` too.
    {.name = "hook_on_exit_serves_dead_stack", .script = R"sh(
      export SENNIT_INTERFACE=lo
      timeout 20 returning_main && LD_PRELOAD=$programs/libexit_hook.so timeout 20 returning_main
    )sh"},

    // Once the program's static objects are gone, no peer may reach its memory.
    {.name = "own_endpoint_serves_at_exit", .cases = {"job", "own"}, .script = "pair 40 -- own_endpoint $1; all_right"},

    // A read that succeeds must have the bytes of the region, also if its owner exits meanwhile.
    {.name = "reply_resent_after_exit", .script = R"sh(
      control nft "add table inet trial; add chain inet trial in { type filter hook input priority 0; }"
      trial() { logged job 40 -n 2 --providers udp --keep-going -- lost_reply $1; }
      trial stay; control has + "^right: the read succeeded"
      trial exit; all_right
    )sh"},
};
