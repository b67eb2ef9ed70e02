"""rank.py KIND SIZE: saves one value, and restores it after a crash of rank 1."""

import collections
import dataclasses
import os
import signal
import sys

import numpy as np

import sennit


@dataclasses.dataclass
class Step:
    cost: int
    parent: object


kind, size = sys.argv[1], int(sys.argv[2])
if kind == "path":  # The best path of a search: each step refers to the one before.
    value = None
    for cost in range(size):
        value = Step(cost, value)
else:  # A histogram of measurements, of which some are missing.
    value = collections.Counter(np.array([1.0, 2.0] + [np.nan] * size).tolist())


def say(text):
    os.write(1, f"{text}\n".encode())


with sennit.join(survive=True) as job:
    checkpoint = sennit.Checkpoint(job)
    while True:
        try:
            if checkpoint.restore():
                say("restored")
                break
            try:
                checkpoint.save(value=value)
            except (TypeError, ValueError, RecursionError):
                say("refused by save")
                break
            if job.rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            job.barrier()
        except sennit.PeerFailed:
            job.recover()
        except ValueError as error:
            say(f"saved, but restore raised: {error}")
            break
