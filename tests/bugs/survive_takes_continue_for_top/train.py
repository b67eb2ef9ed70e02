"""Trains in the loop that argv[1] names. The ranks from argv[3] on are killed in step 4, one for each attempt at it. Each leaves a file in the folder argv[2]."""
import hashlib, itertools, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)


def meet_failure(state):
    attempt = len(list(marks.iterdir()))
    dist.barrier()  # The failure must not reach the other rank earlier.
    if state.step == 4 and victims[attempt:attempt + 1] == [dist.get_rank()]:
        (marks / str(attempt)).touch()
        os.kill(os.getpid(), 9)
    dist.barrier()


def forward(ddp, seed):
    return (ddp(torch.randn(16, 8, generator=torch.Generator().manual_seed(seed * 2 + dist.get_rank()))) - 1).square().mean()


def accumulate(state, ddp):
    loss = forward(ddp, state.batch)
    if state.batch % 2:
        meet_failure(state)
    loss.backward()
    state.batch += 1


def update(state):
    optimizer.step()
    state.step += 1
    optimizer.zero_grad()


def while_if(state, ddp):
    while state.step < 6:
        accumulate(state, ddp)
        if state.batch % 2 == 0:
            update(state)


def for_continue(state, ddp):
    for _ in range(state.batch, 12):
        accumulate(state, ddp)
        if state.batch % 2:
            continue
        update(state)


def while_continue(state, ddp):
    while state.step < 6:
        accumulate(state, ddp)
        if state.batch % 2:
            continue
        update(state)


def endless_continue(state, ddp):
    while True:
        if state.step == 6:
            break
        accumulate(state, ddp)
        if state.batch % 2:
            continue
        update(state)


sennit.torch.survive(lambda state: globals()[kind](state, nn.parallel.DistributedDataParallel(model)),
                     sennit.torch.State(model=model, optimizer=optimizer, batch=0))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])
