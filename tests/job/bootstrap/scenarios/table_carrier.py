"""Rank 0 comes last, takes the address table and is killed while it passes it on to rank 1, which is paused for 1.5 s.

rank.py during       as above
rank.py before       the control: rank 0 comes first and is killed while it waits, and rank 1 comes afterwards
"""

import os
import signal
import subprocess
import sys
import threading
import time

import sennit

rank, during = int(os.environ["SENNIT_JOB_RANK"]), sys.argv[1] == "during"
start = float(sys.argv[2])


def until(seconds):
    time.sleep(max(0, start + seconds - time.time()))


if rank == 0:
    until(3.5 if during else 2)
    threading.Thread(target=lambda: (until(4), os.kill(os.getpid(), signal.SIGKILL))).start()
elif during:
    pause = f"sleep {start + 3 - time.time()}; kill -STOP {os.getpid()}; sleep 1.5; kill -CONT {os.getpid()}"
    subprocess.Popen(pause, shell=True)
else:
    until(4.5)
try:
    sennit.join(timeout=30).barrier()
    outcome = "success"
except sennit.Error as error:
    outcome = error.code
print(f"rank {rank} got {outcome} {time.time() - start - 4:.1f} s after rank 0 was killed", flush=True)
os._exit(0)
