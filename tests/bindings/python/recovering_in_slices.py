"""`recover` with a short timeout, called until it returns, is one recovery: it begins no second, and it shrinks in
time."""

import contextlib
import os
import sys
import time

import sennit

job = sennit.join(survive=True)
late = sys.argv[1] == "late"
if late and job.rank == 1:
    with contextlib.suppress(sennit.TimedOut):
        job.recover(timeout=0)
    time.sleep(1.5)  # Rank 0 enters the new epoch meanwhile, and waits there.
elif job.rank == 2:
    os._exit(1)
while True:
    with contextlib.suppress(sennit.TimedOut):
        job.recover(wait_for_replacements=1, timeout=0.2)
        break
job.barrier()
assert job.epoch == 1
job.finish()
print(f"ok {job.rank} of {job.size}\n", end="")  # In one write, since the ranks share their output.
