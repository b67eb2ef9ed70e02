// While exit handlers run, peers cannot reach what the exit has freed, and the handlers can still reach their peers.
#include "scenario/scenario.hpp"

static const std::vector<std::string> kProviders{"shm,udp", "udp"};
static const std::string kNeedyHandler = R"sh(
  trial() { must pair 50 --providers $1 -- needy_handler "${@:2}"; has + ^right; has 0 WRONG; }
)sh";

static const sennit::test::Scenarios kTable{
    // An exit handler that waits through another thread, or in another domain, is served. One that sleeps burns no
    // core.
    {.name = "exit_handler_waits_for_ever",
     .cases = kProviders,
     .script = kNeedyHandler + "together trial $1' '{joins,elsewhere,idle}"},

    // A message that has come during a slow exit is received, although its sender has closed since.
    {.name = "slow_exit_loses_parked_message", .cases = kProviders, .script = kNeedyHandler + "trial $1 closed"},

    // If a slow exit, or a region that an exit has closed, has refused a write, nothing that is ordered after it
    // arrives.
    {.name = "slow_exit_takes_flag_without_data",
     .cases = kProviders,
     .script = kNeedyHandler + "together trial $1' '{flag,fence,late_fence}{,' lent'}"},

    // What an exit has freed is not served, however long its handlers take and whoever calls `exit`. A slow handler
    // that still needs its receives and regions has them.
    {.name = "slow_exit_serves_freed_memory", .cases = kProviders, .script = R"sh(
      trial() { pair 50 --providers $1 -- slow_exit "${@:2}"; all_right; }
      together "trial $1" "freed main "{6,13} "freed signal 6" "lent signal 1" "freed_early "{worker,stranger}" 1" \
        "region_freed_early "{stranger,libc}" 1" "needed main 13" "needed_by_sleeper main 1" "collective main 6"
    )sh"},

    // A collective that an exiting rank has left under way may fail, but must not use an array that the exit has freed.
    {.name = "exit_feeds_collective_freed_memory",
     .cases = kProviders,
     .script = "pair 40 --providers $1 -- abandoned_sum; all_right"},

    // As exit_feeds_collective_freed_memory, but the thread of the exit's last step loses its core again and again.
    {.name = "exit_releases_collective_too_early", .script = R"sh(
      pair 60 -- env LD_PRELOAD="$programs/libslow_step.so" abandoned_sum; all_right
    )sh"},

    // What an exit has freed must not be served while its other handlers run. A handler that needs it can still have it
    // served.
    {.name = "exit_handlers_free_served_memory", .cases = kProviders, .script = R"sh(
      trial() { pair 40 --providers $1 -- freeing_handler $2 1; all_right; }
      each "trial $1" barrier exit return thread
    )sh"},

    // Once `main` has returned, no peer may reach its buffers, however long the program's exit handlers take.
    {.name = "exit_handlers_share_stack_with_peers", .cases = kProviders, .script = R"sh(
      pair 40 --providers $1 -- stack_buffers control; control has + ^right
      pair 40 --providers $1 -- stack_buffers; all_right
    )sh"},

    // The exits in which the library cannot tell that lent memory has gone. A region that owns its memory is safe.
    {.name = "exit_serves_freed_memory_in_calls", .cases = kProviders, .script = R"sh(
      trial() { pair 40 --providers $1 -- owned $2 $3; all_right; }
      each "trial $1" {waits,libc}" "{destroyed,kept}
    )sh"},
};
