"""upgraded_parts.py best|mask FOLDER STEPS [KILL]: a loop that c69290e7 can run too. Rank 1 is killed in step KILL.

best  a round replaces the state's copy of the model
mask  `train` adds a buffer and a log to the state, and keeps both in variables
"""

import copy
import hashlib
import os
import signal
import sys
from collections.abc import Iterator

import torch

from sennit.torch import State, survive

case, folder, count, kills = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
torch.manual_seed(0)
model = torch.nn.Sequential(layer := torch.nn.Linear(8, 4))
optimizer = torch.optim.SGD(model.parameters(), 0.1)


def older_steps(state: State) -> Iterator[int]:
    while state.step < count:
        yield state.step
        state.step += 1
        state.commit()


def train(state: State) -> None:
    if case == "mask" and not hasattr(layer, "mask"):
        layer.register_buffer("mask", torch.ones(4, 8))
    if not hasattr(state, "log"):
        state.log = {"losses": []}
    mask, losses = getattr(layer, "mask", None), state.log["losses"]
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for step in state.steps(count) if hasattr(state, "steps") else older_steps(state):
        if kills == [str(step)] and os.environ["RANK"] == "1" and os.environ["SENNIT_JOB_RESTARTS"] == "0":
            os.kill(os.getpid(), signal.SIGKILL)
        inputs = torch.randn(7, 8)
        optimizer.zero_grad()
        (loss := (ddp(inputs) - inputs[:, :4]).square().mean()).backward()
        optimizer.step()
        if case == "mask":
            mask.view(-1)[step] = 0
            layer.weight.data.mul_(layer.mask)
            losses.append(loss.item())
        elif step % 3 == 0:
            state.best = copy.deepcopy(model)


survive(train, state := State(model=model, optimizer=optimizer, best=copy.deepcopy(model)), folder=folder)
digests = [hashlib.sha256(each[0].weight.detach().numpy()).hexdigest()[:8] for each in (model, state.best)]
os.write(1, f"weights {digests} at step {state.step}, with {len(state.log['losses'])} losses\n".encode())
