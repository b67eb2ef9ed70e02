"""reversed_ranks.py first|second FILE: that default group numbers three ranks in reverse."""

import os
import sys

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

if sys.argv[1] == "second":
    dist.init_process_group("sennit")
    dist.destroy_process_group()
own = torch.tensor([2 - int(os.environ["RANK"])])
try:
    dist.init_process_group("sennit", f"file://{sys.argv[2]}", world_size=3, rank=own.item())
except RuntimeError as error:
    os.write(1, f"refused: {error}\n".encode())
else:
    dist.all_gather(gathered := [torch.zeros_like(own) for _ in range(3)], own)
    dist.broadcast(own, 0)
    os.write(1, f"gathered {torch.cat(gathered).tolist()}, and rank 0 gave {own.item()}\n".encode())
