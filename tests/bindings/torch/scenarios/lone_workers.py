"""Rank 1 ends normally. Then rank 0 waits for any rank, for longer than the peer timeout, until rank 2 sends."""

import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
way = sys.argv[1]  # How rank 0 has heard from rank 1: by a `recv` from any rank or a named one, or never.
tensor = torch.zeros(1)
if dist.get_rank() == 0:
    if way != "silent":
        dist.recv(tensor, None if way == "any" else 1)
    time.sleep(2)
    print("waits", flush=True)
    print("a result from rank", dist.recv(tensor))
elif dist.get_rank() == 2:
    time.sleep(13)
    dist.send(tensor, 0)
elif way != "silent":
    dist.send(tensor, 0)
