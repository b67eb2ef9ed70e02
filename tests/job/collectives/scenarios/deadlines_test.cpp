// A collective fails within 10 s of the death or silence of a member.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // One rank falls silent, once. No other rank's collective may then wait for more than 10 s.
    {.name = "barrier_swallows_silence", .cases = {"control", "job"}, .cores = 4, .script = R"sh(
      for key in {0..9}; do
        SENNIT_KEY=key-$key timeout -s KILL 25s sennit run -n 12 --providers udp -- stop_after_barrier $1 >>$log &
        sleep 1
      done 2>/dev/null
      wait
      has 110 ' 11$'; holds "$(largest <$log)" '<=' 10
    )sh"},

    // A call with a silent member must fail within 10 s, whichever other rank stops meanwhile. "Rank 12" is nobody: the
    // control.
    {.name = "only_watcher_takes_news_with_it", .script = R"sh(
      for second in {0..10} 12; do
        SENNIT_KEY=key-$second timeout -s KILL 30s sennit run -n 12 --providers udp -- two_stops $second >out$second &
        sleep 0.5
      done 2>/dev/null
      wait
      has 11 . out12
      for second in {0..10}; do holds $(count . out$second) '>=' 10; done
      holds "$(cat out* | largest)" '<=' 10
    )sh"},

    {.name = "all_watchers_take_news_with_them", .open = "it takes about 16 s", .script = R"sh(
      sennit run -n 12 --providers udp -- two_stops 3 alone >out &
      control await 60 1 . out
      holds "$(largest <out)" '<=' 10
    )sh"},

    // Job::barrier tells of a member's death or silence also while it waits for an earlier call, which here takes 27 s
    // or more.
    {.name = "held_barrier_misses_failure", .script = R"sh(
      RATE=10mbit lab 4 shallow
      port=7000
      for ranks in 3 4; do
        for how in stop exit; do machines $ranks $((++port)) 0 -n $ranks -- held_barrier $how >>$log; done
      done
      is_decided() { has_reached 10 told || has_reached 1 "has come"; }
      within 200 is_decided
      has 10 "told.*: rank 2 " <(sed '/has come/q' $log)
    )sh"},

    // A call fails within 10 s of a member's death, also if another member is late in making the group.
    {.name = "late_maker_hides_exit", .cases = {"call", "group"}, .script = R"sh(
      holds "$(quiet_job 60 -n 8 --keep-going -- late_maker $1 | largest)" '<' 10
    )sh"},

    // Most members are late. The early one watches rank 5, and not rank 6.
    {.name = "late_watchers_miss_death", .script = R"sh(
      trial() { holds "$(quiet_job 60 -n 16 --keep-going -- early_caller $1 | largest)" '<' 10; }
      control trial 5
      trial 6
    )sh"},
    {.name = "members_without_group_miss_death", .cases = {"6", "0"}, .script = R"sh(
      holds "$(quiet_job 60 -n 40 --keep-going -- early_subgroup $1 | largest)" '<' 10
    )sh"},

    // A rank crashes while each of so many groups has a call pending.
    {.name = "many_groups_delay_error", .cases = {"4000", "12000"}, .cores = sennit::test::kAlone, .script = R"sh(
      quiet_job 90 -n 8 --keep-going -- busy_groups $1 >$log
      has 7 .
      holds "$(largest <$log)" '<' 10
    )sh"},

    // One rank of a machine is killed in the call's second second, or both are, while another member is late.
    {.name = "second_exit_hides_first", .cases = {"2 2", "2 3"}, .script = R"sh(
      lab 2 clean
      holds "$(SENNIT_INTERFACE=eth0 SENNIT_LOG=off machines 2 7000 60 -n 4 --keep-going -- deaths $* | largest)" '<' 12
    )sh"},

    // A collective that waits for a silent rank must fail within 10 s.
    {.name = "second_failure_delays_collective", .cases = {"one", "two"}, .script = R"sh(
      SENNIT_INTERFACE=lo job 40 -n 4 --providers udp --keep-going -- "$python" "$here/two_failures.py" $1 >$log
      holds "$(awk '/^rank 0 learned/ { print $5 }' $log)" '<=' 10
    )sh"},
};
