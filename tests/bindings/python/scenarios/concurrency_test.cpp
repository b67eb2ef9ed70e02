// Signals, threads, event loops and the collector, beside calls of the library.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // None of 40 busy services runs on after its handler of SIGTERM has called sys.exit.
    {.name = "python_asyncio_swallows_signal", .cases = {"loop", "plain"}, .script = R"sh(
      is "$(py 100 asyncio_swallows_signal.py client $1 2>$log)" 0
    )sh"},

    // No Python code runs as a receive is dropped.
    {.name = "python_weak_set_swallows_signal", .script = "py 60 weak_set_swallows_signal.py"},

    // A signal's handler raises as a wait is about to return its message. No other thread may be shown a later one
    // before that.
    {.name = "python_late_signal_reorders", .script = "py 50 late_signal_reorders.py"},

    // An interrupted collective aborts its group, however short the call was.
    {.name = "python_interrupt_shifts_collectives",
     .cases = {"all_reduce 0.5", "all_reduce 0.07", "all_gather 0.07", "save 0.07"},
     .script = R"sh(
      logged job 30 -n 2 -- "$python" "$here/interrupt_shifts_collectives.py" $*; has + interrupted; has 0 WRONG
    )sh"},

    // The collector may free a request at any point of an event loop. The program ends itself if it stalls.
    {.name = "python_collector_deadlocks_loop",
     .cases = {"plain", "cycle"},
     .cores = sennit::test::kOwnCores,  // It must be woken thousands of times.
     .script = R"sh(must logged "$python" "$here/collector_deadlocks_loop.py" $1; has + finished)sh"},

    // Survivors that call `next_event` after a failure still recover.
    {.name = "python_next_event_closed_by_failure", .cases = {"quiet", "events"}, .script = R"sh(
      logged job 15 -n 3 --restart 1 -- "$python" "$here/next_event_closed_by_failure.py" $1
      has 2 'rank [02] finished after 0 restarts'
    )sh"},

    // `next_write` never goes backwards, although another thread runs an event loop.
    {.name = "python_next_write_races_loop", .cases = {"alone", "with_loop"}, .cores = 4, .script = R"sh(
      is "$(job 40 -n 2 -- "$python" "$here/next_write_races_loop.py" $1)" 0
    )sh"},

    // So many threads poll for messages, and each message comes once. The program ends itself if it stalls.
    {.name = "python_polling_threads_lose_messages", .cases = {"1", "16"}, .script = R"sh(
      must logged "$sennit" run -n 2 -- "$python" "$here/polling_threads_lose_messages.py" $1
      has 1 '; 0 were never received, and 0 came again$'
    )sh"},

    // Threads may post during a recovery. Freed memory is overwritten, so that its use shows sooner. The program ends
    // itself if it stalls.
    {.name = "python_thread_amid_recover", .cases = {"locked 100", "free 2000"}, .cores = 4, .script = R"sh(
      export MALLOC_PERTURB_=165 GLIBC_TUNABLES=glibc.malloc.tcache_count=0
      must logged "$sennit" run -n 3 -- "$python" "$here/thread_amid_recover.py" $*; has 3 finished
    )sh"},
};
