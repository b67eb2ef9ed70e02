"""Each step writes a new array of 1 MiB to the peer, and waits for it on a counter. The control waits for the
request."""

import os
import resource
import sys

import numpy as np

import sennit

job = sennit.join()
other, written = 1 - job.rank, job.counter()
region = job.register(np.zeros(1 << 17))
remote = job.all_gather(region.remote)[other]
for step in range(1, 1001):
    request = job.write(other, remote, np.full(1 << 17, float(step)), counter=written)
    written.wait(step)
    if sys.argv[1] == "request":
        request.wait()
job.barrier()
os.write(1, f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}\n".encode())
