"""Two ranks pass a 1 MiB array back and forth, as pingpong.cpp does. Rank 0 prints GB/s."""

import sys
import time

import numpy as np

import sennit


def pass_around(job, array, rounds):
    other = 1 - job.rank
    for turn in range(2 * rounds):
        if turn % 2 == job.rank:
            job.send(other, 0, array).wait()
        else:
            job.receive(other, 0, array).wait()


with sennit.join() as joined:
    data, count = np.ones(1 << 20, np.uint8), int(sys.argv[1])
    pass_around(joined, data, count // 10)
    start = time.perf_counter()
    pass_around(joined, data, count)
    if joined.rank == 0:
        print(2 * count * data.nbytes / (time.perf_counter() - start) / 1e9)
