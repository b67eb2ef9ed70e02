"""Rank 0 gets Ctrl-C `before` a `backward`, or `within` one that waits for rank 1's gradients."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401

is_due, pressed = threading.Event(), Path(f"pressed.{sys.argv[1]}")


def waits_in_backward() -> bool:
    """Once it has its own gradients, `backward` cannot end before rank 1 has begun its own."""
    return all(each.grad is not None for each in ddp.parameters())


def press() -> None:
    is_due.wait()
    while sys.argv[1] == "within" and not waits_in_backward():
        time.sleep(0.01)
    time.sleep(0.2)
    os.kill(os.getpid(), signal.SIGINT)
    time.sleep(0.4)
    pressed.touch()


def wait_until_pressed() -> None:
    while not pressed.exists():
        time.sleep(0.01)


signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group("sennit")
ddp = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(4, 4))
for _ in range(3):
    ddp(torch.ones(4)).sum().backward()
ddp.zero_grad(set_to_none=True)
loss = ddp(torch.ones(4)).sum()
threading.Thread(target=press).start() if dist.get_rank() == 0 else wait_until_pressed()
try:
    is_due.set()
    if sys.argv[1] == "within":
        loss.backward()
    wait_until_pressed()
except KeyboardInterrupt:
    print("saved the model on the way out")
