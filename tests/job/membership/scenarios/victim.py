"""victim.py near|far. Rank 0 writes its process id to a file and sleeps, or all do that and then run barriers."""

import os
import sys
import time

import sennit

with sennit.join(survive=True) as job:
    while True:
        try:
            job.barrier()
            if job.epoch == 0 and (job.rank == 0 or sys.argv[1] == "far"):
                with open(f"new{job.rank}", "w") as file:
                    file.write(f"{os.getpid()}\n")
                os.rename(file.name, f"pid{job.rank}")
                while True:
                    time.sleep(0.05 if sys.argv[1] == "far" else 60)
                    job.barrier()
            job.finish()
            break
        except sennit.PeerFailed:
            job.recover()
os.write(1, b"finished\n")
