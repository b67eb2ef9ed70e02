"""Rank 0 waits for any rank, and says when that has failed. The others only sleep."""

import os
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
if dist.get_rank() != 0:
    time.sleep(120)
waiting = dist.irecv(torch.zeros(1))
while not waiting.is_completed():
    time.sleep(0.1)
    open(sys.argv[1] + "/waits", "w").close()
print(time.time(), flush=True)
os._exit(0)
