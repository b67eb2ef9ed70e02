"""Rank 0 farms work out to ranks 1 to 3, of which 2 is slow. Any further ranks are done, and exit with 0."""

import sys
import time
from pathlib import Path

import sennit

job, word = sennit.join(), bytearray(1)
job.barrier()
Path("up").touch()
if job.rank >= 4:
    time.sleep(4)
    sys.exit(0)
while job.rank == 0:
    for worker in 1, 2, 3:
        job.send(worker, 1, word).wait()
    for _ in range(3):
        job.receive(sennit.ANY_PEER, 1, word).wait()
while True:
    job.receive(0, 1, word).wait()
    time.sleep(0.2 * (job.rank == 2))
    job.send(0, 1, word).wait()
