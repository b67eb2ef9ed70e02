// Recovery in a job without `survive`.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "repeated_recover_reports_nobody", .script = R"sh(
      must logged job 120 -n 3 --restart 99 -- starved_recovery late
      has 0 WRONG
    )sh"},

    {.name = "recover_spins_after_lack_of_memory", .open = "the job never goes on", .script = R"sh(
      trial() { SENNIT_LOG=off logged job $2 -n 3 --restart 999 -- starved_recovery $1 && has 0 WRONG; }
      control trial fed 100
      limit=$((SECONDS * 5 + 60))
      for _ in {1..6}; do must trial starved $limit; done  # Now and then the failing allocations miss the bug.
    )sh"},

    // One rank has an exception inside a save, or while its region is read. It dies of that, or lives on.
    {.name = "failed_call_kills_plain_job", .script = R"sh(
      ranks() { logged job 8 -n 4 --restart 1 --grace 1 -- plain_saver "$@"; }
      trial() { ranks "$@"; has 4 'finished at step 6 in epoch [12]$'; }
      control trial kill
      each trial on_wait memory region lives stale {kill,on_wait,memory,region}" refresh"
      ranks stops
      is $? 1
      has 1 ^stopped
      for rank in 0 1 3; do has + "rank $rank ends: rank 2 has ended, so the job cannot recover"; done
    )sh"},

    // The rank that has failed a save, or has lost a region to an exception, lives on. The others loop on `refresh`.
    {.name = "loop_on_refresh_is_refused", .cases = {"lives", "stale"}, .script = R"sh(
      logged job 12 -n 4 --restart 1 --grace 1 -- plain_saver $1
      control has 4 'finished at step 6'
      logged job 30 -n 4 --grace 1 -- plain_saver $1 refresh
      is $? 1
      has + 'ends: .*call .recover. in place of a loop on .refresh.'
    )sh"},

    // The binding takes completions within `refresh`, and one comes amid the loop.
    {.name = "loop_on_refresh_is_refused_in_python", .script = R"sh(
      cat >rank.py <<'END'
import time, sennit
job = sennit.join()
group = job.world.split(0)
if job.rank == 1:
    group.abort()
    time.sleep(1)
    job.inject(0, 1, b"late")
    job.barrier()
arrival = job.receive(1, 1, bytearray(4))
try:
    group.barrier()
except sennit.PeerFailed:
    while not job.refresh():
        time.sleep(0.01)
END
      logged job 40 -n 2 --grace 1 -- "$python" rank.py
      is $? 1
      has 1 'TimedOut: .*call .recover. in place of a loop on .refresh.'
    )sh"},

    {.name = "pool_goes_on_after_closed_region", .cases = {"same_thread", "own_thread"}, .script = R"sh(
      SENNIT_PEER_TIMEOUT=3s must logged job 20 -n 2 -- idle_master $1
      has 2 'finished in epoch 0'
    )sh"},

    {.name = "python_recovers_without_survive", .cases = {"1", "3"}, .script = R"sh(
      cat >rank.py <<'END'
import os, sennit
job = sennit.join()
lost = []
while True:
    try:
        if job.epoch < 20 and job.rank == job.epoch % job.size:
            job.recover()
            continue
        if job.epoch == 20 and job.rank == 1:
            os._exit(1)
        assert job.all_gather(job.epoch) == [job.epoch] * job.size
        break
    except sennit.PeerFailed:
        lost += job.recover().lost
os.write(1, f"epoch {job.epoch} lost {lost}\n".encode())
END
      logged job 60 -n $1 --restart 1 -- "$python" rank.py
      has $1 "^epoch $((20 + 2 * ($1 > 1))) "
      has $(($1 - 1)) 'lost \[1\]'
    )sh"},

    // Rank 1 dies twice, while the others have messages on their way, or wait for a live rank or for any.
    {.name = "nothing_crosses_plain_recovery", .cases = {"shm", "udp"}, .script = R"sh(
      trial() { logged job 60 -n 4 --restart 2 --providers $1 -- "$python" "$here/plain_ring.py" $2; has 4 'total 45$'; }
      each trial "$1 "{halo,pipeline,any}
    )sh"},

    // The server's machine is cut off for 25 s, and nobody is killed.
    {.name = "plain_recovery_outwaits_silent_server", .script = R"sh(
      lab 3 clean
      machines 3 7000 100 -n 3 -- "$python" "$here/plain_ring.py" outage >>"$log" 2>&1
      control await 30 3 halfway
      netlab cut 0; touch go; sleep 25; netlab heal
      wait "${launchers[@]}"
      has 3 'total 45$'
    )sh"},

    {.name = "revoked_group_of_one_gives_no_wrong_answer", .script = R"sh(
      logged job 60 -n 2 -- lone_group
      has 2 ^right
    )sh"},
};
