"""Rank 0 gets Ctrl-C while `backward` waits for rank 1's gradients."""

import os
import signal
import sys
import threading
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group(sys.argv[1])
ddp = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
try:
    for step in range(4):
        loss = ddp(torch.ones(4)).sum()
        if step == 3 and dist.get_rank() == 0:
            threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
        elif step == 3:
            time.sleep(0.6)
        loss.backward()
    time.sleep(0.1)
except KeyboardInterrupt:
    print("saved the model on the way out")
