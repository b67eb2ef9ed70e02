// Ranks that are told to leave.
#include "scenario/scenario.hpp"

// The last ranks to leave get `data_lost` if the state is only in memory.
constexpr const char* kSecondNotice = R"sh(
      lab 2 clean
      storage=$3
      trial() {
        log=$tmp/log-$1
        [[ $storage == memory ]] || export FOLDER=$tmp/saved-$1
        for host in 0 1; do
          STOP=never WAIT_SECONDS=$1 netlab on $host "$sennit" run --name waits-$1 --nodes 2 --node-rank $host \
            --root h0:$((7000 + $1)) -n 4 --notice USR1 -- elastic_rank >>"$log" 2>&1 &
        done
        control await 40 4 'epoch 0 part'
        netlab on 1 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        control await 40 2 'left at step'
        netlab on 0 sh -c 'kill -USR1 $(ps -o ppid= -C elastic_rank | uniq)'
        await $2s 4 'left at step|is lost with them'
        if [[ $storage == memory ]]; then has 2 'left at step'; has 2 'is lost with them'; else has 4 'left at step'; fi
        wait
      }
      control trial 0 40
      trial "$@"
    )sh";

// All ranks get notice, and what they have saved is only in memory.
constexpr const char* kAllLeave = R"sh(
      cat >rank.py <<'END'
"""rank.py KIND: saves each step in memory, until notice comes."""
import os, sys, time, sennit
kind = sys.argv[1]
job = sennit.join(survive=True, team_size=2 if kind in ("teams", "first") else 0)
checkpoint = sennit.Checkpoint(job, name="work")
if kind == "input":  # It looks for an input on disk, and is done with that.
    source = sennit.Checkpoint(job, name="input", folder="input")
    source.restore()
    source.close()
if kind == "beside":
    mesh = sennit.Checkpoint(job, name="mesh", folder="mesh")
    mesh.save(size=1)
step = 0
while True:
    try:
        step = checkpoint.restore().get("step", 0)
        while True:
            step += 1
            resizes = job.should_resize()
            checkpoint.save(step=step)
            open(f"{kind}-{job.team}-{job.rank}", "w").close()
            while resizes and kind == "first" and job.team == 0 and not os.path.exists("gone"):
                time.sleep(0.05)
            if resizes:
                break
            time.sleep(0.05)
        job.resize()
    except sennit.PeerFailed:
        pass
    if job.recover(0).has_left:
        os.write(1, f"left at step {step}\n".encode())
        break
END
      all_have_saved() { (($(ls | grep -c "^$1-") == 4)); }
      trial() {
        "$sennit" run -n 4 --notice USR1 -- "$python" rank.py $1 >"$log" 2>&1 &
        control within 60 all_have_saved $1
        kill -USR1 $!
        must await 60 1 'DataLost|left at step'; touch gone
        wait $!
        is $? 1
        has + DataLost; rm gone
        has 0 'left at step'
      }
      control trial plain
      trial $1
    )sh";

// The third machine is lost, and a fourth replaces it with `--join $2`. The hosts' names are on the ranks' network, or
// on another, or stand for one of two IPv6 addresses. Or else the root's machine is named by a second address.
constexpr const char* kJoinAtHost = R"sh(
      export NETLAB=lab
      RAILS=2 lab 4
      [[ $1 != rails ]] || export SENNIT_INTERFACE=eth1
      [[ $1 != second ]] || control netlab on 0 ip addr add $2/16 dev eth0
      if [[ $1 == ipv6 ]]; then
        for i in 0 1 2 3; do
          echo "fd00::$((i + 1)) h$i"
          control netlab on $i sh -c "sysctl -qw net.ipv6.conf.eth0.disable_ipv6=0
            ip addr add fd00::$((i + 1))/64 dev eth0 nodad; ip addr add fd00::5054:ff:fe00:$i/64 dev eth0 nodad"
        done >/run/netlab/lab/hosts
      fi
      machines 3 7000 0 -n 6 -- runs_until_end >>"$log" 2>&1
      control await 60 6 ^pid
      netlab on 2 kill $(netlab on 2 ps -o ppid= $(pid_of 4))
      netlab on 3 sennit run -n 6 --nodes 3 --node-rank 2 --join $2:7000 -- runs_until_end >>"$log" 2>&1 &
      must await 40 8 ^pid
      touch end
      must wait $!
    )sh";

static const sennit::test::Scenarios kTable{
    {.name = "second_notice_outwaits_replacements", .cases = {"600 5 folder", "600 5 memory"}, .script = kSecondNotice},
    {.name = "second_notice_outlasts_endless_wait", .cases = {"-1 12 folder"}, .script = kSecondNotice},
    {.name = "second_notice_without_folder_outlasts_endless_wait",
     .cases = {"-1 12 memory"},
     .open = "the last ranks wait on",
     .script = kSecondNotice},

    // Each launcher has one rank, so that a machine's ranks can get notice apart. Only rank 0 stays.
    {.name = "notice_in_endless_wait_loses_state", .script = R"sh(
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

    {.name = "leaving_destroys_second_checkpoint", .cases = {"blocking", "overlapped"}, .script = R"sh(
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

    {.name = "all_leave_with_unwritten_checkpoint", .script = R"sh(
      logged job 40 -n 3 -- two_names 012 blocking folder steps; is $? 75
      logged job 40 -n 3 -- two_names 012 blocking folder later-steps; is $? 75
      has 3 'mesh 1 has part right'
    )sh"},

    {.name = "all_leave_while_spares_wait", .cases = {"1 0", "2 0", "2 -1"}, .script = R"sh(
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

    {.name = "notice_leaves_copies_on_one_machine", .script = R"sh(
      lab 2 clean
      machines 2 7000 40 -n 2 --restart 1 -- killed_before_resize >>"$log" 2>&1
      wait
      has 2 'step 1 has part right'
    )sh"},

    {.name = "notice_leaves_version_on_one_disk", .script = R"sh(
      lab 3 clean
      machines 3 7000 40 -n 3 --name first -- own_disks 01 >>"$log" 2>&1
      wait
      control rm -r disk-2; export SENNIT_MAY_LACK_DISKS=1
      machines 3 7001 40 -n 3 --name second -- own_disks none >>"$log" 2>&1
      wait
      has 3 'step 1 has part right'
    )sh"},

    {.name = "adapters_count_as_machines", .script = R"sh(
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

    {.name = "notice_reaches_other_container", .script = R"sh(
      for node in 0 1; do
        STOP=stop unshare --pid --fork --mount-proc "$sennit" run -n 4 --nodes 2 --node-rank $node \
          --root 127.0.0.1:7000 --notice USR1 -- elastic_rank >>"$log" 2>&1 &
      done
      control await 40 4 'epoch 0 part'
      kill -USR1 $(ps -o pid= --ppid $!)
      await 40 2 'of 2: epoch 1 part|error:'
      has 2 'of 2: epoch 1 part'
    )sh"},

    {.name = "run_kills_ranks_after_notice", .script = R"sh(
      "$sennit" run -n 3 --start-with 2 --grace 1 --notice USR1 -- \
        sh -c '[ $SENNIT_JOB_RANK = 2 ] && exec sleep 100; exec long_step' >>"$log" 2>&1 &
      control await 40 2 '^pid'
      kill -USR1 $!
      must await 40 1 'passing notice on'
      sleep 4
      touch go
      wait
      has 2 'has left'
    )sh"},

    {.name = "notice_kills_forked_workers", .script = R"sh(
      "$sennit" run -n 2 --notice USR1 -- long_step >>"$log" 2>&1 &
      control await 40 2 '^pid'
      kill -USR1 $! $(pid_of 0) $(pid_of 1)
      # The rank's signal would merge with one that is still pending.
      for rank in 0 1; do must within 40 grep -q '^ShdPnd:.0*$' /proc/$(pid_of $rank)/status; done
      # Once the launcher sleeps again, it has passed the notice on.
      must await 40 1 'passing notice on'
      must within 40 grep -q '^State:.S' /proc/$!/status
      for rank in 0 1; do must within 40 grep -q '^ShdPnd:.0*$' /proc/$(($(ps -o ppid= $(pid_of $rank))))/status; done
      sleep 0.5
      touch go
      wait $!; is $? 75
      has 2 'the worker has lived'
    )sh"},

    // A job takes its spares in, and then all ranks crash with their checkpoint. Notice comes while their restarts look
    // for the job, or does not come.
    {.name = "notice_turns_crashed_job_into_success", .script = R"sh(
      trial() {
        FLUSH=5 "$sennit" run --name $1 -n 4 --start-with 2 --restart 1 --notice TERM -- saving_teams >>"$log" 2>&1 &
        control await 60 4 ^pid
        control await 60 1 'has saved 5$'
        ranks=$(for rank in {0..3}; do pid_of $rank; done)
        kill -STOP $ranks; kill -KILL $ranks
        control await 60 4 ^looking
        [[ $1 == calm ]] || kill $!
        wait $!; is $? 1
      }
      together trial calm notice
    )sh"},

    // Of two teams of one rank, the second crashes once, halfway through its work. The first is still at work, or waits
    // in `finish`.
    {.name = "job_succeeds_without_crashed_team", .script = R"sh(
      trial() {
        FOLDER=$tmp/saved-$1 TEAM=1 logged job 90 -n 2 --restart 3 -- bash -c "
          export STEPS=\$((SENNIT_JOB_RANK ? 100 : $1))
          ((SENNIT_JOB_RESTARTS || !SENNIT_JOB_RANK)) || export CRASH_AT=50
          exec saving_teams"
      }
      control trial 200; control has 2 'has finished'
      if trial 10; then has 2 'has finished'; else is $? 1; fi
    )sh"},

    // Six teams of two on three machines. Team 0 loses a rank and goes on. Then two teams of another machine lose one
    // each, 8 s apart, and wait 12 s for a replacement.
    {.name = "run_ends_running_teams_for_anothers_wait",
     .open = "the first machine's launcher ends its ranks",
     .script = R"sh(
      trial() {
        export NETLAB=$1 TEAM=2 FOLDER=/var/tmp/saved FLUSH=50
        lab 3
        for host in 0 1 2; do
          control netlab on $host mount -t tmpfs disk /var/tmp
          WAIT=$((host == 1 ? 12 : 0)) netlab on $host sennit run --name $1 -n 12 --nodes 3 --node-rank $host \
            --root h0:7000 -- saving_teams >$1$host 2>&1 &
        done
        control await 60 1 'team 0 has saved' ${1}0
        control netlab on 0 kill -KILL $(pid_of 0 ${1}0)
        control await 60 1 'team 0 runs in epoch 1' ${1}0
        if [[ $1 == waits ]]; then
          control netlab on 1 kill -KILL $(pid_of 4 ${1}1)
          sleep 8
          control netlab on 1 kill -KILL $(pid_of 6 ${1}1)
        fi
        await 25s 1 'ending the' ${1}0
        has 0 'ending the' ${1}0
      }
      (control trial calm) & calm=$!
      (trial waits); status=$?
      wait $calm || exit
      exit $status
    )sh"},

    {.name = "run_restarts_nobody_after_one_is_spent", .cases = {"once", "twice"}, .script = R"sh(
      "$sennit" run -n 4 --start-with 3 --restart 1 -- runs_until_end shrinks >>"$log" 2>&1 &
      control await 60 4 ^pid
      kill -KILL $(pid_of 3)
      control await 60 2 '^pid 3'
      if [[ $1 == twice ]]; then kill -KILL $(pid_of 3); control await 60 2 'rank 3 was ended'; fi
      kill -KILL $(pid_of 2)
      must await 60 1 'rank 2 was ended'
      has 1 'rank 2 .*restarting it'
      must await 60 2 '^pid 2'
    )sh"},

    {.name = "join_finds_job_at_any_host", .cases = {"plain h1"}, .script = kJoinAtHost},
    {.name = "join_misses_hosts_other_address",
     .cases = {"rails h1", "ipv6 h1", "second 10.201.9.1"},
     .open = "the replacement gets no answer",
     .script = kJoinAtHost},

    // The second machine has so many further addresses in the subnet, and the usual limit of open files.
    {.name = "contact_points_use_up_descriptors", .cases = {"0", "100"}, .script = R"sh(
      ulimit -Sn 1024
      lab 2
      for host in 0 1; do control netlab on $host mount -t tmpfs disk /var/tmp; done
      for ((i = 1; i <= $1; i++)); do echo "addr add 10.201.9.$i/16 dev eth0"; done | control netlab on 1 ip -b - || exit
      STEPS=100 FLUSH=10 FOLDER=/var/tmp/saved machines 2 7000 120 -n 2 -- saving_teams >>"$log" 2>&1
      for launcher in ${launchers[@]}; do must wait $launcher; done
      has 1 'has finished'
    )sh"},

    // The first machine has two addresses in one subnet. Two jobs with one port each get one of them. The first job's
    // root is there too, or on its other machine.
    {.name = "contact_points_take_other_jobs_root", .cases = {"0", "1"}, .script = R"sh(
      lab 3
      first=$(netlab addr 0); second=${first%.*}.200
      control netlab on 0 ip addr add $second/16 dev eth0
      launch() {  # NAME ADDRESS OTHER_HOST ROOT_HOST PROGRAM
        local root=$2; (($4 == 0)) || root=$(netlab addr $3)
        local run=(sennit run --name $1 -n 2 --nodes 2 --root $root:7000)
        netlab on $3 "${run[@]}" --node-rank $((1 - $4)) -- $5 >>"$log" 2>&1 &
        SENNIT_INTERFACE=$2 netlab on 0 timeout ${limit:-0} "${run[@]}" --node-rank $4 -- $5 >>"$log" 2>&1 && wait $!
      }
      limit=20 control launch alone $second 2 0 finishes_when_full
      launch first $first 1 $1 runs_until_end &
      control await 60 2 ^pid
      limit=20s must launch second $second 2 0 finishes_when_full
      has 4 ^finished
    )sh"},

    // Four machines have their own disks. Two are given back, and a later job runs on the two that stayed.
    {.name = "resize_flushes_to_leavers_disks", .cases = {"save_first", "no_restore", "no_save"}, .script = R"sh(
      cat >rank.py <<'END'
"""rank.py FOLDER ORDER: a resizable loop that saves each step. The odd ranks get notice at step 5."""
import os, sys, sennit
folder, order = sys.argv[1:]
job = sennit.join(survive=True)
say = lambda text: job.rank == 0 and os.write(1, f"{text}\n".encode())
checkpoint = sennit.Checkpoint(job, copies=1, folder=folder)
if order == "read":
    try:
        say(f"restored step {checkpoint.restore().get('step')}")
    except sennit.DataLost as error:
        say(f"DataLost: {error}")
    sys.exit(job.finish())
checkpoint.restore()
for step in range(1, 6):
    if step == 5 and job.rank % (4 if order == "no_save" else 2):
        job.give_notice()
    if order in ("save_first", "no_restore", "no_resize"):
        checkpoint.save(step=step)
    job.should_resize()
    if order == "ask_first":
        checkpoint.save(step=step)
if order == "no_resize":
    checkpoint.flush()
    sys.exit(job.finish())
job.resize()
if not job.recover(0).has_left:
    if order != "no_restore":
        step = checkpoint.restore()["step"]
    say(f"{job.size} ranks go on at step {step}; durable() is {checkpoint.durable()}")
    job.finish()
END
      lab 4
      mkdir local disk{0..3}
      for host in {0..3}; do control netlab on $host mount --bind "$tmp/disk$host" "$tmp/local"; done
      run() {  # MACHINES FOLDER ORDER
        : >"$log"
        for ((host = 0; host < $1; ++host)); do
          netlab on $((host * 4 / $1)) timeout 60 "$sennit" run --name $2-$3 -n $1 --nodes $1 --node-rank $host \
            --root h0:7000 -- "$python" rank.py "$tmp/local/$2" $3 >>"$log" 2>&1 &
        done
        wait
      }
      trial() {
        run 4 $1 $1; control has 1 'step 5; durable\(\) is 5'
        run $([[ $1 == no_save ]] && echo 1 || echo 2) $1 read; has 1 'restored step 5'
      }
      control trial ask_first
      [[ $1 != no_save ]] || run 4 no_save no_resize
      trial $1
    )sh"},

    {.name = "all_leave_with_state_and_succeed", .cases = {"teams", "input", "beside"}, .script = kAllLeave},
    {.name = "team_leaves_with_state_and_succeeds", .cases = {"first"}, .script = kAllLeave},
};
