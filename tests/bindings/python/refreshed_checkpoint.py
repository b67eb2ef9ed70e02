"""Rank 1 is killed and restarted in a job without `survive`, whose other ranks call `refresh`."""

import os
import signal
import time

import sennit

with sennit.join() as job:
    checkpoint = sennit.Checkpoint(job)
    if job.epoch == 0:
        try:
            checkpoint.save(rank=job.rank)
            job.barrier()
            if job.rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            checkpoint.save(rank=None)
        except sennit.PeerFailed:
            while not job.refresh():
                time.sleep(0.05)
    assert checkpoint.restore() == {"rank": job.rank} and job.epoch == 1
    job.barrier()
    os.write(1, f"ok {job.rank} of {job.size}\n".encode())
