"""A job of two grows to three. Its first process then leaves on notice, and the last spare takes its place."""

import os
import signal
import sys

import torch
import torch.distributed as dist
from torch import nn

import sennit.torch

slot = int(os.environ["SENNIT_JOB_RANK"])
torch.set_num_threads(1)
torch.manual_seed(slot)
model = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Linear(16, 1))
optimizer = torch.optim.Adam(model.parameters())
steps_here: list[int] = []


def train(state: sennit.torch.State) -> str:
    ddp = nn.parallel.DistributedDataParallel(model)
    for _ in state.steps():
        if state.steps_of_three == 8:
            break
        inputs = torch.randn(4, 8)
        optimizer.zero_grad()
        (ddp(inputs) - 1).square().mean().backward()
        optimizer.step()
        steps_here.append(state.step)
        state.steps_of_three += dist.get_world_size() == 3
        if slot == 0 and state.steps_of_three == 4:
            os.kill(os.getpid(), signal.SIGUSR1)
    assert slot != 0, "it should have left"
    assert steps_here == list(range(steps_here[0], state.step)), steps_here
    own = torch.cat([torch.rand(1), *(parameter.detach().flatten() for parameter in model.parameters())])
    dist.all_gather(each := [torch.empty_like(own) for _ in range(3)], own)
    assert all(torch.equal(other[1:], own[1:]) for other in each), "the ranks' weights differ"
    assert len({float(other[0]) for other in each}) == 3, "two ranks draw the same numbers"
    return f"ok {dist.get_rank()} of {dist.get_world_size()}\n"


state = sennit.torch.State(model=model, optimizer=optimizer, steps_of_three=0)
sys.stdout.write(sennit.torch.survive(train, state, grow_to=3, per_rank=[]))
