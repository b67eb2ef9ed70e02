"""After a crash, the results of votes reach rank 0 seconds late, while rank 1 goes on to its next collective."""

import os
import pathlib
import signal
import time
from typing import Any

import torch
import torch.distributed as dist

import sennit.torch

ALL_REDUCE = sennit.Group.async_all_reduce
CRASHED = pathlib.Path("crashed")


class LateResult:
    def __init__(self, request: sennit.Request[Any]):
        self._request, self._arrival = request, time.monotonic() + 2.5

    def wait(self, seconds: float) -> Any:
        left = self._arrival - time.monotonic()
        time.sleep(max(0, min(seconds, left)))
        if seconds < left:
            raise sennit.TimedOut("the result is on its way")
        return self._request.wait(seconds)


def late_all_reduce(*arguments: Any) -> LateResult:
    print("a vote is late", flush=True)
    return LateResult(ALL_REDUCE(*arguments))


def train(state: sennit.torch.State) -> None:
    if CRASHED.exists() and dist.get_rank() == 0:
        sennit.Group.async_all_reduce = late_all_reduce
    for step in state.steps(2):
        sennit.Group.async_all_reduce = ALL_REDUCE
        if step == 1 and dist.get_rank() == 1 and not CRASHED.exists():
            CRASHED.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        dist.all_reduce(torch.ones(1))


sennit.torch.survive(train, sennit.torch.State())
