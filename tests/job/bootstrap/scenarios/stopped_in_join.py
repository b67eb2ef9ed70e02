"""Rank 2 stops as it waits in `join`, and rank 1 comes late. Rank 1 then sends to rank 0. Neither of them needs
rank 2."""

import os
import signal
import sys
import threading
import time

import sennit

rank = int(os.environ["SENNIT_JOB_RANK"])
if rank == 2 and sys.argv[1] == "stop":
    threading.Timer(3, os.kill, (os.getpid(), signal.SIGSTOP)).start()
if rank == 1:
    time.sleep(6)
job = sennit.join(timeout=40)
if rank == 0:
    job.receive(1, 1, bytearray(1)).wait()
if rank == 1:
    job.send(0, 1, b"x").wait()
    os.write(1, b"delivered\n")
