// A restarted rank finds its job again, whatever else has failed, and its predecessor is shut out.
#include "scenario/scenario.hpp"

// A job without `survive`, of `$ranks` on each of `$nodes` machines. Each machine's output is in hHOST.
static const std::string kRestartingMachines = R"sh(
  start() {
    : >h$1
    "$netlab" on $1 "$sennit" run -n $((nodes * ranks)) --nodes $nodes --keep-going --name $name --node-rank $1 \
      --root h0:20001 -- $program >>h$1 2>&1 &
    launchers[$1]=$!
  }
  are_up() { for host; do control await 90 $ranks ^up h$host; done; }
  below() { local pid; for pid in $(cat /proc/$1/task/*/children 2>/dev/null); do echo $pid; below $pid; done; }
  crash() {
    for host; do kill -KILL $(below ${launchers[host]}); done
    for host; do wait ${launchers[host]}; done 2>/dev/null
    sleep 0.3
  }
  begin() { name=job$((++begun)); rm -f go; all=$(seq 0 $((nodes - 1))); for i in $all; do start $i; done; are_up $all; }
  restart() { crash $*; for i; do start $i; done; are_up $*; }
)sh";

static const sennit::test::Scenarios kTable{
    // Rank 1's machine is cut off, the rank is restarted on another, and rank 0 calls refresh(). Then the cut heals.
    {.name = "replaced_rank_still_writes", .script = R"sh(
      lab 3
      netlab on 0 two_lives root & root=$!
      netlab on 1 two_lives first &
      control within 40 test -e running
      sleep 0.5
      netlab cut 1
      netlab on 2 two_lives second &
      control within 40 test -e refreshed
      netlab heal
      sleep 2
      touch healed
      wait $root
    )sh"},

    // Rank 1's second life is cut off and replaced by a third before rank 0 has called refresh(). Then the cut heals.
    {.name = "unannounced_life_still_writes", .cases = {"0", "1030"}, .script = R"sh(
      lab 3
      netlab on 0 three_lives root $1 & root=$!
      netlab on 1 three_lives first
      netlab on 2 three_lives second $1 &
      control within 40 test -e second
      sleep 0.5
      netlab cut 2
      netlab on 1 bash -c "for ((i = 0; i < $1; i++)); do three_lives first; done" 2>/dev/null
      netlab on 1 three_lives third &
      control within 40 test -e refreshed
      netlab heal
      touch healed
      wait $root
    )sh"},

    {.name = "restart_admits_ancient_life", .cases = {"1", "1040"}, .script = R"sh(
      lab 4
      netlab on 0 ancient_life root &
      netlab on 2 ancient_life passing 2 & first=$!
      netlab on 3 ancient_life old 1 &
      control within 40 test -e old
      wait $first
      netlab cut 3
      netlab on 1 bash -c "for ((i = 0; i < $1; i++)); do ancient_life passing 1; done" 2>/dev/null
      netlab heal
      logged netlab on 2 ancient_life owner 2
      has 1 'ended as written_off, and the cell holds 0'
    )sh"},

    // One machine restarts twice between two calls of the other.
    {.name = "refresh_fails_for_ever_after_ports_move",
     .cases = {"refresh 0", "recover 0", "refresh 20000-20099", "recover 20000-20099"},
     .script = kRestartingMachines + R"sh(
      lab 2; nodes=2 ranks=12 program="late_caller $1"; export SENNIT_PORT=$2
      for round in 1 2; do
        begin; restart 1; restart 1
        touch go; must await 90 1 'done$|threw' h0
        has 0 threw h0 h1
        [[ $2 != 0 && $round == 1 ]] || break
        crash 0 1
      done
    )sh"},

    // Machines 1 and 2 restart. Machine 1 then pauses, which holds `refresh` up, and meanwhile machine 2 restarts
    // again.
    {.name = "refresh_writes_off_newest_life", .cases = {"calm", "paused"}, .script = kRestartingMachines + R"sh(
      lab 3; nodes=3 ranks=12 program=refreshing_servers; export SENNIT_PORT=20000-20099
      for round in 1 2 3 4; do
        begin; restart 1 2
        sleep 0.5; held=$(below ${launchers[1]})
        [[ $1 == calm ]] || kill -STOP $held
        (sleep 4; kill -CONT $held ${launchers[1]}) & pauser=$!
        touch go; sleep 0.5
        restart 2
        must await 90 $ranks ^done h0; sleep 2; wait $pauser
        has 0 'written off' h1 h2
        [[ $1 == paused ]] || break
        crash 0 1 2
      done
    )sh"},

    // A machine restarts, and is cut off before rank 0 has taken that in.
    {.name = "refresh_waits_for_each_lost_rank_in_turn", .script = kRestartingMachines + R"sh(
      lab 2; nodes=2 ranks=4
      trial() {  # CALL calm|cut MILLISECONDS
        program="late_caller $1 reports"
        begin; restart 1; sleep 1
        [[ $2 == calm ]] || netlab cut 1
        touch go; must await 90 1 'done$' h0; holds "$(largest <h0)" '<=' $3
        crash 0 1; netlab heal
      }
      control trial refresh calm 999; ((++begun))
      trial recover cut 10000
      trial refresh cut 10000
    )sh"},

    {.name = "run_hangs_when_rank_needs_terminal", .script = R"sh(
      in_terminal() { SHELL=/bin/bash logged timeout 15 env --default-signal=TTIN,TTOU script -qec "$1" /dev/null; }
      exec </dev/null
      control in_terminal 'sennit run -n 2 echo hello'
      control in_terminal 'stty tostop; /bin/echo hello; head -n 1 /dev/tty' <<<word
      must in_terminal 'stty tostop; sennit run -n 2 echo hello'; has 2 hello
      # Of many ranks, the first reads while later ones are being started. A long PATH draws each start out.
      long=$(printf '/none/%s:' {1..2000})$PATH
      for ranks in 1 $(yes 16 | head -n 10); do
        in_terminal "PATH='$long' $sennit run -n $ranks head -n 1 /dev/tty; exit"; is $? 149; has 1 'needs the terminal'
      done
    )sh"},

    {.name = "run_hangs_when_wrapped_rank_needs_terminal", .open = "the job hangs", .script = R"sh(
      exec </dev/null
      ends() {
        SHELL=/bin/bash logged timeout -k 3 12 env --default-signal=TTIN,TTOU \
          script -qec "sennit run -n 2 -- $* head -n 1 /dev/tty; exit" /dev/null
        has 1 'needs the terminal'
      }
      control ends
      ends timeout 1h
    )sh"},

    // Another launcher's bootstrap server takes a dead rank's port, or nobody does.
    {.name = "dead_rank_is_blamed_on_the_key", .script = R"sh(
      trial() {
        rm -f dead joined go; : >"$log"
        pair 90 --providers udp -- sender_to_dead & launcher=$!
        control await 60 1 'rank 1 was ended'
        if [[ $1 == taken ]]; then
          job 90 --name other -n 1 --root $(<dead) -- sh -c 'touch serving; sleep 80' &
          control within 60 test -e serving
        fi
        touch go; wait $launcher
        control has 2 'ended as peer_'
        has 0 peer_refused
      }
      control trial free
      trial taken
    )sh"},

    {.name = "run_ignores_signals_during_lookup", .script = R"sh(
      SENNIT_INTERFACE=lo timeout -k 15 2 sennit run -n 2 --nodes 2 --root nowhere.invalid:7000 -- true
      is $? 124
    )sh"},

    // Ranks 1 and 2 of a job with a fixed port crash, and are restarted: first rank 2 on a spare machine, then rank 1
    // on rank 2's.
    {.name = "restart_takes_anothers_address", .script = R"sh(
      lab 5
      start() { SENNIT_PORT=7000 netlab on $1 moving_rank $2 $3 & ranks+=($!); }
      start 0 0 stays; start 3 3 stays; start 1 1 crashes; start 2 2 crashes
      wait ${ranks[2]} ${ranks[3]}
      start 4 2 restarts
      within 60 test -e restarts2
      start 2 1 restarts
      for i in 0 1 4 5; do must wait ${ranks[i]}; done
    )sh"},

    // Under torchrun-style variables, both ranks of machine 0 crash and are started again. The new rank 0 crashes too,
    // before the job has heard of it; a cut of 2 s holds that moment open.
    {.name = "replacement_forgotten_by_dead_server", .script = R"sh(
      lab 3
      export WORLD_SIZE=6 MASTER_ADDR=$(netlab addr 0)
      start() { RANK=$1 netlab on $(($1 / 2)) barriers patiently &>>$log & }
      crash() { netlab on 0 kill -KILL $(pid_of $1); }
      for rank in {0..5}; do start $rank; done
      control await 20 6 'epoch 0'
      netlab cut 0
      crash 0; crash 1; sleep 0.2
      start 0; sleep 0.3; start 1
      sleep 1
      crash 0; sleep 0.2; start 0
      netlab heal
      must await 45 6 'runs in epoch [1-9]'
    )sh"},

    // Machine 0 is destroyed, and replaced as recovery.md says. Its name goes with it, as a cloud machine's or a pod's
    // does. Later rank 2 crashes, and `--restart` starts it again.
    {.name = "restart_needs_first_machines_name", .script = R"sh(
      lab 4
      machines 3 7000 0 -n 6 --restart 1 -- barriers &>>$log
      control await 20 6 'epoch 0'
      netlab cut 0
      netlab on 1 bash -c 'rest=$(grep -v " h0$" /etc/hosts); echo "$rest" >/etc/hosts'
      netlab on 3 sennit run -n 6 --nodes 3 --node-rank 0 --join h1:7000 --restart 1 -- barriers &>>$log &
      control await 30 6 'runs in epoch 1'
      netlab on 1 kill -KILL $(pid_of 2)
      await 40 6 'runs in epoch 2'; has 6 'runs in epoch 2'
    )sh"},

    // 8 ranks on 4 machines. The path between machine 0 and one other is cut, and the job goes round it. Then machine
    // 0's launcher is ended, and started again with the same command.
    {.name = "returning_machine_needs_one_path", .cases = {"3", "1"}, .script = R"sh(
      lab 4
      launch() {
        netlab on $1 sh -c 'echo $$ >$0; exec "$@"' launcher$1 \
          timeout 80 sennit run -n 8 --nodes 4 --node-rank $1 --root h0:7000 -- stepper data 20000 10 &
      }
      for host in 1 2 3 0; do launch $host; done
      within 20 test -s pid7
      netlab cut 0 $1; sleep 3
      control netlab on 0 kill -TERM $(<launcher0)
      wait $!; launch 0
      must await 35s 8 restored
    )sh"},

    // A job without `survive`, of 8 ranks on 4 machines. The path between machine 2 and one other is cut, and the job
    // goes round it. Then a rank of machine 3, which reaches everybody, is killed and restarted.
    {.name = "refresh_takes_no_detour", .cases = {"1", "0"}, .script = R"sh(
      lab 4
      machines 4 7000 60 -n 8 --restart 1 -- stepper refresh 5000 20
      pid=$(within 20 grep -s . pid7)
      netlab cut 2 $1; sleep 3
      control netlab on 3 kill -KILL "$pid"
      must await 30s 8 restored
    )sh"},

    {.name = "second_thread_takes_no_detour", .script = R"sh(
      lab 4
      machines 4 7000 120 -n 4 -- "$python" "$here/refreshing_threads.py" >>$log 2>&1
      control await 60 4 ^joined
      netlab cut 2 0; touch cut
      wait
      has 0 PeerFailed; has 2 ^refreshed
    )sh"},

    // An outage of under 5 s fails nothing.
    {.name = "refresh_fails_in_link_flap", .cases = {"later", "first"}, .script = R"sh(
      lab 2
      machines 2 7000 30 -n 2 -- "$python" "$here/refresh_in_flap.py" $1 >>$log
      wait
      has + "refresh gave"
    )sh"},

    // Twice, far apart, one rank crashes while its machine's link is down for 2 s. The job restores and saves in
    // between.
    {.name = "restart_in_link_flap_takes_loopback", .cases = {"switch", "link"}, .script = R"sh(
      lab 4
      link() { netlab on $1 ip link set eth0 $2; }
      switch() { if [[ $2 == down ]]; then netlab cut $1; else netlab heal; fi; }
      machines 4 7000 70 -n 8 --restart 5 --grace 1 -- stepper recover 2000 20
      for rank in 7 3; do
        pid=$(within 20 grep -s . pid$rank)
        $1 $((rank / 2)) down
        control netlab on $((rank / 2)) kill -KILL "$pid"
        sleep 2
        $1 $((rank / 2)) up
        sleep 5
        rm -f pid*
      done
      touch stop; wait
      has 8 finished; has 0 error
    )sh"},

    // Three machines have two adapters each. The second of one is down while its rank refreshes, restarts, or waits for
    // the root.
    {.name = "second_adapter_down_fails_ranks",
     .cases = {"crash up 0 2", "crash down 0 2", "crash down 0 1", "crash down 1 1", "late_root"},
     .script = R"sh(
      RAILS=2 lab 3
      launch() {  # HOST SURVIVE VICTIM
        SENNIT_INTERFACE=eth0,eth1 netlab on $1 timeout 40 sennit run -n 3 --nodes 3 --node-rank $1 --root h0:7000 \
          --restart $(($1 == $3)) --grace 1 -- "$python" "$here/second_adapter.py" $tmp $2 $3 &>>$log &
      }
      link() { netlab on 1 ip link set eth1 $1; }
      crash() { for host in 0 1 2; do launch $host $2 $3; done; within 15 test -e saved; link $1; touch go; }
      late_root() {
        launch 1 0 -1
        within 15 test -e joining; sleep 1; link down; sleep 3; link up; touch go
        for host in 0 2; do launch $host 0 -1; done
      }
      "$@"
      wait
      has 3 ^finished
    )sh"},
};
