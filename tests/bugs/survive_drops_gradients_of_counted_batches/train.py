"""Counts `state.step` for each batch, and updates after every third, in the loop that argv[1] names.
The ranks from argv[3] on are killed in batch 5, one for each attempt at it. Each leaves a file in the folder argv[2]."""
import contextlib, hashlib, os, sys
from pathlib import Path
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = nn.Sequential(nn.BatchNorm1d(8), nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)


def accumulate(state, ddp):
    attempt = len(list(marks.iterdir()))
    dist.barrier()  # The failure must not reach the other rank earlier.
    if state.step == 5 and victims[attempt:attempt + 1] == [dist.get_rank()]:
        (marks / str(attempt)).touch()
        os.kill(os.getpid(), 9)
    inputs = torch.randn(16, 8, generator=torch.Generator().manual_seed(state.step * 2 + dist.get_rank()))
    (ddp(inputs) - 1).square().mean().backward()


def counts_first(state, ddp):
    while state.step < 9:
        accumulate(state, ddp)
        state.step += 1
        if state.step % 3 == 0:
            optimizer.step()
            optimizer.zero_grad()


def without_sync(state, ddp):
    while state.step < 9:
        if state.step % 3 == 0:
            optimizer.zero_grad()
        with contextlib.nullcontext() if state.step % 3 == 2 else ddp.no_sync():
            accumulate(state, ddp)
        if state.step % 3 == 2:
            optimizer.step()
        state.step += 1


sennit.torch.survive(lambda state: globals()[kind](state, nn.parallel.DistributedDataParallel(model)),
                     sennit.torch.State(model=model, optimizer=optimizer))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(b"".join(each.numpy().tobytes() for each in model.state_dict().values())).hexdigest()[:12])
