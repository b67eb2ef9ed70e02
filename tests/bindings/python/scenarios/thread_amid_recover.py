"""Background threads send heartbeats and ignore errors, while the main thread goes through recoveries."""

import contextlib
import faulthandler
import os
import signal
import sys
import threading
import time

import sennit

STALL_SECONDS = 10  # The alarm kills a rank that has got no further for so long.

faulthandler.enable()
job = sennit.join(survive=True)
stopping, epochs = False, int(sys.argv[2])
turn = threading.Lock() if sys.argv[1] == "locked" else contextlib.nullcontext()


def beat():
    while not stopping:
        with contextlib.suppress(sennit.Error), turn:
            job.inject((job.rank + 1) % job.size, 8, b"alive")
        time.sleep(0)


threads = [threading.Thread(target=beat) for _ in range(4)]
for thread in threads:
    thread.start()
signal.alarm(STALL_SECONDS)
while job.epoch < epochs:
    try:
        job.barrier()
        if job.rank == 0:
            job.revoke()  # As a failure does.
        job.barrier()
    except sennit.PeerFailed:
        with turn:
            job.recover()
        signal.alarm(STALL_SECONDS)
stopping = True
for thread in threads:
    thread.join()
job.finish()
os.write(1, b"finished\n")
