"""A rank that trains under `sennit.torch.survive`. Its gradients are small integers, so that the judge can work out the
weights of a run without faults. It logs as calls.hpp does, and ends when $FOLDER/stop exists."""

import json
import os
import socket
import time

import torch
import torch.distributed as dist

import sennit.torch

folder = os.environ["FOLDER"]
log = open(f"{folder}/rank-{socket.gethostname()[1:]}-{os.getpid()}", "a", buffering=1)
model = torch.nn.Linear(20000, 1, bias=False).double()
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.SGD(model.parameters(), lr=1)


def note(what, **fields):
    log.write(json.dumps(dict(fields, what=what, at=time.monotonic_ns())) + "\n")


def train(state):
    ddp, stop = torch.nn.parallel.DistributedDataParallel(model), torch.zeros(1)
    first = state.saved.step
    for step in state.steps():
        if step > first:  # The steps so far have just been committed.
            weights = [model.weight.min().item(), model.weight.max().item()]
            note("stepped", step=step, size=dist.get_world_size(), weights=weights)
            time.sleep(0.02)
            stop[0] = os.path.exists(f"{folder}/stop")
            dist.all_reduce(stop)
            if stop:
                break
        optimizer.zero_grad()
        ddp(torch.full((20000,), float(step * (dist.get_rank() + 1) % 101)).double()).sum().backward()
        optimizer.step()


note("started")
sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
note("finished")
