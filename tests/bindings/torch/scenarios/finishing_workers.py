"""Rank 0 collects one result from each worker, in whatever order. A worker that has sent its result ends normally."""

import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group(sys.argv[1])
if dist.get_rank() == 0:
    print("results from", [dist.recv(torch.zeros(1)) for _ in range(dist.get_world_size() - 1)])
else:
    time.sleep(4 * (dist.get_rank() - 1))
    dist.send(torch.ones(1), 0)
