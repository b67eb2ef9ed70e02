"""other_shapes.py ROWS: in an all-to-all, rank 0's blocks are 2 by 3, and rank 1's have so many rows."""

import os
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
os.write(1, b"joined\n")
block = torch.ones(6).view(int(sys.argv[1]) if dist.get_rank() else 2, -1)
dist.all_to_all([torch.zeros_like(block) for _ in range(2)], [block] * 2)
os.write(1, b"succeeded\n")
