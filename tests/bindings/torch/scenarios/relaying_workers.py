"""Ranks 2, 1 and 3 finish in turn, so word of the first must be passed on. Rank 0 then waits for any rank, until rank 4
sends.

With the argument "dies", rank 1 is killed instead, which must still fail the receive."""

import os
import signal
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
dist.barrier()
rank, tensor = dist.get_rank(), torch.zeros(1)
time.sleep({2: 0, 1: 2, 3: 4, 0: 7, 4: 19}[rank])
if rank == 1 and sys.argv[1] == "dies":
    os.kill(os.getpid(), signal.SIGKILL)
if rank == 0:
    print("a result from rank", dist.recv(tensor))
if rank == 4 and sys.argv[1] != "dies":
    dist.send(tensor, 0)
