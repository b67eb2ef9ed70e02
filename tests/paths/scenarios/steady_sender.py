"""Rank 0 keeps sending to rank 2, and says how that ends. Then it tries once more."""

import os
import signal
import time

import sennit

job = sennit.join(timeout=30)
job.barrier()
if job.rank == 2:
    print(f"PID {os.getpid()}", flush=True)
for _ in range(2):
    try:
        while job.rank == 2:
            job.receive(0, 1, bytearray(8)).wait()
        while job.rank == 0:
            job.send(2, 1, b"hello").wait()
            time.sleep(0.01)
    except sennit.PeerFailed as error:
        print(f"ENDED {error.code}", flush=True)
signal.pause()
