"""Rank 3 stops as an all-to-all begins. With "two", rank 2 is late for the call, and stops too, 8 s later."""

import os
import signal
import sys
import time

import numpy as np

import sennit

job = sennit.join()
job.barrier()
began = time.monotonic()
if job.rank == 2 and sys.argv[1] == "two":
    time.sleep(8)
if job.rank == 3 or job.rank == 2 and sys.argv[1] == "two":
    os.system(f"(sleep {12 if job.rank == 2 else 20}; kill -KILL {os.getpid()}) >/dev/null 2>&1 &")
    os.kill(os.getpid(), signal.SIGSTOP)
try:
    job.world.all_to_all(np.zeros(1 << 20))
except sennit.PeerFailed as error:
    if job.rank == 0:
        print(f"rank 0 learned after {time.monotonic() - began:.1f} s that rank {error.rank} had failed", flush=True)
os._exit(0)
