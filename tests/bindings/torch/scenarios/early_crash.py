"""early_crash.py RANK before|after: in torchrun's first attempt, that rank is killed there."""

import os
import signal
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

victim, when = sys.argv[1:]
attempt, mark = os.environ["TORCHELASTIC_RESTART_COUNT"], Path(f"{when}.joins")


def crash_at(place: str) -> None:
    if (attempt, os.environ["RANK"], place) == ("0", victim, when):
        while not mark.exists():
            time.sleep(0.05)
        time.sleep(3)
        os.kill(os.getpid(), signal.SIGKILL)


crash_at("before")
mark.touch()
dist.init_process_group("sennit")
crash_at("after")
dist.all_reduce(total := torch.ones(1))
os.write(1, f"attempt {attempt} has the sum {total.item()}\n".encode())
dist.destroy_process_group()
