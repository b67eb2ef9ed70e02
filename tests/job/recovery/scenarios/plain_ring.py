"""Ranks without `survive` pass each step's number on, add it up, and save. The argument says how they pass it."""

import os
import sys
import time

import numpy as np

import sennit

story = sys.argv[1]
job = sennit.join()
checkpoint = sennit.Checkpoint(job)
after, before = (job.rank + 1) % job.size, (job.rank - 1) % job.size


def meet_fault(step: int) -> None:
    if story != "outage":
        if job.rank == 1 and (os.environ["SENNIT_JOB_RESTARTS"], step) in (("0", 5), ("1", 7)):
            os.kill(os.getpid(), 9)
    elif step == 5:
        os.write(1, b"halfway\n")
        while not os.path.exists("go"):
            time.sleep(0.05)


def exchange(step: int) -> int:
    got = np.array([step])
    if story in ("halo", "outage"):
        sent = job.send(after, 1, np.array([step]))
        meet_fault(step)
        job.barrier()
        job.receive(before, 1, got).wait()
        sent.wait()
    else:
        meet_fault(step)
        if job.rank != 0:
            job.receive(sennit.ANY_PEER if story == "any" else before, 1, got).wait()
        if after != 0:
            job.send(after, 1, got).wait()
    return int(got[0])


while True:
    try:
        state = checkpoint.restore() or {"step": 0, "total": 0}
        while state["step"] < 10:
            state = {"step": state["step"] + 1, "total": state["total"] + exchange(state["step"])}
            checkpoint.save(**state)
        job.barrier()
        break
    except sennit.PeerFailed:
        job.recover()
os.write(1, f"rank {job.rank} has total {state['total']}\n".encode())
