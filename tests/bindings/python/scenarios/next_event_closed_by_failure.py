"""The tutorial's loop, which also logs the peers' events in each step. Rank 1 is killed once."""

import os
import signal
import sys
import time

import sennit

job = sennit.join(survive=True)
while True:
    try:
        for step in range(10):
            job.barrier()
            if job.epoch == 0 and job.rank == 1 and step == 5:
                os.kill(os.getpid(), signal.SIGKILL)
            time.sleep(1 if job.epoch == 0 and step == 5 else 0)  # It computes.
            while sys.argv[1] == "events" and (event := job.next_event()):
                print(event, file=sys.stderr)
        job.finish()
        break
    except sennit.PeerFailed:
        job.recover()
os.write(1, f"rank {job.rank} finished after {os.environ['SENNIT_JOB_RESTARTS']} restarts\n".encode())
