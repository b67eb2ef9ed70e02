"""upgraded_parts.py best|mask|hooked|both_hooked FOLDER STEPS [KILL]: goes on from a sample.
Rank 1 is killed in step KILL.

best  a round renews the state's copy of the model. The programs that wrote the samples replaced it by a `deepcopy`
mask  `train` adds a buffer and a log to the state, and keeps both in variables

With `hooked`, `train` gives the model a hook, which the sample's copies had too. `both_hooked` gives it to the copy.
"""

import copy
import hashlib
import os
import signal
import sys

import torch

from sennit.torch import State, survive

case, folder, count, kills = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
torch.manual_seed(0)
model = torch.nn.Sequential(layer := torch.nn.Linear(8, 4))
optimizer = torch.optim.SGD(model.parameters(), 0.1)


def train(state: State) -> None:
    if case == "mask" and not hasattr(layer, "mask"):
        layer.register_buffer("mask", torch.ones(4, 8))
    if not hasattr(state.first, "log"):
        state.log = {"losses": []}
    mask, losses = getattr(layer, "mask", None), state.first.log["losses"]
    for each in {"hooked": [model], "both_hooked": [model, state.best]}.get(case, ()):
        each.register_forward_hook(lambda *_: None)
    kept = state.best[0].weight
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for step in state.steps(count):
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
            state.best.load_state_dict(model.state_dict())
    assert kept is state.best[0].weight and mask is getattr(layer, "mask", None)


survive(train, state := State(model=model, optimizer=optimizer, best=copy.deepcopy(model)), folder=folder)
digests = [hashlib.sha256(each[0].weight.detach().numpy()).hexdigest()[:8] for each in (model, state.best)]
os.write(1, f"weights {digests} at step {state.step}, with {len(state.log['losses'])} losses\n".encode())
