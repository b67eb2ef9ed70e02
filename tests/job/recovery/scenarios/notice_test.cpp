// Ranks that are told to leave.
#include "scenario/scenario.hpp"

constexpr const char* kSecondNotice = R"sh(
      lab 2 clean
      trial() {
        log=$tmp/log-$1
        for host in 0 1; do
          FOLDER=$tmp/saved-$1 STOP=never WAIT_SECONDS=$1 netlab on $host "$sennit" run --name waits-$1 --nodes 2 --node-rank $host \
            --root h0:$((7000 + $1)) -n 4 --notice USR1 -- elastic_rank >>"$log" 2>&1 &
        done
        control await 40 4 'epoch 0 part'
        netlab on 1 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        control await 40 2 'left at step'
        netlab on 0 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        await $2 4 'left at step'
        has 4 'left at step'
        wait
      }
      control trial 0 40
      trial "$@"
    )sh";

static const sennit::test::Scenarios kTable{
    {.name = "second_notice_outwaits_replacements", .cases = {"600 5"}, .seconds = 10, .script = kSecondNotice},
    {.name = "second_notice_outlasts_endless_wait", .cases = {"-1 12"}, .seconds = 17, .script = kSecondNotice},

    // Each launcher has one rank, so that a machine's ranks can get notice apart. Only rank 0 stays.
    {.name = "notice_in_endless_wait_loses_state", .seconds = 8, .script = R"sh(
      export STOP=stop WAIT_SECONDS=-1 SENNIT_PEER_TIMEOUT=3s
      start() {
        SENNIT_INTERFACE=127.0.0.$((1 + $1 / 2)) "$sennit" run -n 6 --nodes 6 --node-rank $1 --root 127.0.0.1:7000 \
          --notice USR1 -- elastic_rank >>"$log" 2>&1 &
        launchers[$1]=$!
      }
      for rank in {0..5}; do start $rank; done
      control await 40 6 'epoch 0 part'
      kill -USR1 ${launchers[2]}
      control await 40 1 'left at step'
      kill -USR1 ${launchers[1]} ${launchers[@]:3}
      must await 30 5 'left at step'
      for rank in {1..5}; do must wait ${launchers[rank]}; done
      for rank in {1..5}; do start $rank; done
      must await 40 6 'epoch 1 part'
      has 0 'error|repeats'
    )sh"},

    {.name = "leaving_destroys_second_checkpoint", .cases = {"blocking", "overlapped"}, .seconds = 3, .script = R"sh(
      trial() {
        logged job 40 -n 4 -- two_names $1 $2
        has ${#1} 'has left'
        has 4 'step 2 has part right'
        has 4 'mesh 1 has part right'
      }
      control trial 1 $1
      trial 13 $1
      trial 012 $1
    )sh"},

    {.name = "all_leave_with_unwritten_checkpoint", .seconds = 3, .script = R"sh(
      must logged job 40 -n 3 -- two_names 012 blocking folder
      must logged job 40 -n 3 -- two_names 012 blocking folder
      has 3 'mesh 1 has part right'
    )sh"},

    {.name = "all_leave_while_spares_wait", .cases = {"1 0", "2 0", "2 -1"}, .seconds = 5, .script = R"sh(
      export STOP=stop WANTED=$1 WAIT_SECONDS=$2
      for node in 0 1; do
        SENNIT_INTERFACE=127.0.0.$((1 + node)) SENNIT_LOG=info "$sennit" run -n $((2 * $1)) --start-with $1 --nodes 2 \
          --node-rank $node --root 127.0.0.1:7000 --begin --notice USR1 -- elastic_rank >>"$log" 2>&1 &
        launchers[node]=$!
      done
      control await 40 $1 'epoch 0 part'
      control await 40 $1 'to need the spare'
      kill -USR1 ${launchers[0]}
      must await 40 $1 'left at step'
      must wait ${launchers[0]}
      touch stop
      must wait ${launchers[1]}
      has $1 'finished in epoch'
      has 0 'error:|repeats'
    )sh"},

    {.name = "notice_leaves_copies_on_one_machine", .seconds = 3, .script = R"sh(
      lab 2 clean
      machines 2 7000 40 -n 2 --restart 1 -- killed_before_resize >>"$log" 2>&1
      wait
      has 2 'step 1 has part right'
    )sh"},

    {.name = "notice_leaves_version_on_one_disk", .seconds = 3, .script = R"sh(
      lab 3 clean
      machines 3 7000 40 -n 3 --name first -- own_disks 01 >>"$log" 2>&1
      wait
      control rm -r disk-2
      machines 3 7001 40 -n 3 --name second -- own_disks none >>"$log" 2>&1
      wait
      has 3 'step 1 has part right'
    )sh"},

    {.name = "adapters_count_as_machines", .seconds = 5, .script = R"sh(
      RAILS=2 lab 3 clean
      adapters=(eth0,eth1 eth1,eth0)
      for rank in {0..5}; do
        STOP=never RANK=$rank WORLD_SIZE=6 MASTER_ADDR=$(netlab addr 0) MASTER_PORT=7000 \
          SENNIT_INTERFACE=${adapters[rank / 3]} netlab on $((rank % 3)) elastic_rank >>"$log" 2>&1 &
      done
      control await 40 6 'epoch 0 part'
      victims=$(awk '/rank [25] of 6: epoch 0 part/ { print $NF }' "$log")
      netlab on 2 sh -c "kill -STOP $(echo $victims); kill -KILL $(echo $victims)"
      await 40 4 'of 4: epoch . part|error:'
      has 4 'of 4: epoch . part'
    )sh"},

    {.name = "notice_reaches_other_container", .seconds = 3, .script = R"sh(
      for node in 0 1; do
        STOP=stop unshare --pid --fork --mount-proc "$sennit" run -n 4 --nodes 2 --node-rank $node \
          --root 127.0.0.1:7000 --notice USR1 -- elastic_rank >>"$log" 2>&1 &
      done
      control await 40 4 'epoch 0 part'
      kill -USR1 $(ps -o pid= --ppid $!)
      await 40 2 'of 2: epoch 1 part|error:'
      has 2 'of 2: epoch 1 part'
    )sh"},

    {.name = "run_kills_ranks_after_notice", .seconds = 5, .script = R"sh(
      "$sennit" run -n 3 --start-with 2 --grace 1 --notice USR1 -- \
        sh -c '[ $SENNIT_JOB_RANK = 2 ] && exec sleep 100; exec long_step' >>"$log" 2>&1 &
      control await 40 2 '^pid'
      kill -USR1 $!
      sleep 4
      touch go
      wait
      has 2 'has left'
    )sh"},

    {.name = "notice_kills_forked_workers", .seconds = 2, .script = R"sh(
      "$sennit" run -n 2 --notice USR1 -- long_step >>"$log" 2>&1 &
      control await 40 2 '^pid'
      kill -USR1 $! $(pid_of 0) $(pid_of 1)
      sleep 0.5
      touch go
      must wait $!
      has 2 'the worker has lived'
    )sh"},
};
