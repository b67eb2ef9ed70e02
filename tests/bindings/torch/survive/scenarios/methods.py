"""methods.py HOW once|always|before [KILL]: `train` replaces a method once in each process, or in each call, or else
the program does so before `survive`. Rank 1 is killed once, in step KILL of 12, or with `setup` before the loop.

reference    the set-up computes targets with the new `forward`
alias        the set-up names the new `step`
scheduler    the set-up makes a scheduler over the new `step`
calibration  the set-up only borrows `forward`
"""

import hashlib
import os
import signal
import sys
import types
from typing import Any

import torch
import torch.distributed as dist

from sennit.torch import State, survive

how, is_once, kills = sys.argv[1], sys.argv[2] != "always", sys.argv[3:]
torch.manual_seed(0)
model: Any = torch.nn.Linear(8, 4)
optimizer: Any = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
data, is_patched = torch.randn(12, 7, 8), False


def strike(place: object) -> None:
    if kills == [str(place)] and os.environ["RANK"] == "1" and os.environ["SENNIT_JOB_RESTARTS"] == "0":
        os.kill(os.getpid(), signal.SIGKILL)


def patch() -> None:
    forward, inner = model.forward, optimizer.step

    def step(_: object) -> None:
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        inner()

    if how == "reference":
        model.forward = lambda inputs: forward(inputs).tanh()
    elif how in ("alias", "scheduler"):
        optimizer.step = types.MethodType(step, optimizer)


def calibrate() -> None:
    model.forward = lambda inputs: torch.nn.Linear.forward(model, inputs).abs()
    scale = model(data).mean().detach()
    dist.barrier()
    strike("setup")
    dist.all_reduce(scale)
    del model.forward


def train(state: State) -> None:
    global is_patched
    if not (is_once and is_patched):
        is_patched = True
        patch()
    targets = model(data).detach() * 0.5 if how == "reference" else data[..., :4]
    update, schedule = optimizer.step if how == "alias" else lambda: optimizer.step(), None
    if how == "scheduler":
        state.restore(schedule=(schedule := torch.optim.lr_scheduler.StepLR(optimizer, 3, 0.7)))
    if how == "calibration":
        calibrate()
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for step in state.steps(12):
        strike(step)
        optimizer.zero_grad()
        (ddp(data[step]) - targets[step]).square().mean().backward()
        update()
        if schedule:
            schedule.step()


if sys.argv[2] == "before":
    is_patched = True
    patch()
survive(train, State(model=model, optimizer=optimizer))
os.write(1, f"weights {hashlib.sha256(model.weight.detach().numpy()).hexdigest()[:8]}\n".encode())
