"""methods_that_differ.py HOW STEP: rank 1 is killed at that step. Each rank that finishes prints its weights' digest.

With "if_many", `train` wraps `step`. With "before" the program does, and the job shrinks. "compiled" sets no method.
"""

import hashlib
import os
import signal
import sys

import torch
import torch.distributed as dist

from sennit.torch import State, survive

how, fatal_step = sys.argv[1], int(sys.argv[2])
is_compiled = how == "compiled"
torch.manual_seed(0)
model = torch.nn.Linear(8, 4)
if is_compiled:
    optimizer = torch.optim.LBFGS(model.parameters(), 0.1, max_iter=2)
else:
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
data = torch.randn(12, 7, 8)


def average_before_step() -> None:
    inner = optimizer.step

    def step() -> None:
        for parameter in model.parameters():
            dist.all_reduce(parameter.grad)
            parameter.grad /= dist.get_world_size()
        inner()

    optimizer.step = step


def train(state: State) -> None:
    if how == "if_many" and dist.get_world_size() > 1:
        average_before_step()
    if is_compiled:
        state.restore(schedule=(schedule := torch.optim.lr_scheduler.StepLR(optimizer, 3, 0.7)))
    net = torch.compile(model, backend="eager") if is_compiled else model
    for step in state.steps(len(data)):
        if step == fatal_step and os.environ["RANK"] == "1" and os.environ["SENNIT_JOB_RESTARTS"] == "0":
            os.kill(os.getpid(), signal.SIGKILL)

        def closure(batch: torch.Tensor = data[step]) -> torch.Tensor:
            optimizer.zero_grad()
            loss = (net(batch) - batch[:, :4]).square().mean()
            loss.backward()
            return loss

        if is_compiled:
            optimizer.step(closure)
            schedule.step()
        else:
            closure()
            optimizer.step()


if how == "before":
    average_before_step()
survive(train, State(model=model, optimizer=optimizer), wait_for_replacements=None if is_compiled else 0)
os.write(1, f"weights {hashlib.sha256(model.weight.detach().numpy()).hexdigest()}\n".encode())
