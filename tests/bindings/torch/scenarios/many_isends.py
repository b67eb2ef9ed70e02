"""many_isends.py COUNT: rank 1 begins to receive once so many sends are pending."""

import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

COUNT = int(sys.argv[1])
posted = Path(f"posted.{COUNT}")
dist.init_process_group("sennit")
if dist.get_rank() == 0:
    works = [dist.isend(torch.tensor([number]), 1) for number in range(COUNT)]
    posted.touch()
    for work in works:
        work.wait()
else:
    while not posted.exists():
        time.sleep(0.01)
    tensor = torch.tensor([0])
    for number in range(COUNT):
        dist.recv(tensor, 0)
        assert tensor.item() == number
    print("all arrived")
dist.barrier()
