"""other_shapes.py BACKEND: in both all-to-alls, rank 0's tensors are 2 by 6, and rank 1's are 4 by 3."""

import os
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group(sys.argv[1])
rank = dist.get_rank()
own = (torch.arange(12) + 100 * rank).view(4 if rank else 2, -1)
blocks = [torch.zeros_like(own) for _ in range(2)]
if not torch.__version__.startswith("1."):  # Its gloo lacks this call.
    dist.all_to_all(blocks, [own, -own])
dist.all_to_all_single(whole := torch.zeros_like(own), own)
os.write(1, f"rank {rank} has {[each.tolist() for each in (*blocks, whole)]}\n".encode())
