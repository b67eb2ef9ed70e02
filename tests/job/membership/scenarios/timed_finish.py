"""rank.py STOPPED. That rank stops. The others time their `finish`, and then shrink the job and finish it."""

import os
import signal
import sys
import time

import sennit

with sennit.join(survive=True) as job:
    job.barrier()
    if job.rank == int(sys.argv[1]):
        os.write(1, f"stopped {os.getpid()}\n".encode())
        os.kill(os.getpid(), signal.SIGSTOP)
    began = time.monotonic()
    try:
        job.finish()
    except sennit.PeerFailed:
        os.write(1, f"failed {time.monotonic() - began:.2f}\n".encode())
        job.recover(wait_for_replacements=0)
        job.finish()
        os.write(1, b"finished\n")
