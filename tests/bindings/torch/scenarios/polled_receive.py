import os
import signal
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

dist.init_process_group("sennit")
dist.barrier()
if dist.get_rank() == 1:
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGKILL)
work, began = dist.irecv(torch.zeros(1), None if sys.argv[1] == "any" else 1), time.monotonic()
while not work.is_completed() and time.monotonic() - began < 15:
    time.sleep(0.01)
print("ended" if work.is_completed() else "is still pending", f"after {time.monotonic() - began:.1f} s")
