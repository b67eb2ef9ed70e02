"""An ordinary script under `sennit run`. It names no store, and makes a subgroup after a while."""

import datetime
import os
import resource
import sys
import time

import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")


def peak() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


before = peak()
print("joined", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.1)
try:
    dist.new_group([0, 1], timeout=datetime.timedelta(seconds=12))
    outcome = "returned"
except RuntimeError:
    outcome = "BLOCKED until its timeout"
if dist.get_rank() == 0:
    print(f"result: rank 0 grew by {peak() - before} MB, and new_group {outcome}", flush=True)
