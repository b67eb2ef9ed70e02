"""Calls with async_op=True, and then one barrier in place of a wait for each: `test_barrier_implies_wait` of torch's
gloo tests."""

import os
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group(sys.argv[1])
size, wrong_sums, wrong_lists = dist.get_world_size(), 0, 0
for _ in range(10):
    tensors = [torch.full((1000, 1000), float(i + 1)) for i in range(4)]
    gathered = [torch.zeros(1) for _ in range(size)]
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    works.append(dist.all_gather(gathered, torch.ones(1), async_op=True))
    dist.barrier()
    wrong_sums += sum(not bool((tensor == (i + 1) * size).all()) for i, tensor in reversed(list(enumerate(tensors))))
    wrong_lists += sum(gathered).item() != size
    for work in works:
        work.wait()
os.write(1, f"wrong {wrong_sums} of 40 sums, {wrong_lists} of 10 gathers\n".encode())
dist.barrier()
