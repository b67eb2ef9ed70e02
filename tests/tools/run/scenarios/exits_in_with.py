"""Rank 3 exits with 42, inside a `with` or without one, and then takes a moment. The others fail because of it."""

import contextlib
import sys
import time

import sennit

job = sennit.join()
try:
    with job if sys.argv[1] == "with" else contextlib.nullcontext():
        job.barrier()
        while job.rank != 3:
            job.barrier() if sys.argv[2] == "barrier" else job.receive(3, 0, bytearray(1)).wait()
        sys.exit(42)
except sennit.PeerFailed:
    sys.exit(1)
finally:
    time.sleep(0.3 * (job.rank == 3))
