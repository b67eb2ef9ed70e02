// A program that gives a receive up loses no message, reorders none, and still hears of failures.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "python_close_drops_landing_message", .script = R"sh(
      export SENNIT_PROVIDERS=udp
      control is "$(py 30 close_drops_landing_message.py patient | sort | xargs)" 'received sent'
      control py 30 close_drops_landing_message.py impatient >$log
      is "$(sort $log | xargs)" 'received sent'
    )sh"},
    {.name = "python_returned_messages_outlast_closing", .script = "py 60 returned_messages_outlast_closing.py"},

    // A task gives up a receive that has matched, while a later one with a counter has the next message. The first must
    // still come first.
    {.name = "python_counted_receive_passes_older", .script = "py 50 counted_receive_passes_older.py"},

    // The loss of a message must be told before later ones are shown, also if two receives are given up around the
    // sender's death.
    {.name = "python_cut_misses_reposted_receive", .cases = {"after", "before"}, .script = R"sh(
      is "$(py 30 cut_misses_reposted_receive.py $1)" "lost 2 3"
    )sh"},

    // A message that was handed back must come before the failure of a later one, which was cut off.
    {.name = "python_cut_overtakes_returned_message", .script = R"sh(
      control is "$(py 30 cut_overtakes_returned_message.py keep)" "message failure"
      is "$(py 30 cut_overtakes_returned_message.py close)" "message @(failure|nothing)"
    )sh"},

    // A program must hear that a message was cut off before it is given the next, even if it gives that receive up.
    {.name = "python_given_up_receive_hides_cut", .cases = {"keep", "cancel"}, .script = R"sh(
      is "$(py 30 given_up_receive_hides_cut.py $1)" failure
    )sh"},

    // A loop that polls a silent peer must be told within 10 s, although it keeps handing back another of its messages.
    {.name = "python_handed_back_message_hides_death", .script = "py 60 handed_back_message_hides_death.py"},
    {.name = "python_leftover_hides_death",
     .cases = {"discarded", "adopted"},
     .script = "py 60 leftover_hides_death.py $1"},

    // A loop that polls a silent peer is told of that, whether or not it keeps its request.
    {.name = "python_poller_never_sees_death", .script = R"sh(
      trial() { py 40 poller_never_sees_death.py $1 >$log; has 1 ': told'; }
      together trial wait loop wait_for
    )sh"},

    // A message whose send succeeded must reach the receiving program.
    {.name = "python_put_back_lost", .cases = {"udp", "shm,udp"}, .script = R"sh(
      trial() { must logged py 40 put_back_lost.py $*; has + "sends that succeeded"; }
      trial udp stay dropped; control has + "succeeded \['first', 'second'\], received \['first', 'second'\]"
      each "trial $1" {restart,kill}" "{dropped,cancelled}
    )sh"},

    // Writes are reported in their order to a loop that polls `next_write`.
    {.name = "python_next_write_reordered", .cases = {"del", "assign"}, .script = R"sh(
      is "$(py 20 next_write_reordered.py $1 |& tail -n 1)" '\[0, 1, 2]'
    )sh"},

    // A receive that has timed out takes no message, even while its exception is being handled.
    {.name = "python_timeout_keeps_receive", .cases = {"after", "inside"}, .script = R"sh(
      is "$(py 30 timeout_keeps_receive.py $1 |& tail -n 1)" '\[0, 1, 2]'
    )sh"},

    // Nor does one that a cancelled task had not yet awaited.
    {.name = "python_unawaited_receive_swallows", .cases = {"without_send", "with_send"}, .script = R"sh(
      is "$(py 30 unawaited_receive_swallows.py $1 |& tail -n 1)" 'all 3 sends succeeded; received \[0, 1, 2]'
    )sh"},

    // A loop of timed receives gets a held message over a round trip of 200 ms.
    {.name = "python_timed_receive_misses_held_message", .cases = {"wait", "wait_for"}, .script = R"sh(
      trial() {
        export NETLAB=delay$2
        lab 2 wire; control netlab delay $2
        : >$log
        machines 2 7000 60 -n 2 -- "$python" "$here/timed_polls.py" $1 >>$log 2>&1
        wait "${launchers[@]}"; has 1 'the loop got'
      }
      control trial $1 20000
      trial $1 100000
    )sh"},

    // A thread is not shown a later message while a task may still hand an earlier one back.
    {.name = "python_thread_overtakes_task", .script = "py 60 thread_overtakes_task.py"},
    {.name = "python_thread_overtakes_gap", .script = "py 60 thread_overtakes_gap.py"},

    {.name = "restarted_shuts_out_ports_next_holder", .open = "The newcomer is taken for the old life", .script = R"sh(
      control py 50 ports_next_holder.py after
      py 50 ports_next_holder.py before
    )sh"},

    {.name = "python_closed_receive_reorders_messages",
     .script = "each 'py 60 closed_after_later_result.py' close drop cancel"},

    {.name = "python_matched_message_outlives_restart", .script = "each 'py 60 matched_before_restart.py' same other"},

    {.name = "unmet_old_life_gets_back_in", .script = R"sh(
      trial() { control logged py 60 unmet_old_life.py $1; has 0 WRONG; }
      control trial met
      trial unmet
    )sh"},

    {.name = "python_forgotten_poll_blocks_threads", .open = "the later receive raises TimedOut", .script = R"sh(
      trial() { control logged py 60 forgotten_poll.py $1; has 0 WRONG; }
      control trial untouched
      trial polled
    )sh"},
};
