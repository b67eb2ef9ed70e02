"""A job that reads from a DataLoader of its own, without sennit.torch.survive, until it leaves on notice."""

import os
import time

from torch.utils.data import DataLoader

import sennit

job = sennit.join(survive=True)
for step, worker in enumerate(DataLoader(range(10**6), num_workers=1, collate_fn=lambda _: os.getpid())):
    if step == 0:
        os.write(1, f"rank {os.getpid()} worker {worker}\n".encode())
    time.sleep(0.5)
    if job.should_resize():
        break
job.resize()
assert job.recover(0).has_left
