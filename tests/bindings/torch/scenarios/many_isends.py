import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

COUNT = 40000
dist.init_process_group(sys.argv[1])
if dist.get_rank() == 0:
    for work in [dist.isend(torch.tensor([number]), 1) for number in range(COUNT)]:
        work.wait()
else:
    time.sleep(8)
    tensor = torch.tensor([0])
    for number in range(COUNT):
        dist.recv(tensor, 0)
        assert tensor.item() == number
    print("all arrived")
dist.barrier()
