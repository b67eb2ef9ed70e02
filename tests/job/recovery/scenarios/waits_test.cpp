// Nobody waits for what cannot come, and a job that has ended well says so.
#include "scenario/scenario.hpp"

static const char* const kFreshFirstMachine = R"sh(
  lab 5
  for host in {0..4}; do netlab on $host mount -t tmpfs tmpfs /var/tmp; done
  hosts=/run/netlab/${NETLAB:-lab}/hosts
  names=$(<$hosts)
  start() {
    netlab on $1 "$sennit" run -n 8 --start-with 2 --nodes 4 --node-rank $(($1 % 4)) --root first:7000 --notice TERM $2 \
      -- "$python" "$here/spares.py" >>"$log" 2>&1 &
  }
  cut() { for host in 1 2 3; do netlab on $host ip route $1 blackhole "$(netlab addr 4)"; done; }
  printf '%s\n%s first\n' "$names" "$(netlab addr 0)" >$hosts
  touch grow
  for host in {0..3}; do start $host --begin; done
  control await 40 8 'of 8 goes on'
  control netlab on 0 kill -TERM $(netlab on 0 ps -o ppid= $(pid_of 0))
  control await 20 2 'has left'; control await 20 6 'of 6 goes on'
  : >"$log"
  [[ $# == 0 ]] || cut add
  printf '%s\n%s first\n' "$names" "$(netlab addr 4)" >$hosts
  if (($# == 0)); then start 4 --begin; else start 4; sleep 10; cut del; fi
  await 30 1 'of 8 goes on|in epoch 0'
  has 0 'in epoch 0'
  must await 20 8 'of 8 goes on'
)sh";

static const std::string kFailedForGood = R"sh(
      cat >rank.py <<'END'
import os, time, sennit
job = sennit.join()
os.write(1, f"pid {job.rank} {os.getpid()}\npid launcher{job.rank} {os.getppid()}\n".encode())
try:
    while True:
        job.barrier()
        time.sleep(0.02)
except sennit.PeerFailed:
    job.recover()
    job.barrier()
    os.write(1, b"recovered\n")
END
      lab 3
      machines 3 7000 0 -n 3 -- "$python" rank.py >>"$log" 2>&1
      control await 30 6 ^pid
      if [[ $1 == launcher ]]; then host=0 victim=launcher0; else host=2 victim=2; fi
      control netlab on $host kill -KILL $(pid_of $victim)
      [[ $1 == relaunched ]] || { must await 35s 2 'Closed: the job cannot recover'; exit; }
      wait "${launchers[2]}"
      netlab on 2 "$sennit" run -n 3 --nodes 3 --node-rank 2 --root h0:7000 -- "$python" rank.py >>"$log" 2>&1 &
      must await 30 3 ^recovered
    )sh";

static const std::string kShortJob = R"sh(
  lab 3
  start() {  # HOST TIMEOUT
    netlab on $1 mount -t tmpfs tmpfs /var/tmp
    netlab on $1 timeout 140 "$sennit" run -n 3 --start-with 2 --nodes 3 --node-rank $1 --root h0:7000 --begin -- \
      sh -c "echo \$\$ >pid$1; exec ${program:-finishes_in_epoch} 0 $2" >>"$log" 2>&1 &
    launchers+=($!)
  }
)sh";

static const std::string kAbsentSpare = kShortJob + R"sh(
  start 0; start 2 $limit
  control await 60 1 'to start at h0.*spare rank 2'
  if [[ $1 == cut ]]; then netlab cut 2; else netlab on 2 kill -STOP $(<pid2); fi
  start 1; sleep 3; control await 30 2 ^finished
  netlab heal; netlab on 2 kill -CONT $(<pid2)
  SECONDS=0
  for launcher in "${launchers[@]}"; do must wait $launcher; done
  has 2 ^finished
)sh";

static const sennit::test::Scenarios kTable{
    // Machine 0 has all three members. The spares are cut off so many seconds before they would be admitted.
    {.name = "dead_spares_outvote_the_job", .cases = {"0", "3"}, .script = R"sh(
      lab 3
      machines 3 7000 0 -n 9 --start-with 3 --begin --keep-going -- "$python" "$here/spares.py" waits >>"$log" 2>&1
      control await 30 3 'goes on'
      sleep 3; touch grow
      control await 10 3 halted
      sleep 1; rm grow
      control netlab cut 1; control netlab cut 2
      sleep $1; touch recover
      must await 40 3 'of 3 goes on in epoch [1-9]'
    )sh"},

    {.name = "restarted_spare_outlives_killed_job", .script = R"sh(
      lab 3
      for host in 0 1 2; do
        restarts=$((host == 2 ? 3 : 0))
        netlab on $host timeout 60 "$sennit" run --nodes 3 --node-rank $host --root h0:7000 -n 3 --start-with 2 --begin \
          --restart $restarts -- "$python" "$here/meets_spare.py" >>$log 2>&1 &
      done
      control await 40 2 '^has a spare'
      sleep 1 # The spare takes in the view that it has been sent.
      signal() { control netlab on $2 kill -$1 $(netlab on $2 pgrep -x "$3"); }
      signal STOP 2 python3
      for host in 0 1; do signal KILL $host sennit; done
      signal KILL 2 python3
      wait $!
      is $? 1
      has 1 'restarting it'
      has + 'its members have all exited'
    )sh"},
    {.name = "paused_spare_fails_finished_job", .script = R"sh(
      lab 3
      machines 3 7000 75 -n 3 --start-with 2 --begin -- "$python" "$here/spares.py" >>"$log" 2>&1
      control await 30 2 'goes on'
      sleep 4
      spare=$(pid_of 2)
      control netlab on 2 kill -STOP $spare; touch stop; sleep 11; netlab on 2 kill -CONT $spare
      for launcher in "${launchers[@]}"; do must wait $launcher; done
      has 2 'has finished'
    )sh"},

    // Both spares are on host 2. The first has its contact point, and is paused or killed before the job begins.
    {.name = "spare_waits_for_lost_contact_point", .cases = {"STOP", "KILL"}, .script = R"sh(
      lab 3
      start() {  # HOST RANK
        netlab on $1 "$sennit" run -n 4 --start-with 2 --nodes 4 --node-rank $2 --root h0:7000 --begin -- \
          "$python" "$here/spares.py" >>"$log" 2>&1 &
      }
      has_contact_point() { netlab on 2 grep -q ':1B58 ' /proc/net/udp; }
      start 2 2; control within 30 has_contact_point
      start 2 3; control await 30 1 '^pid 3'
      control netlab on 2 kill -$1 $(pid_of 2)
      touch grow; start 0 0; start 1 1
      must await 40 3 'of 3 goes on'
    )sh"},

    // The spare is away from before the job starts until it has finished.
    {.name = "spare_without_view_fails_finished_job", .cases = {"pause", "cut"}, .script = "limit=40" + kAbsentSpare},
    {.name = "cut_off_spare_waits_out_join",
     .cases = {"cut"},
     .open = "it waits for the timeout",
     .script = "limit=60" + kAbsentSpare + "holds $SECONDS '<' 40"},
    // The first machine's launcher ends before the job has begun. It is started again after so many seconds.
    {.name = "spare_leaves_job_that_never_began",
     .cases = {"0", "25"},
     .script = "program=finishes_when_full" + kShortJob + R"sh(
      start 0; start 2
      control await 60 1 'to start at h0.*spare rank 2'
      control netlab on 0 kill $(netlab on 0 ps -o ppid= $(<pid0))
      wait "${launchers[0]}"
      sleep $1
      has 0 'without a word'; must kill -0 "${launchers[1]}"
      start 0; start 1
      for launcher in "${launchers[@]:1}"; do must wait $launcher; done
      has 3 ^finished
    )sh"},
    // Rank 1 exits before it joins.
    {.name = "spares_keep_launchers_after_failed_start", .script = R"sh(
      lab 3
      for host in 0 1 2; do
        netlab on $host "$sennit" run -n 3 --spares 1 --nodes 3 --node-rank $host --root h0:7000 --begin --grace 2 -- \
          sh -c '[ $SENNIT_JOB_RANK != 1 ] || exit 3; exec finishes_in_epoch 0 600' >>"$log" 2>&1 &
        launchers+=($!)
      done
      must await 90 3 'ending the 1 ranks'
      for launcher in "${launchers[@]}"; do wait $launcher && fail "a launcher has succeeded"; done
      has 2 'never arrived \('
    )sh"},
    {.name = "spare_succeeds_after_failed_start", .script = kShortJob + R"sh(
      start 0; start 2 30
      control await 60 1 'to start at h0.*spare rank 2'
      control netlab on 0 kill $(netlab on 0 ps -o ppid= $(<pid0))
      wait "${launchers[1]}" && fail "the spare's launcher has succeeded"
      has 1 'its start has failed'
    )sh"},
    {.name = "unmet_spare_waits_out_join", .open = "its `join` times out", .script = kShortJob + R"sh(
      control netlab cut 2
      start 0; start 1; start 2 20
      wait "${launchers[@]:0:2}"; control has 2 ^finished
      netlab heal
      must wait "${launchers[2]}"
    )sh"},

    // Rank 2 is stopped inside `finish`, and killed once the others have called that too.
    {.name = "restart_calls_finished_job_failed", .script = R"sh(
      cat >rank.py <<'END'
import os, time, sennit
job = sennit.join(survive=True)
os.write(1, f"pid {job.rank} {os.getpid()}\n".encode())
while job.rank != 2 and not os.path.exists("go"):
    time.sleep(0.01)
try:
    job.finish()
except sennit.PeerFailed:
    job.recover()
    job.finish()
os.write(1, f"rank {job.rank} has finished\n".encode())
END
      lab 3
      machines 3 7000 200 -n 3 --restart 1 -- "$python" rank.py >>"$log" 2>&1
      control await 60 3 ^pid
      sleep 2; netlab on 2 kill -STOP $(pid_of 2); touch go
      sleep 2; netlab on 2 kill -KILL $(pid_of 2)
      must wait "${launchers[0]}"; must wait "${launchers[1]}"; wait "${launchers[2]}"
      has 0 'started anew'; has 1 '^rank 2 has finished|cannot join the job: .*has finished'
    )sh"},

    // A new IPv6 address cannot be bound until the kernel has looked for duplicates.
    {.name = "ipv6_restart_fails_at_link_up", .script = R"sh(
      lab 3
      for host in 0 1 2; do
        control netlab on $host sh -ec "ip -4 addr flush dev eth0; sysctl -qw net.ipv6.conf.eth0.disable_ipv6=0
          ip addr add fd00::$((host + 1))/64 dev eth0 nodad; mount -t tmpfs tmpfs /var/tmp"
        netlab on $host "$sennit" run -n 3 --nodes 3 --node-rank $host --root '[fd00::1]:7000' --restart 3 -- \
          sh -c "echo \$\$ >pid$host; exec finishes_in_epoch 1" >>"$log" 2>&1 &
      done
      control await 30 3 ^joined
      netlab on 2 sh -c "ip link set eth0 down; kill -KILL $(<pid2); sleep 2; ip link set eth0 up; ip addr add fd00::3/64 dev eth0"
      must await 22s 3 ^finished
    )sh"},

    {.name = "distant_finish_fails_late", .open = "it takes over 11 s", .script = R"sh(
      lab 8; control netlab delay 300000
      machines 8 7000 0 -n 8 -- sh -c 'exec finishes_in_epoch $((SENNIT_JOB_RANK == 3))' >>"$log" 2>&1
      control await 60 8 ^joined
      sleep 3; control netlab cut 3
      must await 10 7 ^told
    )sh"},

    // The first machine leaves. A fresh one gets its host name, and repeats its command.
    {.name = "begin_starts_second_job", .script = kFreshFirstMachine},
    // A limit: behind a cut only the user knows of the job. Without --begin, the fresh machine waits until it is
    // called.
    {.name = "begin_starts_second_job_behind_cut", .cases = {"cut"}, .script = kFreshFirstMachine},

    {.name = "srun_pmix_ends_surviving_job", .script = R"sh(
      touch crash
      (await 60 3 'of 3 goes on in epoch 1' && sleep 4; touch stop) &
      "$project/tests/job/bootstrap/slurm-cluster" "cd $tmp; SENNIT_JOB_FIRST_SIZE=3 timeout 30 \
        srun --mpi=pmix --no-kill --kill-on-bad-exit=0 --wait=0 -N 2 -n 4 sh -c \
        '[ \$SLURM_PROCID = 3 ] || sleep 2; exec $python $here/spares.py'" >>"$log" 2>&1
      control has + 'goes on in epoch 0'
      has 1 'rank 0 has finished'
    )sh"},

    // Rank 2 is killed and has no restart left, or the first machine's launcher is. Or another launcher steps in.
    {.name = "recover_waits_for_rank_that_failed_for_good", .cases = {"rank", "relaunched"}, .script = kFailedForGood},
    {.name = "recover_is_late_after_lost_launcher", .cases = {"launcher"}, .script = kFailedForGood},

    // Rank 1 is paused inside `recover`, while the others recover and rank 2 crashes again.
    {.name = "plain_recover_gives_other_lists", .script = R"sh(
      trial() {
        mkdir $1; cd $1; : >"$log"
        logged job 40 -n 3 --restart 5 -- crashes_twice &
        control await 20 2 ^pid
        sleep 1; kill -STOP $(pid_of 1); touch go
        control await 20 2 restarting; sleep 1
        kill -CONT $(pid_of 1)
        must wait $!
        has 2 '^rank 0: 1 lost'
        is "$(sed -n 's/^rank 1://p' "$log")" "$(sed -n 's/^rank 0://p' "$log")"
      }
      each trial 1 2 3
    )sh"},

    {.name = "revoke_waits_for_locked_reduction", .open = "`revoke` hangs", .script = R"sh(
      must logged job 8 -n 2 -- revokes_under_lock
    )sh"},

    {.name = "stopped_thread_stops_domain", .open = "the read fails", .script = R"sh(
      must logged job 30 -n 2 --providers udp -- stopped_waiter
    )sh"},

    {.name = "unjoined_rank_costs_whole_timeout", .open = "`join` still waits", .script = R"sh(
      export WORLD_SIZE=2 MASTER_ADDR=127.0.0.1
      RANK=1 "$python" -c 'import sennit; raise SystemExit(1)'
      RANK=0 logged timeout 15 "$python" -c 'import sennit; sennit.join()'
      is $? 1
    )sh"},

    // Rank 5 is stopped, and rank 1 of another team crashes.
    {.name = "silent_member_holds_up_all_teams", .open = "team 0 waits for the write-off", .script = R"sh(
      job 30 -n 6 --keep-going -- sh -c 'echo pid $SENNIT_JOB_RANK $$; exec farm 900 2 50' >>"$log" 2>&1 &
      control await 20 9 'has imaged'
      kill -STOP $(pid_of 5); kill -KILL $(pid_of 1)
      must await 5 1 'team 0 in epoch 1'
    )sh"},

    // Three teams of two. In each case the keeper is killed at ten moments after so many images, which make a round.
    {.name = "farm_ends_without_its_sum", .cases = {"7", "9", "10", "12", "13"}, .script = R"sh(
      exact=$(farm 9 1 0 | tail -n 1)
      control is "$exact" '9 of 9 shots*'
      lab 3
      trial() {
        machines 3 $((7000 + $2)) 60 --name farm$2 -n 6 --keep-going -- sh -c 'echo pid $SENNIT_JOB_RANK $$; exec farm 9 2 300' >>"$log" 2>&1
        has_come() { has_reached $1 'has imaged' || has_reached 1 'were added'; }
        control within 30 has_come $1
        sleep "$(($2 * 30))e-3"
        netlab on 0 kill -KILL $(pid_of 0) $(pid_of 1)   # The latest moments may follow their end.
        must wait "${launchers[1]}"; must wait "${launchers[2]}"
        has + "^$exact"; has "$(count "^$exact")" 'were added'
        echo "$(count 'signal 9') killed, $(count 'has imaged') images, $(count 'were added') results"
      }
      together "trial $1" {0..4}
      together "trial $1" {5..9}
    )sh"},

    {.name = "recover_hangs_under_other_launcher", .open = "`recover` still waits", .script = R"sh(
      printf '%s\n' 'import os, sennit' 'job = sennit.join()' 'try:' '  job.barrier()' '  if job.rank: os._exit(1)' \
        '  job.barrier()' 'except sennit.PeerFailed:' '  print("recovers", flush=True)' '  job.recover()' >rank.py
      logged job 60 -n 2 --keep-going -- "$python" rank.py; control is $? 1
      export WORLD_SIZE=2 MASTER_ADDR=127.0.0.1
      RANK=1 "$python" rank.py &
      RANK=0 logged timeout 25s "$python" rank.py; status=$?
      control has 1 ^recovers
      is $status 1
    )sh"},

    // The first job's rank 1 fails before it joins, and its machine goes on to the second job. A limit: only
    // their names keep the jobs apart, so a job without one is refused.
    {.name = "jobs_of_one_name_share_ranks", .script = R"sh(
      export WORLD_SIZE=2 MASTER_ADDR=127.0.0.1
      rank() {
        RANK=$1 LABEL=$2 SENNIT_JOB_NAME=$3 timeout 10 "$python" -c 'import os, sennit; print(sennit.join().all_gather(os.environ["LABEL"]))'
      }
      trial() { rank 1 second $2 & logged rank 0 first $1; wait; has 0 'first.*second'; }
      trial one other
      trial "" ""; has + SENNIT_JOB_NAME
    )sh"},

    // Every machine has a spare. The second machine watches the root, and the third has no business there.
    {.name = "waiting_spares_leave_root_alone", .script = R"sh(
      source "$project/tests/providers/scenarios/site.sh"
      export NETLAB=${NETLAB:-lab}
      lab 3
      control switch nft "add counter bridge lab strays
        add rule bridge lab cut ip saddr $(netlab addr 2) ip daddr $(netlab addr 0) udp dport 7000 counter name strays"
      WANTED=3 STOP=stop machines 3 7000 60 -n 3 --spares 1 --begin -- elastic_rank >>"$log" 2>&1
      control await 40 3 'of 3: epoch 0'
      is_quiet() { local before=$(strays); sleep 3; ((before > 0 && $(strays) == before)); }
      must within 30 is_quiet
      touch stop
      for launcher in ${launchers[@]}; do must wait $launcher; done
      has 3 'finished in epoch 0'
    )sh"},
};
