// Every survivor learns of a failure in time, and the job goes on.
#include "scenario/scenario.hpp"

// HOSTS PAUSED: of so many machines with four ranks, the last falls silent. 7 s later that rank is paused for 4.5 s.
static const std::string kPausedHead = R"sh(
  lab $1
  machines $1 7000 0 -n $((4 * $1)) -- listener &>>$log
  control await 20 $((4 * $1)) ^pid
  sleep 2
  netlab cut $(($1 - 1))
  cut=$(date +%s%3N) pid=$(pid_of $2) survivors=$((4 * $1 - 4))
  sleep 7
  netlab on $(($2 / 4)) bash -c "kill -STOP $pid; sleep 4.5; kill -CONT $pid"
  await 20 $((4 * $1)) ^told
  awk "/^told/ && \$2 < $survivors && \$2 != $2 { print \$3 - $cut }" $log >delays
  has $((survivors - 1)) . delays; holds "$(largest <delays)" '<=' 10000
)sh";

static const sennit::test::Scenarios kTable{
    // The first rank of a machine is paused just as it should pass the news on.
    {.name = "paused_head_holds_news_back", .cases = {"4 4"}, .script = kPausedHead},

    // The same, where no other machine is left to notice the silence.
    {.name = "paused_head_is_only_watcher", .cases = {"2 0"}, .script = kPausedHead},

    // One rank of a surviving job calls exit(1), returns 1 from main, or throws, while the others read its region. They
    // must get PeerFailed, and go on.
    {.name = "dying_rank_gives_survivors_bad_key", .cores = 4, .script = R"sh(
      trial() { job 40 -n 4 --restart 1 --grace 1 -- tile_reader $1 >$log; has 4 finished; has 0 bad_key; }
      each trial kill{,,} exit{,,,,,} return throw return throw return throw
    )sh"},

    // A rank of a surviving job that leaves by an exception does not wait out its 8.7 s for ranks that have revoked the
    // epoch.
    {.name = "throwing_rank_lingers", .script = R"sh(
      trial() {
        SENNIT_INTERFACE=lo job 60 -n 4 --restart 1 --providers $1 -- throwing_rank $2 >$log
        has + "left in [0-7] s"; has 4 finished
      }
      each trial {shm\,udp,udp}" "{collective,inject}
    )sh"},

    // A rank of four is paused for 9.3 s inside `join`. The others' first call is `finish`, or in the controls
    // `barrier`.
    {.name = "early_halt_hangs_joining_rank",
     .cases = {"barrier 1", "barrier 2", "finish 1", "finish 2"},
     .script = R"sh(
      logged job 55 -n 4 --keep-going -- "$python" "$here/paused_in_join.py" $tmp $2 $1; has + joined; has 0 TimedOut
    )sh"},

    // Rank 2 of three is paused for about 9 s inside `recover`. The others' next call is `finish`, or in the controls
    // `barrier`.
    {.name = "early_halt_strands_lagging_rank",
     .cases = {"barrier spare 3", "barrier kill 2", "finish spare 3", "finish kill 2"},
     .script = R"sh(
      logged job 55 -n 3 --keep-going -- "$python" "$here/paused_in_recover.py" $tmp $1 $2; has $3 ': finished'
    )sh"},

    // `finish` fails within 10 s if a rank of four has stopped, whether or not that is the leader.
    {.name = "finish_fails_late", .script = R"sh(
      trial() {
        job 60 -n 4 --keep-going -- "$python" "$here/timed_finish.py" $1 >$log &
        await 40 3 finished; has 3 finished
        holds "$(sed -n 's/^failed //p' $log | largest)" '<' 10
      }
      together trial 0 2
    )sh"},

    // The survivors agree, although one of four ranks is paused at every moment.
    {.name = "pauses_in_turn_block_recovery", .script = R"sh(
      trial() { job 90 -n 11 --keep-going -- "$python" "$here/pauses_in_turn.py" $1 >$log; has + "lost \[$2\]"; }
      together trial none "crash 10" "hang 10"
    )sh"},

    // Running out of memory must be an error, and not a crash.
    {.name = "monitor_aborts_without_memory",
     .cases = {"fed", "starved"},
     .script = "pair 40 -- starved_monitor $1; has + 'still running'"},

    // One rank crashes while the others compute for 150 s. The job must go on, as it does if they compute for 100 s.
    {.name = "replacement_outwaited_by_long_step", .script = R"sh(
      trial() { logged job 200 -n 3 --restart 1 -- long_step $*; has 3 'has finished'; }
      together trial "100 1" "150 0" "150 1"
    )sh"},

    // The end of an epoch must take no message of the program's, whatever its tag, and must be told to the job's queue.
    {.name = "revocation_takes_last_tag", .script = R"sh(
      trial() { must quiet_job 100 -n 3 --restart 20 -- last_tag $* >$log; }
      trial 0xfffffffffffffffe 0; has 10 'send: revoked'; has 10 'queue: told'
      trial 0xffffffffffffffff 8; has 0 'send: truncated'
      trial 0xffffffffffffffff 0; has 0 'send: ok|queue: silent'
    )sh"},

    // Once Job::revoke has returned, buffers may be freed. So no collective may write to its array after that.
    {.name = "revoke_returns_amid_reduction",
     .cases = {"wait", "now"},
     .script = "must quiet_job 100 -n 2 -- revoking $1 >$log; has 2 'in 0 of 150 rounds'"},

    // Rank 1 crashes. While the others wait for its replacement, rank 2 falls silent, and then dies.
    {.name = "second_failure_leaves_queue_silent", .script = R"sh(
      sennit run -n 5 --restart 1 -- passive_target &>>$log &
      control await 40 5 ^pid
      second=$(pid_of 2)
      kill -KILL $(pid_of 1); sleep 0.6
      kill -STOP $second; sleep 2
      kill -KILL $second
      must await 40 3 'was silent'
      sleep 1
      has 0 REVOKED
    )sh"},

    // Every survivor learns of a failure, whoever it was waiting for.
    {.name = "counter_wait_outlives_epoch",
     .cases = {"queue", "counter"},
     .script = "pair 60 -- awaited_write $1; has 1 '^a wait .* ended as'; has 0 'ended as timed_out'"},

    // One crash makes a counter's wait fail once, however many receives it has ended.
    {.name = "python_counter_repeats_old_failure", .script = R"sh(
      is "$(job 40 -n 2 --restart 1 -- "$python" "$here/counted_receives.py")" 1
    )sh"},
};
