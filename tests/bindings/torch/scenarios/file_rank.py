"""An ordinary script whose ranks meet through a file."""

import datetime
import sys
import time

import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group(
    "sennit",
    init_method=f"file://{sys.argv[2]}",
    rank=int(sys.argv[1]),
    world_size=2,
    timeout=datetime.timedelta(seconds=30),
)
print("joined", flush=True)
time.sleep(6)
dist.barrier()
