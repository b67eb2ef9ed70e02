"""Rank 3 is killed while the others wait for it in three ways."""

import os
import signal
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
rank, pair, survivors = dist.get_rank(), dist.new_group([0, 3]), dist.new_group([0, 1, 2])
if rank in (0, 3):
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2), process_group=pair)
if rank == 3:
    for other in range(3):
        dist.recv(torch.ones(1), other)
    os.kill(os.getpid(), signal.SIGKILL)
try:
    dist.send(torch.ones(1), 3)
    if rank == 0:
        model(torch.ones(2)).sum().backward()
    else:
        dist.recv(torch.ones(1), 3 if rank == 1 else None)
except RuntimeError as error:
    sys.stdout.write(f"was told: {error!r}\n")
dist.barrier(survivors)
