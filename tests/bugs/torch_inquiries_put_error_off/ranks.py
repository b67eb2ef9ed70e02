"""Rank 0 waits for any rank, and says when that has failed. The others only sleep."""
import os, sys, time
import torch, torch.distributed as dist
import sennit.torch

dist.init_process_group("sennit")
if dist.get_rank() != 0:
    time.sleep(120)
waiting = dist.irecv(torch.zeros(1))
while not waiting.is_completed():
    time.sleep(0.1)
    open(sys.argv[1] + "/waits", "w").close()
print(time.time(), flush=True)
os._exit(0)
