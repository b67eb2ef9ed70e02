"""Flushes a version, and replaces rank 1. Then rank 2 exits for good before anybody has restored."""

import contextlib
import os
import signal

import sennit

job = sennit.join(survive=True)
checkpoint = sennit.Checkpoint(job, folder="night")
if job.epoch == 0:
    checkpoint.save(step=1)
    checkpoint.flush()
    with contextlib.suppress(sennit.PeerFailed):
        job.barrier()
        if job.rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    job.recover()
with contextlib.suppress(sennit.PeerFailed):
    job.barrier()
    if job.rank == 2:
        os._exit(0)
    job.barrier()
os.write(1, f"pid {job.rank} {os.getpid()}\nrecovers\n".encode())
if job.recover().has_left:
    os.write(1, b"left\n")
