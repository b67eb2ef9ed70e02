"""Three ranks train, and one leaves as argv[1] says. The others must go on in their first lives.

SIGKILL, SIGTERM  rank 1 gets that signal amid `backward`, while rank 2 is half a second behind
kept_loss         rank 1 is killed between two steps, and the loop keeps its latest loss, and so the old reducer
resuming          rank 0 alone resumes from step 1000, as from a file, and is killed as it passes that on
resumed           likewise, but it is killed in `train`, before the first commit
"""

import os
import signal
import sys
import time
from typing import Any

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch

case, rank, is_first_life = sys.argv[1], int(os.environ["RANK"]), os.environ["SENNIT_JOB_RESTARTS"] == "0"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))  # The usual answer to a preemption.
report = {}


def leave_if(is_due: bool, victim: int) -> None:
    if is_due and is_first_life and rank == victim:
        os.kill(os.getpid(), getattr(signal, case, signal.SIGKILL))


class Model(nn.Sequential):
    def state_dict(self, *arguments: Any, **options: Any) -> Any:
        leave_if(case == "resuming", 0)
        return super().state_dict(*arguments, **options)


def train(state: sennit.torch.State) -> None:
    dist.barrier()
    leave_if(case == "resumed", 0)
    dist.barrier()
    if case.startswith("resum"):
        assert (state.saved.step, model[4].bias.item()) == (1000, 42)
    ddp = nn.parallel.DistributedDataParallel(model, find_unused_parameters=case == "kept_loss")
    for _ in state.steps(40):
        leave_if(case == "kept_loss" and state.step == 10, 1)
        if is_first_life and rank == 2 and state.step == 20:
            time.sleep(0.5)
        optimizer.zero_grad()
        loss = ddp(torch.ones(4, 8)).square().mean()
        if case == "kept_loss":
            dist.all_reduce(loss.detach().clone())
        loss.backward()
        optimizer.step()
        report["loss"] = loss


model = Model(nn.Linear(8, 1000), nn.Tanh(), nn.Linear(1000, 1000), nn.Tanh(), nn.Linear(1000, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.001)
state = sennit.torch.State(model=model, optimizer=optimizer)
model[0].weight.register_hook(lambda _: leave_if(case.startswith("SIG") and state.step == 20, 1))
if case.startswith("resum") and rank == 0:
    model[4].bias.data.fill_(42)
    state.step = 1000
sennit.torch.survive(train, state)
os.write(1, f"rank {rank} finished in its {'first' if is_first_life else 'second'} life\n".encode())
