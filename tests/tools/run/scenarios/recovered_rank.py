"""Rank 1 crashes, and the job goes on. With "slow", rank 4 joins late. With "stuck", rank 0 freezes."""

import os
import signal
import sys
import time
from pathlib import Path

import sennit

mode, launched_as = sys.argv[1], int(os.environ["SENNIT_JOB_RANK"])
late = Path("late-in-" + mode)
while mode == "slow" and launched_as == 4 and not late.exists():
    time.sleep(0.1)
job = sennit.join(survive=True)
if launched_as == 1:
    job.barrier()
    os.kill(os.getpid(), signal.SIGKILL)
while True:
    try:
        for step in range(80):
            job.barrier()
            time.sleep(0.1)
            if step == 60:
                late.touch()
            if mode == "stuck" and step == 20 and launched_as == 0:
                os.kill(os.getpid(), signal.SIGSTOP)
        job.finish()
        break
    except sennit.PeerFailed:
        job.recover(wait_for_replacements=2)
os.write(1, b"finished\n")
