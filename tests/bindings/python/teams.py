"""Two teams of two, and a spare. The last rank of team 1 leaves, the spare replaces it, and team 0 only hears of it."""

import os
import sys
import time

import numpy as np

import sennit

slot = int(os.environ["SENNIT_JOB_RANK"])
with sennit.join(survive=True, first_size=4, team_size=2) as job:
    assert job.size == 2 and [team.number for team in job.teams()] == [0, 1]
    if slot in (2, 3):
        if slot == 3:
            job.give_notice()
        assert job.should_resize() and job.leaving == [1]
        job.resize()
        recovery = job.recover()
        if recovery.has_left:
            assert slot == 3
            sys.exit(0)
        assert recovery == ([1], [1])
    if job.team == 0:
        stopped, running = job.next_team_event(60), job.next_team_event(60)
        assert stopped and stopped[:3] == (1, 0, False) and len(stopped.peers) == 1
        assert running == job.teams()[1] and running[:3] == (1, 1, True) and job.next_team_event() is None
    assert (job.team, job.rank, job.epoch) == ({4: (1, 1, 1)}.get(slot) or (slot // 2, slot % 2, slot // 2))
    assert job.world.all_reduce(job.team + 1) == 2 * (job.team + 1)

    # Each rank adds to a number of its counterpart in the other team.
    other, number, key = job.teams()[1 - job.team].peers[job.rank], np.zeros(1, np.int64), np.zeros(1, np.uint64)
    with job.register(number) as region:
        receive = job.wide.receive(other, 1, key)
        job.wide.send(other, 1, np.array([region.remote.key], np.uint64)).wait()
        receive.wait()
        job.wide.fetch_add(other, sennit.RemoteAddress(int(key[0])), 5).wait()
        while number[0] != 5:
            time.sleep(0.01)
        job.finish()
    sys.stdout.write(f"ok {2 * job.team + job.rank} of 4\n")
