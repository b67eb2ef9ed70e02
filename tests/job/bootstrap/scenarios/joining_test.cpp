// Faults while a job is being joined.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // Under mpirun the kernel picks the bootstrap server's port. Each host gets only 100 ports to pick from, so that 4
    // machines meet the coincidence as often as some 850 do with the usual 28,232.
    {.name = "contact_point_talks_to_application", .script = R"sh(
      lab 4
      for host in 0 1 2 3; do control netlab on $host sysctl -qw net.ipv4.ip_local_port_range="40000 40099"; done
      for ((run = 1; run <= 40 && SECONDS < 200; run++)); do
        SLOTS=8 logged timeout 60 "$netlab" mpirun -n 32 -x SENNIT_KEY env -u SENNIT_JOB_NAME "$programs/tag_zero_ring"
        has 0 'FOREIGN|FAILED'; has + 'has finished'
      done
    )sh"},

    // Machine 1 is cut off for 2 s just as the last ranks arrive, and rank 0 crashes meanwhile and is restarted.
    {.name = "crash_during_join_stalls_recovery", .script = R"sh(
      lab 3
      launch() { netlab on $1 sennit run -n 6 --nodes 3 --node-rank $1 --root h0:7000 --restart 1 -- one_barrier &>>$log & }
      launch 0; launch 1
      control await 20 4 ^pid
      sleep 2
      netlab cut 1
      launch 2
      control await 4 3 joined
      netlab on 0 kill -KILL $(pid_of 0)
      sleep 1
      netlab heal
      await 45 6 finished; has 6 finished
    )sh"},

    // Three machines. The third's rank is stopped in `join`, after it was admitted. Rank 0 must still answer rank 1.
    // With equal timeouts, rank 1 would give up rank 0 just as that gives up rank 2, and either might come first.
    {.name = "fixed_port_silences_healthy_rank", .cases = {"0 stop", "9001 none", "9002 stop"}, .script = R"sh(
      timeouts=(8500ms 5500ms 8500ms)
      lab 3
      for host in 0 1 2; do
        SENNIT_PORT=$1 SENNIT_PEER_TIMEOUT=${timeouts[host]} netlab on $host timeout 30 \
          sennit run -n 3 --nodes 3 --node-rank $host --root h0:7000 -- "$python" "$here/stopped_in_join.py" $2 &>>$log &
      done
      must await 30 1 ^delivered
    )sh"},

    // All 2,000 machines would retry together, so each sends a silent server about 30 packets. In a small job it is
    // 180.
    {.name = "large_job_spares_silent_server", .script = R"sh(
      lab 2
      netlab on 1 sennit run -n 16000 --nodes 2000 --node-rank 1 --root h0:7000 -- one_barrier &>>$log &
      packets=$(netlab on 0 timeout 100 "$python" "$here/silent_server.py" 7000 4)
      echo "$packets packets"
      holds "$packets" '<=' 70
    )sh"},

    // A relay leaves as soon as it has the table, before its neighbours have. Here it is killed, so no table follows.
    {.name = "ranks_of_large_job_stay_away_from_root", .script = R"sh(
      lab 2
      run() { netlab on $1 sennit run -n 65536 --nodes 8192 --node-rank $1 --root h0:7000 --keep-going -- "${@:2}"; }
      packets_at_root() { netlab on 0 awk '/^Udp: [0-9]/ { print $2 }' /proc/net/snmp; }
      run 0 sleep 100 &>>$log &
      SENNIT_LOG=info run 1 sh -c 'if [ $SENNIT_JOB_RANK = 8 ]; then echo $$ >relay; else
        until [ -e go ]; do sleep 0.1; done; fi; exec one_barrier' &>>$log &
      control await 60 1 'other ranks to report.*rank 8 of'; touch go
      control await 60 7 'other ranks to report.*rank (9|1.) of'
      control netlab on 1 kill -KILL $(<relay)
      sleep 2; before=$(packets_at_root); sleep 6
      holds $(($(packets_at_root) - before)) '<' 14
      called() { (($(packets_at_root) - before >= 14)); }
      must within 40 called
    )sh"},

    // Joining between this version and 0.3 must say `version_mismatch`, in both directions.
    {.name = "join_hides_version_mismatch", .script = R"sh(
      "$python" "$here/older_version.py" serve 7000 >>"$log" &
      control await 60 1 ^listening  # Otherwise the launcher may take that port for its machine.
      is "$(job 20 -n 2 --nodes 2 --node-rank 1 --root 127.0.0.1:7000 -- sennit night |& head -n 1)" '*wire version*'
      job 20 -n 2 --nodes 2 --node-rank 0 --root 127.0.0.1:7001 -- sleep 20 &
      is "$("$python" "$here/older_version.py" join 7001)" "a refusal"
    )sh"},

    // A surviving job whose machines use two adapters must join as quickly as any other.
    {.name = "several_adapters_delay_join", .cases = {"eth0 1", "eth0,eth1 0", "eth0,eth1 1"}, .script = R"sh(
      RAILS=2 lab 2
      holds "$(SENNIT_LOG=off SENNIT_INTERFACE=$1 machines 2 7000 60 -n 4 -- timed_join $2 | largest)" '<' 5
    )sh"},

    // A rank that depends on a dead one must get an error within 10 s, also while the job is being joined.
    {.name = "table_carrier_dies", .cases = {"before", "during"}, .script = R"sh(
      pair 60 -- "$python" "$here/table_carrier.py" $1 $(date +%s.%N)
      holds "$(awk '/^rank 1 got/ { print $5 }' $log)" '<=' 11
    )sh"},
};
