// What a rank's end means to the other ranks, and to its launcher.
#include "scenario/scenario.hpp"

namespace {

std::vector<std::string> languages_and_kinds() {
  std::vector<std::string> cases;
  for (const char* language : {"cpp ", "c ", "python "}) {
    for (const char* kind : {"plain", "surviving", "elastic", "teams"}) cases.push_back(std::string(language) + kind);
  }
  return cases;
}

const std::string kToldInTime = R"sh(
  told_in_time() {
    local seconds=$(awk '$1 == "leaves" { left = $2 } $1 == "told" && $2 > told { told = $2 }
                         END { if (left && told) printf "%.2f", told - left + 0.001 }' "$log")
    echo "told after $seconds s"
    holds "$seconds" '<=' 10
  }
)sh";

const char* const kReturnFromWith = R"sh(
      cat >rank.py <<'END'
import sys, threading, time, sennit
way = sys.argv[1]
def main():
    with sennit.join(survive=True) as job:
        region = job.register(bytearray(8)) if way in ("region", "barrier") else None
        if way == "thread":
            threading.Thread(target=time.sleep, args=(100,), daemon=True).start()
        if job.rank == 1:
            return 1
        job.barrier() if way == "barrier" else job.receive(sennit.ANY_PEER if way == "any_peer" else 1, 0, bytearray(8)).wait()
sys.exit(main())
END
      logged job 12 -n 2 -- "$python" rank.py $1
      is $? 1; has + PeerFailed
)sh";

}  // namespace

// A team of one is cut off, or pauses at a step, and another takes its place.
constexpr const char* kSuccessor = R"sh(
      cat >rank.py <<'END'
"""Teams of one save and flush steps in a shared folder, until `stop` exists."""
import os, signal, sys, time, sennit
job = sennit.join(survive=True, team_size=1)
say = lambda text: job.rank == 0 and os.write(1, f"team {job.team} {text}\n".encode())
checkpoint = sennit.Checkpoint(job, folder="night")
try:
    step = checkpoint.restore().get("step", 0)
    say(f"restored {step}")
    while not job.world.all_reduce(int(os.path.exists("stop"))):
        time.sleep(1)
        if job.team == 2 and os.environ["NETLAB"] == f"paused{step}":
            os.write(1, f"pid 2 {os.getpid()}\n".encode())
            os.kill(os.getpid(), signal.SIGSTOP)
        step += 1
        checkpoint.save(step=step)
        checkpoint.flush()
        say(f"flushed {step}")
    job.finish()
except sennit.Error as error:
    say(f"has {type(error).__name__}: {error}")
    sys.exit(1)
END
      start() {
        control netlab on $1 mount -t tmpfs tmpfs /var/tmp
        netlab on $1 sh -c 'echo $$ >$0; exec "$@"' launcher$1 "$sennit" run --name night -n 3 --nodes 3 --node-rank $2 \
          --root h0:7000 $3 -- "$python" "$tmp/rank.py" >>"$log" 2>&1 &
      }
      trial() {
        export NETLAB=$1
        log=$tmp/log-$1
        mkdir $1; cd $1
        lab 4
        for host in 0 1 2; do start $host $host --begin; done
        control await 60 1 'team 2 flushed 3|^pid 2'
        [[ $1 != cut ]] || control netlab cut 2
        [[ $1 != killed ]] || control netlab on 2 kill $(<launcher2)
        sleep 15
        start 3 2 ''
        [[ $1 != paused* ]] || { control await 60 1 'team 3 restored'; control netlab on 2 kill -CONT $(pid_of 2); }
        await 60 1 'team 3 (flushed|has [A-Z])'
        sleep 3; touch stop
        has + 'team 3 flushed'; has 0 'team 3 has [A-Z]'
      }
      control trial killed
      trial $1
    )sh";

static const sennit::test::Scenarios kTable{
    {.name = "ways_of_leaving", .cases = languages_and_kinds(), .script = kToldInTime + R"sh(
      kind=$2 ranks=4 others=3
      [[ $kind != elastic ]] || ranks=5
      [[ $kind != teams ]] || others=1
      case $1 in
        cpp) program=(leaving_rank) ways=(return throw exit _exit) ;;
        c) program=(leaving_rank_in_c) ways=(return open exit _exit) ;;
        python) program=("$python" "$here/leaving_rank.py") ways=(exit raise with _exit child) ;;
      esac
      trial() {
        local restarts=1
        [[ $kind != plain || $2 == before ]] || restarts=0   # It has no `finish`, after which none would be made.
        logged job 60 -n $ranks --restart $restarts -- "${program[@]}" $kind "$@"
        is $? "$([[ $2 == before ]] && echo 0 || echo $3)"
        has 1 ^leaves; has 4 '^finished with 7'; has 0 '^has '
        if [[ $2 == before ]]; then has $others ^told; told_in_time; else has 0 '^told|restarting'; fi
      }
      for way in "${ways[@]}"; do
        each trial "$way before 1" "$way after 1"
        [[ $way == raise || $way == with ]] || each trial "$way after 0"
      done
    )sh"},

    {.name = "return_1_gives_readers_bad_key", .cases = {"shm", "udp"}, .script = R"sh(
      trial() {
        logged job 40 -n 4 --restart 1 --providers $1 -- leaving_rank plain $2 before 1
        has 0 '^has '; has 4 '^finished with 7'
      }
      control trial $1 throw
      each trial "$1 "return{,,,,} "$1 slow_return"
    )sh"},

    {.name = "return_1_hangs_surviving_job", .cases = {"any_peer", "counter"}, .script = kToldInTime + R"sh(
      logged job 25 -n 3 --keep-going -- early_worker 3 $1
      is $? 3
      has 2 ^told; told_in_time
      must logged job 40 -n 3 -- early_worker 0 $1
      has 3 ^finished
    )sh"},

    {.name = "destructor_waits_for_ranks_that_compute", .script = R"sh(
      must logged job 40 -n 3 -- early_worker 0 computes
      has 3 ^finished
      is "$(grep -m 1 -E '^(has computed|finished)' "$log")" 'has computed*'
    )sh"},

    {.name = "destructor_swallows_failed_finish", .script = R"sh(
      trial() { logged job 40 -n 3 -- sh -c "dies_last $1; echo status \$?"; }
      trial; control has 3 '^status 0'
      trial killed; has 2 '^status 1$'; has 2 'could not finish'
    )sh"},

    // Only an owner that seems to have failed may cost a recovery, and only one.
    {.name = "closed_region_recovers_for_ever", .cases = {"shm", "udp"}, .script = R"sh(
      trial() { rm -f closed* answered*; must logged job 40 -n 2 --providers $1 -- stale_key $2 $3; has 1 "^bad_key in epoch $4"; }
      each "trial $1" {plain,survive}" "{"barrier 0","throws 1"} "plain computes 0" "survive computes 1"
    )sh"},

    // Only an exit bars the fences that follow a refused write.
    {.name = "revoked_write_bars_later_fences", .cases = {"plain", "survive"}, .script = R"sh(
      must logged job 30 -n 2 -- fence_after_recovery $1
    )sh"},

    // A lent region closes as an exit begins. A limit: before the library can know of it, only `allocate` is safe.
    {.name = "exit_serves_lent_memory", .cases = {"heap", "stack", "libc"}, .script = R"sh(
      must logged job 30 -n 2 -- dead_memory $1
    )sh"},

    // The destructor waits for a moment, or until the others have revoked the epoch.
    {.name = "waiting_destructor_gives_readers_bad_key",
     .cases = {"plain polls", "surviving waits", "surviving barrier"},
     .script = R"sh(
      logged job 40 -n 4 --restart 1 -- leaving_rank $1 $2 before 1
      has 0 '^has '; has 4 '^finished with 7'
    )sh"},

    {.name = "python_return_from_with_tells_nobody", .cases = {"receive", "barrier"}, .script = kReturnFromWith},
    {.name = "python_return_from_with_hangs_job",
     .cases = {"any_peer", "region", "thread"},
     .open = "rank 0 still waits",
     .script = kReturnFromWith},

    // Rank 1 is at the end of its `with` while rank 0 still needs it.
    {.name = "python_with_serves_until_finish", .cases = {"region", "request", "thread"}, .script = R"sh(
      cat >rank.py <<'END'
import sys, threading, time, sennit
way, word = sys.argv[1], bytearray(8)
with sennit.join(survive=True) as job:
    region = job.register(word) if way == "region" else None
    source = job.all_gather(region and region.remote)[1]
    if job.rank == 0:
        time.sleep(1)
        (job.read(1, source, word) if region else job.send(1, 0, word)).wait()
    elif way == "request":
        request = job.receive(0, 0, word)
    elif way == "thread":
        threading.Timer(0.5, lambda: job.receive(0, 0, word).wait()).start()
END
      must logged job 60 -n 2 -- "$python" rank.py $1
    )sh"},

    {.name = "first_to_throw_hides_error", .cases = {"data_lost", "invalid_argument"}, .script = R"sh(
      lab 6
      for run in {1..5}; do
        : >"$log"
        machines 6 $((7000 + run)) 60 --name errors$run -n 12 --keep-going -- shared_error $1 >>"$log" 2>&1
        control await 30 1 "^has $1"
        must await 12 "$([[ $1 == data_lost ]] && echo 10 || echo 12)" "^has $1"
      done
    )sh"},

    {.name = "python_multiprocessing_exit_fails_others", .script = R"sh(
      lab 4 wire
      control netlab loss 20
      cat >rank.py <<'END'
import multiprocessing, os, sys, sennit
def work():
    global job
    job = sennit.join()
    os.write(1, f"sum {job.world.all_reduce(1)}\n".encode())
child = multiprocessing.get_context("fork").Process(target=work)
child.start()
child.join()
sys.exit(child.exitcode)
END
      trial() {
        machines 4 $((7000 + $1)) 40 --name sum$1 -n 4 -- "$python" rank.py >>"$log" 2>&1
        wait "${launchers[@]}"
        has 4 '^sum 4'
      }
      for run in {1..10}; do together trial $run $((run + 10)); done
    )sh"},

    {.name = "other_teams_death_hides_failed_finish", .script = R"sh(
      trial() {
        logged job 60 -n 6 --keep-going -- sh -c "outlives_other_team $1; echo rank \$SENNIT_JOB_RANK status \$?"
        has 1 '^rank 0 status 1$'
      }
      control trial silent
      trial tells
    )sh"},

    {.name = "outsiders_death_hides_failed_finish", .cases = {"own", "job"}, .script = R"sh(
      trial() {
        rm -f done
        pair 60 -- sh -c "outlives_outsider $1 $2; echo rank \$SENNIT_JOB_RANK status \$?"
        control has 1 ^told
        has 1 '^rank 0 status 1$'
      }
      each "trial $1" request counter queue
    )sh"},

    // The third team's machine is cut off, or in the control killed, and a fresh one takes its place.
    {.name = "cut_off_team_ends_its_successor", .cases = {"cut", "paused3", "paused0"}, .script = kSuccessor},
};
