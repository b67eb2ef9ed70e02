"""Rank 1 of three dies once. With an argument the job goes on without it, and otherwise waits for its replacement."""

import os
import sys

import numpy as np

import sennit

with sennit.join(survive=True) as job:
    if job.epoch == 0:
        if job.rank == 1:
            for other in (0, 2):
                job.receive(other, 3, bytearray()).wait()
            os._exit(1)
        unheeded = job.receive(job.rank, 2, np.empty(1))
        awaited = job.receive(job.rank, 1, np.empty(1))
        job.inject(1, 3, b"")
        try:
            awaited.wait()
        except sennit.PeerFailed as error:
            assert (error.code, error.rank) == ("revoked", 1), error
            recovery = job.recover(0 if sys.argv[1:] else None)
            assert recovery == ([1], [] if sys.argv[1:] else [1]), recovery
        try:
            unheeded.wait(0)
            raise AssertionError("a receive of the old epoch succeeded")
        except sennit.PeerFailed:
            pass
    assert job.all_gather(job.rank) == list(range(job.size))
    os.write(1, f"ok {job.rank} of {job.size}\n".encode())
