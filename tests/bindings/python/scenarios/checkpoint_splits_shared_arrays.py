"""Descends for ten steps. The optimizer refers to the weights. argv[1]: "flat" saves each under its own name,
"nested" both in one value. If there is an argv[2], rank 1 is killed once, in step 5."""

import dataclasses
import os
import sys

import numpy as np

import sennit


@dataclasses.dataclass
class Optimizer:
    parameters: list


with sennit.join(survive=True) as job:
    checkpoint = sennit.Checkpoint(job)
    while True:
        try:
            saved = checkpoint.restore()
            state = saved.get("state", saved) or {
                "step": 0,
                "weights": (first := np.ones(4)),
                "optimizer": Optimizer([first]),
            }
            while state["step"] < 10:
                if sys.argv[2:] and (job.rank, job.epoch, state["step"]) == (1, 0, 5):
                    os.kill(os.getpid(), 9)
                state["optimizer"].parameters[0] -= job.world.all_reduce(state["weights"]) / 4
                state["step"] += 1
                checkpoint.save(**state) if sys.argv[1] == "flat" else checkpoint.save(state=state)
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
    if job.rank == 0:
        print("weight", state["weights"][0])
