// `sennit top` beside real jobs.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // The third of four machines sleeps in every step.
    {.name = "top_names_slow_machine", .cases = {"udp", "tcp"}, .cores = 2, .script = R"sh(
      lab 4 clean
      export SENNIT_PORT=20000-20099
      machines 4 7000 60 -n 8 --providers shm,$1 -- sh -c \
        'exec sennit night --steps 100000 --step-bytes 20KB --sleep-ms $(($(hostname | tr -d h) == 2 ? 200 : 0))'
      sees_all() { logged netlab on 1 sennit top --once --job 'my night'; (($(count '^my night: 8 ranks on 4 machines') == 1)); }
      source "$here/views.sh"; must after_start sees_all
      has 1 "The slowest machine is $(netlab addr 2)\.\$"
    )sh"},

    // One call wakes all ranks of a machine, and most of them then wait for the core.
    {.name = "top_sees_waits_on_one_core", .script = R"sh(
      lab 3 clean
      machines 3 7000 60 -n 48 -- taskset -c "$(taskset -cp $$ | grep -oE '[0-9]+$')" sh -c \
        'exec sennit night --steps 100000 --step-bytes 20KB --sleep-ms $(($(hostname | tr -d h) == 2 ? 20000 : 0))'
      sees_all() { logged netlab on 1 sennit top --once --job night; (($(count '^night: 48 ranks on 3 machines') == 1)); }
      source "$here/views.sh"; must after_start sees_all
      has 1 "^$(netlab addr 2) .* [0-4]?[0-9]% +[0-9]+%"
      has 2 "^($(netlab addr 0)|$(netlab addr 1)) .* ([89][0-9]|100)% +[0-9]+%"
      has 1 "The slowest machine is $(netlab addr 2)\.\$"
    )sh"},

    {.name = "top_serves_metrics_on_loopback", .script = R"sh(
      SENNIT_JOB_NAME=dusk job 60 -n 3 -- sennit night --survive --steps 100000 --step-bytes 20KB --sleep-ms 20 &
      fetch() { logged "$python" -c 'import urllib.request as web; print(web.urlopen("http://127.0.0.1:9464/metrics").read().decode())'; }
      are_up() { fetch && (($(count '^sennit_rank_up\{job="dusk",machine="[0-9.]+",rank="[012]".* 1$') == $1)); }
      within 30 sennit top --listen ' 9464' &
      must within 30 are_up 3
      is "$(ss -Hltn | awk '{ print $4 }')" 127.0.0.1:9464
      kill -STOP $(pgrep -n -f '^sennit night')
      must within 5 are_up 2
    )sh"},

    {.name = "second_top_calls_ranks_silent", .script = R"sh(
      lab 3 clean
      machines 3 7000 90 -n 6 -- sh -c \
        'exec sennit night --steps 100000 --step-bytes 20KB --sleep-ms $(($(hostname | tr -d h) == 1 ? 2000 : 0))'
      is_right() {
        logged netlab on $1 sennit top --once --job night
        has 1 "6 ranks on 3 machines. The slowest machine is $(netlab addr 1)\.\$"; has 0 silent
      }
      is_right_alone() { (is_right 2); }
      control within 30 is_right_alone
      netlab on 0 sennit top --job night >views &
      control await 30 3 ^night views
      together is_right 1 2
      has 0 silent views
      netlab on 0 sennit top --listen 9464 &
      sleep 3
      for _ in 1 2 3; do
        (sleep 3; netlab on 0 bash -c 'exec 3<>/dev/tcp/127.0.0.1/9464; printf "GET /metrics HTTP/1.0\r\n\r\n" >&3; cat <&3') >>metrics &
        is_right 2
        wait $!
      done
      has 18 '^sennit_rank_up' metrics; has 0 '^sennit_rank_up.* 0$' metrics
    )sh"},

    // The job waits for the third machine's rank, which is stopped while the view runs.
    {.name = "top_forgets_stopped_machine", .script = R"sh(
      cat >rank.py <<'END'
import os, time, sennit
job = sennit.join()
os.write(1, f"pid {job.rank} {os.getpid()}\n".encode())
while True:
    time.sleep(0.1 * (job.rank == 2))
    job.barrier()
END
      lab 3
      SENNIT_PEER_TIMEOUT=5min machines 3 7000 0 -n 3 -- "$python" rank.py >>"$log" 2>&1
      control await 30 3 ^pid
      watch() { netlab on 0 timeout $1s sennit top --job night $(pid_of 0) | grep ^night >views; }
      watch 15
      control has + "slowest machine is $(netlab addr 2)" views; control has 0 '2 machines' views
      (sleep 3; netlab on 2 kill -STOP $(pid_of 2)) &
      watch 35
      tail -n +5 views >later
      has + '3 machines' later; has 0 '2 machines' later
    )sh"},

    {.name = "top_shows_only_one_team", .script = R"sh(
      lab 3 clean
      machines 3 7000 60 -n 6 --begin -- stepping_teams
      sees_all() { logged netlab on 0 sennit top --once --job farm; (($(count '^farm: 6 ranks on 3 machines') == 1)); }
      source "$here/views.sh"; must after_start sees_all
      has 1 "The slowest machine is $(netlab addr 2)\.\$"
      has 2 "%  $(netlab addr 2)\$"
    )sh"},

    {.name = "top_blames_unneeded_rank", .script = R"sh(
      source "$here/views.sh"
      view_of 3 3 beside_sleeper named
      has 1 'No machine stands out'
    )sh"},

    {.name = "top_is_misled_by_standing_receive", .script = R"sh(
      source "$here/views.sh"
      view_of 3 3 beside_sleeper any
      has 1 'No machine stands out'
    )sh"},

    // The second rank reads most calls late, and has nothing to do.
    {.name = "top_blames_resting_rank", .script = R"sh(
      source "$here/views.sh"
      view_of 3 3 beside_sleeper named
      rank=$(netlab on 1 pgrep -x beside_sleeper)
      netlab on 1 sh -c "while kill -STOP $rank; do sleep 0.1; kill -CONT $rank; sleep 0.02; done" &
      control within 30 sees '3 ranks on 3 machines'; control kill -0 $!
      has 1 'No machine stands out'
    )sh"},

    // The third machine computes, while the others wait for it in that call.
    {.name = "top_is_blind_in_recover_and_finish", .cases = {"barrier", "finish", "recover"}, .script = R"sh(
      cat >rank.py <<'END'
import contextlib, os, sys, time, sennit
job = sennit.join(survive=True)
with contextlib.suppress(sennit.PeerFailed):
    job.barrier()
    if sys.argv[1] == "recover":
        job.revoke()
os.write(1, b"ready\n")
if job.rank in (4, 5):
    time.sleep(1000)
getattr(job, sys.argv[1])()
END
      source "$here/views.sh"
      lab 4 clean
      machines 4 7000 0 -n 8 -- "$python" rank.py $1 >>said
      control await 60 8 ready said
      must after_start sees '8 ranks on 4 machines'
      has 1 "The slowest machine is $(netlab addr 2)\.\$"
    )sh"},

    {.name = "many_tops_call_ranks_silent", .script = R"sh(
      source "$here/views.sh"
      view_of 3 3 beside_sleeper named
      is_whole() { must sees '3 ranks on 3 machines'; has 0 silent; }
      together is_whole {1..12}
    )sh"},

    // The view begins while only the first machine's ranks have started.
    {.name = "top_finds_job_that_was_joining", .cores = 2, .script = R"sh(
      lab 6 clean
      machines 6 7000 120 -n 96 -- sh -c \
        'until [ $(hostname) = h0 -o -e go ]; do sleep 0.5; done; exec sennit night --step-bytes 20KB --sleep-ms 100000'
      within 30 netlab on 0 sennit top --job night >$log &
      control await 30 3 '^night: .* on 1 machines'
      touch go
      must await 30 1 '^night: 96 ranks on 6 machines'
    )sh"},

    // The job goes on by other paths. Then a rank behind the fault is stopped, and only that one is silent.
    {.name = "top_calls_rerouted_rank_silent", .cases = {"adapter", "own_adapter", "detour"}, .script = R"sh(
      adapter() { netlab unplug 1 0; }; own_adapter() { netlab unplug 0 0; }; detour() { netlab cut 0 1; }
      RAILS=2 lab 3 clean
      [ $1 = detour ] || export SENNIT_INTERFACE=eth0,eth1
      SENNIT_PEER_TIMEOUT=1min machines 3 7000 120 -n 6 -- sennit night --steps 100000 --step-bytes 20KB --sleep-ms 20
      within 30 netlab on 0 sennit top --listen 9464 &
      are_up() {
        logged netlab on 0 bash -c 'exec 3<>/dev/tcp/127.0.0.1/9464; printf "GET /metrics HTTP/1.0

" >&3; cat <&3'
        (($(count '^sennit_rank_up') == 6 && $(count '^sennit_rank_up.* 1$') == $1))
      }
      control within 30 are_up 6
      sleep 2
      control $1
      sleep 5
      for _ in {1..10}; do must are_up 6; sleep 0.5; done
      source "$here/views.sh"; must within 15 sees '6 ranks on 3 machines'; has 0 silent
      netlab on 1 kill -STOP $(netlab on 1 pgrep -n -f '^sennit night')
      sleep 2
      must within 10 are_up 5
    )sh"},

    {.name = "top_says_what_is_wrong", .script = R"sh(
      logged sennit top; has 1 'no rank of yours runs on this machine'
      logged sennit top $$; has 1 'has no Sennit domain open'
      job 60 -n 2 -- sennit night --steps 100000 --step-bytes 20KB --sleep-ms 20 &
      refuses_place() { logged sennit top --listen nowhere; (($(count 'takes a port, such as 9464') == 1)); }
      must within 30 refuses_place
    )sh"},
};
