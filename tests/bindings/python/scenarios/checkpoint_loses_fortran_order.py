"""Updates a field, whose order is argv[1], through a flat view. If there is an argv[2], rank 1 is killed once, in
step 5."""

import os
import sys

import numpy as np

import sennit

order = sys.argv[1]
with sennit.join(survive=True) as job:
    checkpoint = sennit.Checkpoint(job)
    while True:
        try:
            state = checkpoint.restore() or {"step": 0, "field": np.zeros((3, 4), order=order)}
            flat = state["field"].ravel(order)
            while state["step"] < 10:
                if sys.argv[2:] and (job.rank, job.epoch, state["step"]) == (1, 0, 5):
                    os.kill(os.getpid(), 9)
                flat += job.world.all_reduce(np.ones(12))
                state["step"] += 1
                checkpoint.save(**state)
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
    if job.rank == 0:
        print("total", state["field"].sum())
