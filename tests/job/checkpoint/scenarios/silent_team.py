"""silent_team.py FOLDER WORD...: team 0 times its first flush.

With "pause" a rank of team 1 has stopped, and with "crash" one of team 0 dies 1 s into the flush.
"""

import os
import signal
import sys
import threading
import time

from meeting import meet

import sennit

folder, *words = sys.argv[1:]
job = sennit.join(survive=True, team_size=2)
checkpoint = sennit.Checkpoint(job, folder=folder)
checkpoint.restore()
os.write(1, f"pid {os.environ['SENNIT_JOB_RANK']} {os.getpid()}\n".encode())
meet("restored", 4)
if "pause" in words and (job.team, job.rank) == (1, 0):
    os.kill(os.getpid(), signal.SIGSTOP)
if job.team == 0:
    time.sleep(0.5)
    job.barrier()
    dies = "crash" in words and job.rank == 1
    if dies:
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGKILL)).start()
    began = time.monotonic()
    try:
        if "save" in words:
            checkpoint.save(step=1)
        checkpoint.flush()
        if not dies:
            job.barrier()
        if job.rank == 0:
            os.write(1, f"flushed after {time.monotonic() - began:.2f}\n".encode())
    except sennit.PeerFailed:
        os.write(1, f"told after {time.monotonic() - began - 1:.2f}\n".encode())
signal.pause()
