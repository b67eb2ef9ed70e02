"""Rank 1 sends numbered messages. Worker threads of rank 0, each with a buffer of its own, poll for them as
docs/api.md says."""

import collections
import random
import signal
import sys
import threading
import time

import numpy as np

import sennit

COUNT, WORKERS, TAG = 30000, int(sys.argv[1]), 1
STALL_SECONDS = 10  # The alarm kills a rank that has got no further for so long.
job = sennit.join()
got, stopping = [], False


def work():
    buffer = np.zeros(4, np.int64)
    while not stopping:
        request = job.receive(1, TAG, buffer)
        try:
            request.wait(0.0005)
            got.append(int(buffer[0]))
        except sennit.TimedOut:
            time.sleep(0.0005)  # Other work.


if job.rank == 1:
    for first in range(0, COUNT, 10):
        signal.alarm(STALL_SECONDS)
        for send in [job.send(0, TAG, np.full(4, first + i)) for i in range(10)]:
            send.wait()
        time.sleep(random.random() * 0.004)
    job.barrier()
else:
    threads = [threading.Thread(target=work) for _ in range(WORKERS)]
    for thread in threads:
        thread.start()
    job.barrier()
    signal.alarm(STALL_SECONDS)
    time.sleep(1)
    stopping = True
    for thread in threads:
        thread.join()
    times = collections.Counter(got)
    print(
        f"all {COUNT} sends succeeded; {COUNT - len(times)} were never received, and {len(got) - len(times)} came again"
    )
job.barrier()
